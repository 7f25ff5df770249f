# R1303: the activation of version 5 pauses execution

Open. Version 5 [counts the accounts of each bank code](../protocol-version-5.md#4-settlement-accounts), and its migration reads every account ID within one block. That took 0.41 s for 2 million accounts on one busy core,
against a target of 50 ms for any pause. It runs on all cores, once in a cluster's life.

**No fix was built.** The count could be prepared in the background, but it depends on who owns each account at the activation, and a difference between replicas would stop them.

**Test.** `TestActivationOfVersion5PausesExecutionForAtMost50Milliseconds` is expected to fail.
