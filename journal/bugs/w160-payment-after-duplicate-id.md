# A payment settled after it had been rejected as `duplicate_id`

Found by an independent check of clients' records. A payment reused the ID of a dated one on its last day in the window. Its first attempt was delayed, its retry got 409, and the caller paid under a new ID.
The first attempt arrived after the close, and settled too.

The [fence after a refusal](w1-payment-after-not-found.md) left out `duplicate_id`. Adding that reason is not enough, since a lookup fenced only absent identifiers.
After a refusal, the payer now also fences an ID whose holder is dated, and waits for a pending call with it. A standby asks for this with a new kind of forwarded lookup. The fence on the ID also covers a conflict on the UETR.

Fencing every lookup of a dated payment was rejected: polling would then refuse ordinary repeats.

A call with `duplicate_id` reads the outbox once more. It takes one more ordered read if the holder may have expired, or if the conflict is on the UETR; the latter is therefore 504 without a quorum.
The limits for a caller without a fencing token apply here too. `TestLateCopyDoesNotExecuteAfterDuplicateID` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault. A new gateway beside a paying one of 7ebecb2 still answers 409.
