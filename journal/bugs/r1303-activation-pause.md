# R1303: the activation of version 5 pauses execution

Partly fixed. Version 5 [counts the accounts of each bank code](../protocol-version-5.md#4-settlement-accounts), and its migration read every account ID within one block. That first took 0.41 s for 2 million accounts on one busy core,
and 77 ms after later speed work, against a target of 50 ms for any pause. It runs on all cores, once in a cluster's life.

**Fix.** Each window of execution under an earlier version summarizes 4,096 accounts, as for [H3601](h3601-scan-for-iban-like-accounts.md), and the activation reads only the rest. The summary depends on the records alone, which never change.
Owners are resolved at the activation as before, so the result does not depend on how far a replica has come.

**Still open.** A replica that started or installed a snapshot less than 250 windows per million accounts before the activation reads the rest at once. Summarizing during the load would lengthen every rejoin.

**Tests.** `TestWindowsSummarizeTheAccountsBeforeTheActivationOfVersion5`. `TestActivationOfVersion5PausesExecutionForAtMost50Milliseconds` executes no window, and is still expected to fail.
