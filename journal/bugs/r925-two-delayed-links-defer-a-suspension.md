# R925: two delayed links defer a suspension

**Found by** the independent check of [R821](r821-stale-approval-activates-a-version.md), on real processes.

**How it showed.** Four of five voters voted to suspend the fifth, which kept running. Two disjoint pairs of the four had round trips of 2 s.
The suspension stayed `decided` until the delay ended 15 s later, in 2 of 2 runs. It came into force without R821's fix, with one delayed link, and with one distant voter.
Two cut links defer it with or without that fix.

**Cause.** One replica must hold current approvals of all four. Their age limit follows the nearest quorum, which includes the fifth voter, so it stays at 1.5 s.

**Attempt.** Raising the limit to the signer's lowest measured round trip completes the change in simulation. It was not adopted or run on real processes:
statuses that were buffered during a pause can raise that measurement, which risks [R870](r870-paused-voter-promotes-a-stopped-joiner.md), although its test passed. R821's fix stays, because that bug halted payments.

**Test.** `TestChangeCompletesOverTwoDelayedLinks` is expected to fail, and requires the change once one link recovers.

**Resolution.** No age limit can fix this, because an approval that took 2 s cannot be shown to be more recent. Approvers now relay approvals to the peers whose statuses report a slow or lost link to the signer.
That also covers cut links. The test is an ordinary one, for both, and requires the change within 2 s.

- Only an approval younger than T is relayed, and its receiver adds T to its age. The age limit is thus unchanged, and a relayed approval is never relayed again.
- At most one relayed approval follows each of a replica's own, so false reports at most double that traffic.
- A relay has not checked the signature, so an invalid one is dropped without a quarantine. The receiver checks it before it may replace a direct one.
- v0.4.0 would quarantine the relay, and gets none. A voter still waits for a joiner's direct approval before it signs a promotion.
