# Starting replicas confirmed a clock step to a running one

- **Found by** an independent test of the fix for [a start during a clock step](w19-start-during-clock-step.md).
- **Symptom.** All four clocks stepped 40 days ahead, two replicas restarted, and a third answered them 0.4 s late. Payments of today were then `expired_date` for good.
- **Cause.** A starting replica signs no reading, but its status claims the unchecked clock. With two such claims, a running replica saw a quorum and adopted the step, which in turn confirmed theirs.
- **Fix.** A confirmation that is absent right after the step must last 20 status intervals, twice the check at a start. A flag in the status would need a new wire version.
- **Cost.** A correction during an outage or a pause is adopted 2 s later.
- **Tests.** `TestUncheckedStartClocksDoNotConfirmAStep`, `TestCorrectionDuringAnOutageIsAdoptedAfterIt`.

**Independent check.** The change was read and its simulator tests were run, with no find. The late answer was not staged on real processes.
