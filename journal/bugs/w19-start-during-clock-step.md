# Replicas that started during a clock step closed days

Suspected in a review, and shown on unchanged programs by an independent test of the core. Two of four replicas restarted with clocks 40 days ahead, and payments of today were then `expired_date` for good.

The clock filter trusted its first reading, and two wrong readings are the median of a quorum of three. A starting replica now signs no reading until one of these holds:

| Evidence | Decision |
|---|---|
| A quorum claims at least its time | It trusts its clock |
| Its clock is ahead of f+1 voters, which are not behind the last block | It treats the lead as a step: it signs their time, for at most an hour |
| Neither, after ten status intervals in contact with a quorum | It trusts its clock, so that no clock error stops ordering |

Signing the lowest time of a quorum meanwhile was dropped before it was built, since one liar could then hold the block time back.

That left every start beside fewer than f+1 correct clocks. A replica now also saves its trusted time of the boot, with the kernel's boot ID, and a restart in the same boot treats a lead over it as a step.
Saving the whole filter was rejected: a time that was taken from slow peers would then outlast a restart. A step back is not resumed, since it may correct a clock that was ahead.

**Still open:** more than f replicas that start with clocks ahead after a reboot, on an empty disk or for the first time with this build, and reach fewer than f+1 correct clocks. They have no clock but the wrong one. When all start so,
their disks, clocks and messages equal those after a long outage, after which the time must advance. With one to f correct clocks, they equal those of that outage with as many liars. A rule acts alike in both runs.
After the outage every clock is correct, so block time must lie within them, missed days must close, today's payments must execute and those from before the window must not. Each narrowing breaks one of these without any fault:

| Narrowing | After a true outage |
|---|---|
| Treat a large lead over the last block as a step, for an hour | Today's payments get `future_date` for that hour |
| Sign no time until an operator confirms it | Ordering does not resume by itself |
| Let skipped days expire no ID | A payment from before the window executes, and the days close all the same |

The run with the wrong clocks has more than f of them, which the promise on block time has always excluded. A first version of the test stopped one of the two correct replicas right after the restart, and failed for this reason.

Cost: a restart no longer adopts a correct step that every replica ignores, unless `data/clock.json` is deleted. If the clocks of the only quorum disagree, ordering resumes up to ten status intervals later. A replica that starts beside f+1 slow clocks follows them for an hour. Peers see no offset of a replica
that ignores its lead, so `TestOnlyTheWrongClocksReportSkewUntilTheyAreCorrected` now expects the ignored step there; the replica itself still reports its skew.

Tests: `TestRestartWithoutARebootDuringAClockStepDoesNotMoveBlockTime`, `TestRestartDetectsAClockStep` and `TestStartDuringAClockStepDoesNotMoveBlockTime`. The earlier tests now clear the saved time, so they still exercise the check against peers. `TestStartOfAQuorumDuringAClockStepDoesNotMoveBlockTime` is expected to fail.

**Independent check.** Found [a remaining trigger](w120-starting-replicas-confirmed-a-step.md), and [a case of the cost](h120-slow-clocks-at-a-start.md) that outlasts the correction.
The old assertion of the changed test no longer applies, but the new one checked no positive offset of a peer. It does again, from the slow replica.

**Independent check.** For the saved time, four processes with an offset patched into `time.Now` went through ten rounds of restarts, from 3 days behind to 80 ahead. No day closed, but [a slow time was resumed](h300-saved-slow-clock.md).

**Fixed later** for leads of over 25 hours, by [the operator's confirmation](../clock-steps.md#a-start-without-evidence). The test is now an ordinary one. [Reboots in turn](w19-rolling-reboot-during-clock-step.md) were fixed after that.
