# The token load test ignored unknown outcomes at the expiry

`go test ./cmd/viewsync -run 'Connection|Token|Flood|Handshake'` failed once beside other load, and its output was lost. All of those tests passed on a core shared with 4 busy loops.
With 12, the likeliest, `TestTokenRestrictionsHoldUnderLoad`, failed in 4 of 4 runs. It fails in the same ways at v0.5.0, so the changes for H3202, which were the first suspects, are not the cause of that.

The test pays until its token expires. If a payment's first attempt times out, or its stream ends because of the expiry, the resend gets 401, and `paymentclient` rightly returns
`ErrOutcomeUnknown`. The test took that for an error after a stream, and otherwise for a refusal, after which the export had more rows than it had counted.

The test now compares IDs in place of counts. Each settled payment is in the export once, and any other row is a payment of 1.00 whose outcome was unknown and whose resend got 401.
The workload and the expiry of 4 s are unchanged. It then passed 6 of 6 runs, most of them on a core shared with 12 busy loops.

It still needs a settled and a refused payment within the 4 s. That failed only when three copies of the test shared one core with 10 busy loops.

An independent review found that the exemption hides two faults: a lost response of an accepted line, and a refused payment that executes. `TestExpiryAnswersAcceptedLinesAndExecutesNoLaterOne` now checks both.
