# M522: a removed replica without its last key did not exit

- **Found by** an independent test of the fix for [R400](r400-removed-replica-withholds-the-proof.md), which caused it.
- **Symptom.** A stopped member was suspended and then removed. Its next start stayed up and unready until another epoch began. So did a backup from before a key rotation.
- **Cause.** It waited for the statuses of a quorum, but no peer accepts a retired key.
- **Fix.** A replica without its key of the previous epoch exits at once. It can hand the proof to nobody, so this costs nothing.
- **Test.** `TestRemovedReplicaWithoutTheKeyOfItsLastEpochExits`.

**Independent check.** The test fails without the fix. On real processes, a removed replica exited with 78 from its current directory and from a backup before its rotation, and the others kept paying.
