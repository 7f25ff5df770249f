# H643: the advice `chmod 600` made a TLS key unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** Root owned the key, and the replica read it through its group. After the advised `chmod 600`, the replica did not start.

**Cause.** The error, the runbook and the upgrade step assumed that the replica's user owns the file.

**Fix.** They name the owner, and `chmod 440` for access through the group. It has no cost.

**Test.** `TestInvalidSecretFiles`.

**Independent check.** The test fails without the fix. In the original case, the replica starts after `chmod 440`.
