# H644: the status blamed a copy for keys of an earlier release

**Found by** an independent test of the operator's tools.

**How it showed.** `setup keys` ran with 7ebecb2 and `setup join` with this build. The new cluster ordered nothing until every voter ran,
and the status said that the directory was copied or changed.

**Cause.** Such a directory has no `first-join` token, so it cannot be told from a backup of keys that have voted. The wait is needed; its reason was wrong.

**Fix.** The status, the deployment guide and the upgrade steps name this case. It has no cost.

**Test.** `TestSecondJoinsCommitNoOtherFirstBlock`.

**Independent check.** The test fails without the fix. In the original case, the status names the earlier release, and the cluster pays once the fourth voter runs.
