# W19: reboots in turn proved a wrong clock step

- **Found by** a review of the fix for [H120](h120-slow-clocks-at-a-start.md), which caused it.
- **Symptom.** In the simulator, every clock stepped 20 hours ahead, and the machines then rebooted one at a time. Block time moved 20 hours ahead for good, with 4 and with 7 replicas.
- **Cause.** A rebooted replica signed its peers' time, but claimed its own clock. After 2f+1 reboots those claims were a quorum.
- **Fix.** It withdraws the claim once a quorum of its peers claims the time that it signs. In H120 only f+1 peers do, so that fix stays. The rule applies only to the clock of the start:
  otherwise clocks that are corrected in turn after a halt would each be refuted by the others. No message changes. A replica of v0.5.0 still claims its own clock.
- **Failed attempt.** Withdrawing the claim at every start hid a machine that was set up wrongly from its peers, and `TestOnlyTheWrongClocksReportSkewUntilTheyAreCorrected` failed. A start on an empty disk therefore keeps the claim.
- **Cost.** If a quorum's clocks were slow, a rolling reboot no longer adopts their correction. That takes the hour, counted from each reboot, or `viewsync clock confirm` by f+1 members.
  Peers see no offset of a replica that has withdrawn its claim, as with a running one that ignores a step; it reports `clock_stepped` and `clock_skew` itself.
- **Tests.** `TestRollingRebootDuringAClockStepDoesNotMoveBlockTime` fails without the fix. `TestCorrectClockStepIsAdoptedAfterARollingReboot` checks both ways out. Nothing was run on real processes.
- **Still open:** simultaneous reboots, reboots while the other voters are no quorum, and a cluster's first start. [Clock steps](../clock-steps.md#leads-below-25-hours) has the argument.
  `TestSimultaneousRebootsWithClocksHoursAheadDoNotMoveBlockTime` is expected to fail.

## An independent review of the argument

It holds for reboots: the two runs have equal inputs, and the bound is the longest halt that ends without an operator. It does not cover a cluster's first start, for which a time in the genesis is a fix that was rejected for its cost. Such a cluster
has no payment that could expire early, and can be formed again.
