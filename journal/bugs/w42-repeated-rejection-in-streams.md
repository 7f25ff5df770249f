# W42: each repeat of a rejected funding was a new event

**Found by** an independent check of the fix for [fundings across agents](w4-liquidity-across-agents.md).

**How it showed.** A member resent another agent's rejected funding, and got the first outcome. Streams and exports listed each resend as a further payment with `duplicate_id`, an outcome that no caller had received.

**Cause.** They recognized a repeat by `Repeated.Sequence`, which the result of a repeated rejection leaves zero.

**Fix.** They use `GetFirstOutcome`. No other reader used the field. This costs nothing; a gateway of 7ebecb2 still lists those events.

**Tests.** `TestEveryMemberGetsTheFirstOutcomeOfAFunding`.

**Independent check.** The change and the other uses of `ClaimSequence` were read, with no find. The changed test only gained an assertion.
