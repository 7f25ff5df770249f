# H4002: a formed cluster's own file of accounts was refused

- **Found by** an independent check of the fix of [W3936](w3936-cut-last-field.md), which caused it. No release has it.
- **Symptom.** v0.5.0 had assembled a cluster from a file that ended with a member's number and no line break. `setup join` refused that file as possibly truncated, in 2 of 2 runs.
  v0.5.0 and ad509575 took it, and so did this build with a line break. `local --accounts` reads the file of an existing cluster in the same way.
- **Cause.** Where the agreed hash shows a cut, only the check of `balance` was left out, and W3936 added checks of `member` and `status`.
- **Fix.** All of those checks are left out there. A file with another last digit still fails on the hash.
- **Cost.** None.
- **Test.** `TestAccountsOfAFormedClusterNeedNoFinalLineBreak`.
