# A member that was removed while stopped exits only at its second start (open)

- **Found by** an independent test of the fix for [exit codes](m5-exit-codes-and-waiting-joiner.md). 7ebecb2 has it too.
- **Symptom.** The first start of its replica or gateway stays up and unready. The second exits with 78.
- **Cause.** Only the epochs on the disk are checked. A process that learns of the removal keeps running.
- **Not fixed.** No fix was tried. Asking the peers before each start would delay every rejoin; each process would have to tell a removal before its start from one after it.
- **Test.** `TestReplicaThatLearnsOfItsRemovalWhileStartingStops` is expected to fail.
