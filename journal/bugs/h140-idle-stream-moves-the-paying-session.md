# An idle stream moved the paying session

Found by an independent check of [the check for missing history](w16-stream-hides-missing-history.md), which had caused it. Two gateways could not reach each other, and nobody paid.
Within 20 s, the one with a followed stream took the session from the other. 7ebecb2 did not.

The stream's periodic barrier was a balance read, which needs the paying session. It is now an ordered read in the gateway's own session, as the reads of business days are.
The barrier at the start of a stream is a part of a call, and is unchanged.

The fix has no cost. `TestIdleStreamDoesNotClaimThePayingSession` fails without it.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault.
