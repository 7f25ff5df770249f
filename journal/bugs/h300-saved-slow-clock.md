# A restart after the correction of slow clocks held the block time

- **Found by** an independent test of the fix for [a start during a clock step](w19-start-during-clock-step.md), which caused it. Its processes had an offset patched into `time.Now`.
- **Symptom.** Four replicas restarted three days behind, and again after the correction. They ignored the correction, so the block time stood still; by the code, for an hour.
- **Cause.** The slow time replaced the saved one. The restart compared it with the last block before the state had loaded, so with an empty block.
- **Fix.** A time behind the last block is not saved, and the comparison is repeated once the state has loaded.
- **Tests.** `TestStartBehindTheLastBlockKeepsTheSavedTime`, `TestRestartDiscardsASavedTimeBehindTheLastBlock`.
