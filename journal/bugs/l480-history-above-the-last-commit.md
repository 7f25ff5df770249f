# L480: an idle replica freed nothing that it had backfilled after a state transfer

**Found by** tracing a failure of the script of [L11](l11-abandoned-backfill.md).

**How it showed.** A replica with `keep_gib` returned to an idle cluster. It archived and pruned the blocks that it backfilled, but their segments stayed. The log remained above the size
at which pruning starts, so each later response counted as excess: the backfill paused for it, and it got an archive file of its own. With a longer gap the log reached 512 MiB under a limit of 256; it now peaks at 222.

**Cause.** Space was freed only up to the last commit, to spare uncommitted blocks. A state transfer commits nothing, so the whole gap lay above it until the cluster ordered a block.

**Fix.** The bound is the highest committed block in the log, whether it was committed or backfilled. Uncommitted blocks below it are still spared one by one.

**Cost.** None.

**Test.** `TestBackfilledHistoryIsFreedBeforeTheFirstCommitAfterATransfer`.

**Independent check.** The script of L11 passed. Three backfills in an idle cluster, with kills and two of them beside `archive` and `prune`, stayed within `keep_gib` and passed `verify` from block 1.
