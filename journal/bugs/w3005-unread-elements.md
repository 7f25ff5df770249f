# W3005: XML elements that nobody read counted as true

Found by independent tests of instant payments, streams and a member bank's trial. It includes W2006.

A pacs.002 with another currency, instruction ID or UETR settled a payment. An `INST` payment without a deadline settled at an offline payee. Invoice numbers in `RmtInf/Strd` were dropped.
`xmlns:Ccy="EUR" Ccy="JPY"` settled as euros, and so did a body under the namespace of a direct debit. A file that `submit` refused for a misread ID paid again over HTTP.

## Cause

A pacs.008 and a pacs.004 had a tree of accepted elements. A pacs.002 had a second reader with a shorter list, and a pacs.028 had no checks. `submit` looked up doubtful IDs, and the gateway did not.

## Fix

All four messages are layouts of `pacsReader` behind one `elementChecker`, and the second reader is gone. The walk refuses a repeated attribute and resolves namespaces.
The lookups of `submit` are in `paymentfile`, and the gateway calls the same functions.

`INST` without a deadline, and remittance text that would be lost, are refused unless the payment is already saved. Both could have been used instead, with a default deadline or a joined reference.
That was rejected because it changes the payment's content: the resend of a payment that v0.5.0 had settled would be `duplicate_id`, and a member's gateways may be of both releases for weeks.

A resend that added or dropped private details was reported as settled if its ID was also an ISO 20022 identifier. That exception exists for `submit` of v0.4.0, which omits the details of a pacs.008.
That program cannot open the file of a cluster that began with version 5, so such a cluster now compares strictly. An older cluster keeps the exception: a record does not say which program sent it,
and `duplicate_id` would tell the bank that a settled payment of its file was rejected.

A camt.056 without `Assgnmt` was refused with the advice to ignore its root element. It now gets the advice to cancel or to ask for a return.

## Cost

A pacs.002 that states the payer's member number, or a business day that is not the payment's date, reads the reservation's block.

Tests: `TestEveryMessagePassesTheSameChecks`, `TestDecisionComparesEveryStatedFact`, `TestMessageThatWouldLoseAnElementOnlyRepeatsASavedPayment`,
`TestMisreadIDIsNeitherDeniedNorPaidAgainOverHTTP`, `TestAddedOrDroppedDetailsAreOtherContent` and `FuzzReadAnyMessage`.

## An independent review of the argument

The remainder is a trade-off. Nothing stored tells the resend of a file that v0.4.0 paid from one with other details, so no answer is both final and always true. `unknown` would be, and would leave the first without an outcome for good. No money moves in either case.
