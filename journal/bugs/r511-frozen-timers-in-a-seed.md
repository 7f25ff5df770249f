# R511: a seed stopped the leader while the view timers were frozen

**Found by** a new random seed of the simulator, 9342646.

**How it showed.** Four correct replicas never replaced a leader that stopped at the end of a split.

**Cause.** The simulator, not the replica. The seed had frozen the view timers, and its last step stopped the leader. That leaves only the rule for a refused connection, which
[ignores a refusal](r14-needless-suspects.md) from before the follower's contact with a quorum. The limit on silence covers that case, and it was frozen.

**Fix.** A run with frozen timers waits until the correct replicas reach each other before that step. The timers stay frozen, and other runs do not wait.

**Test.** `TestLeaderThatStopsAtTheEndOfASplitIsReplacedForItsSilence` runs the schedule with timers. It passes with and without the change.

**Independent check.** By review, the seeds are as strict. The wait follows every check of recovery, removes none, and fails unless contact is complete within the convergence timeout.
Runs with timers still stop the leader at once.
