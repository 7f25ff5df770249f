# Replicas that started during a clock step closed days

Suspected in a review, and shown on unchanged programs by an independent test of the core. Two of four replicas restarted with clocks 40 days ahead, and payments of today were then `expired_date` for good.

The clock filter trusted its first reading, and two wrong readings are the median of a quorum of three. A starting replica now signs no reading until one of these holds:

| Evidence | Decision |
|---|---|
| A quorum claims at least its time | It trusts its clock |
| Its clock is ahead of f+1 voters, which are not behind the last block | It treats the lead as a step: it signs their time, for at most an hour |
| Neither, after ten status intervals in contact with a quorum | It trusts its clock, so that no clock error stops ordering |

Signing the lowest time of a quorum meanwhile was dropped before it was built, since one liar could then hold the block time back.

**Still open:** more than f replicas that start with clocks ahead and reach fewer than f+1 correct clocks. When all start so, nothing tells the step from a long outage, after which the time must advance. With one to f
correct clocks, nothing tells those from liars. A first version of the test stopped one of the two correct replicas right after the restart, and failed for this reason. Saving the filter's state with the kernel's
boot ID would cover restarts without a reboot; it was not built.

Cost: if the clocks of the only quorum disagree, ordering resumes up to ten status intervals later. A replica that starts beside f+1 slow clocks follows them for an hour. Peers see no offset of a replica
that ignores its lead, so `TestOnlyTheWrongClocksReportSkewUntilTheyAreCorrected` now expects the ignored step there; the replica itself still reports its skew.

Tests: `TestStartDuringAClockStepDoesNotMoveBlockTime`; `TestStartOfAQuorumDuringAClockStepDoesNotMoveBlockTime` is expected to fail.

**Independent check.** Found [a remaining trigger](w120-starting-replicas-confirmed-a-step.md), and [a case of the cost](h120-slow-clocks-at-a-start.md) that outlasts the correction.
The old assertion of the changed test no longer applies, but the new one checked no positive offset of a peer. It does again, from the slow replica.
