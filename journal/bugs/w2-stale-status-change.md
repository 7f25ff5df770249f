# A confirmed block that an earlier unblock undid

Independent tests of the clients and of recorded histories found three triggers. TCP delivered an abandoned attempt of `paymentclient`, or of a standby,
after a later block was confirmed. And a standby whose payer was killed sent an executed unblock to the next payer. Each time a debit then settled.

## Cause

A status instruction had no identity. The paying session's fence only stops requests that an earlier session signed; each copy was signed anew.

## Fix

The gateway's fencing tokens refuse abandoned copies in every protocol version. They cannot cover a caller that still waits, since a new payer
does not know whether the change has executed. From version 4 the ledger decides: a change carries the block of an ordered read that precedes its
first attempt, and takes effect only if that exceeds the value of every earlier change of the account. A change that alters nothing, or is refused,
raises the value too. The gateway makes that read for each call. `paymentclient` and the commands fetch it once and send it with every retry.

| Option | Why not |
|---|---|
| Compare the previous status | Blocked, open, blocked looks unchanged |
| Refuse if any change executed after the read | An earlier unblock in flight would make a later block fail |
| A field in the body | A gateway of an earlier build refuses it; it ignores a header |
| Let the client read the account first | An `administer` token may not |
| Send the new instruction, and the old one after `malformed_instruction` | The first would fence the second. The gateway reads the version instead |

## Other retried instructions

| Instruction | Why a copy is harmless |
|---|---|
| Transfer | Its ID, and the fence of a lookup |
| Open account | An ID is opened once, and a closed one is never reopened |
| Claim | It names the generation |
| Commit checkpoint | It names the previous hash |
| Member's action, or any request of package `client` | Retries are the same signed request, which its session executes once |

## Cost and limits

A status change takes two ordered requests, and three from `paymentclient`. Each account whose status was ever set adds 12 bytes to the state.
Of two concurrent changes, one may get 409 `status_superseded`.

A copy of a call without either header has the same bytes as a new call, so no gateway can tell them apart. Through a
gateway of an earlier build, a waiting call can [still execute twice](w252-status-change-before-version-4.md).

## Tests

`TestStatusChangeNeverUndoesALaterOne`, `TestRetriedStatusChangeNeverUndoesALaterOne`, `TestStatusChangeWithoutAHeaderTakesEffectOnce` and the model test
`TestGatewaysAgreeOnStatusesAndFundings` fail without the ledger's comparison.

**Independent check.** Payers and standbys of this build and of 7ebecb2 served each other under versions 3 and 4, also after their outboxes were deleted. Every status change by HTTP and by either build's command succeeded. The release tests are stricter.
The model's oracle had begun to skip fundings, so an invented one in history went unnoticed. It fails on them again, except in the model that sends them, which checks each against its first outcome.
