# A successor cluster reopened accounts

A review of suspected bugs followed the runbook's recovery: `export accounts --offline`, then `init --accounts`. In the new cluster, a debit of a blocked account
and a credit of a closed one settled.

Neither the export, the accounts file nor the genesis file had a status. All three now have one. A genesis file changes only if an account is not open, so existing
accounts files keep their hash. Statuses follow the accounts as a further chunk, under another magic text.

Blocking the accounts again by a script after the start was the simpler option, but another member could pay in between.

A running replica of an earlier build lists no status. Writing `open` for it would repeat the bug, so the export has `unknown`, which `init` refuses. The offline
export reads the data itself, and has the statuses of any release. The cost is a further column, and that the `export accounts` of an earlier build fails at a replica of this one.

Other state that a successor lacks: payment IDs, as the runbook says, and motions, which it now names. Opened accounts become opening accounts, so a payment to one that is no IBAN
need not name its member any more.

`TestSuccessorClusterKeepsAccountStatuses` follows the runbook. `TestAccountOfAnEarlierBuildIsNotExportedAsOpen` covers the mix of builds.

**Independent check.** A successor cluster kept its statuses across a kill of all replicas and an empty disk, and passed `setup join` and `verify`. The changed tests only follow the new column, and are as strict.
