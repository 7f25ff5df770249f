# R925: two delayed links defer a suspension (open)

**Found by** the independent check of [R821](r821-stale-approval-activates-a-version.md), on real processes.

**How it showed.** Four of five voters voted to suspend the fifth, which kept running. Two disjoint pairs of the four had round trips of 2 s.
The suspension stayed `decided` until the delay ended 15 s later, in 2 of 2 runs. It came into force without R821's fix, with one delayed link, and with one distant voter.
Two cut links defer it with or without that fix.

**Cause.** One replica must hold current approvals of all four. Their age limit follows the nearest quorum, which includes the fifth voter, so it stays at 1.5 s.

**Attempt.** Raising the limit to the signer's lowest measured round trip completes the change in simulation. It was not adopted or run on real processes:
statuses that were buffered during a pause can raise that measurement, which risks [R870](r870-paused-voter-promotes-a-stopped-joiner.md), although its test passed. R821's fix stays, because that bug halted payments.

**Test.** `TestChangeCompletesOverTwoDelayedLinks` is expected to fail, and requires the change once one link recovers.
