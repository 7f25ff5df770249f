# Correct clocks follow slow ones after those are corrected (open)

- **Found by** an independent test of the fix for [a start during a clock step](w19-start-during-clock-step.md), which causes it.
- **Symptom.** Two of four machines started three days behind, though not behind the last block, and were corrected after 5 s. Payments of today stayed `future_date`, also after a rolling restart.
  In 7ebecb2 they settled at once. Restarting three replicas together ended it; by the code, so does an hour.
- **Cause.** The correct replicas treat their lead as a step and claim the slow time, so no status confirms the correction.
- **Not fixed.** The statuses are those of a wrong step that reaches two machines before their start and two after it. Claiming the machine's clock was considered and not built: a rolling restart
  during a wrong step would then close days for good. That is worse than an hour's delay, so the earlier fix stays too.
- **Test.** `TestCorrectionOfSlowStartClocksMovesBlockTime` is expected to fail, and checks the remedy.
