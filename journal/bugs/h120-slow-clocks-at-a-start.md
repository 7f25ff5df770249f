# Correct clocks follow slow ones after those are corrected

- **Found by** an independent test of the fix for [a start during a clock step](w19-start-during-clock-step.md), which causes it.
- **Symptom.** Two of four machines started three days behind, though not behind the last block, and were corrected after 5 s. Payments of today stayed `future_date`, also after a rolling restart.
  In 7ebecb2 they settled at once. Restarting three replicas together ended it; by the code, so does an hour.
- **Cause.** The correct replicas treat their lead as a step and claim the slow time, so no status confirms the correction.
- **Narrowed.** A replica whose clock agrees with the time that it saved in the same boot follows no peer. The correct machines must now have rebooted, or have no saved time. The remedy now includes deleting `data/clock.json`.
- **Not fixed** for those. Take a second run with the same clock readings at the same moments, in which the slow time is the true one: two machines start three days ahead, and the other two step there after 5 s. No machine has a saved time, and both times
  are after the last block, so every replica has the same inputs in both runs. Adopting the later time ends this bug in the first run, and closes three days for good in the second. Ignoring it pays nothing wrongly, and `future_date` uses up no ID.
  A shorter wait than the hour shortens the protection against wrong steps by as much. Claiming the machine's clock was considered and not built: a rolling restart
  during a wrong step would then close days for good. That is worse than an hour's delay, so the earlier fix stays too.
- **Test.** `TestCorrectionOfSlowStartClocksMovesBlockTime` is expected to fail, and checks the remedy. `TestRestartWithoutARebootFollowsNoSlowClocks` fails without the saved time.

**Independent check.** The narrowing was read and its simulator tests were run. The changed test keeps its assertions, but its remedy now needs the saved time deleted.

**Fixed later** by [claiming the machine's clock](../clock-steps.md#a-start-without-evidence), once its damage was bounded. The test is now an ordinary one.
