# L2: new snapshots listed damaged chunks, and pruning trusted them

**Found by** an independent test of the core.

**How it showed.** `snapshots/chunks` was truncated at one replica after another. Each recovered and saved new snapshots, none of which
was readable. After a prune and a restart of all four, no replica had a state, and the cluster stayed halted.

**Cause.** A checkpoint skipped every chunk that the table listed. Loading stopped at the first damaged chunk, so the others stayed
listed. `PruneLimit` trusted the manifests, and the scrubber read no chunk.

**Fix.**

- A checkpoint reads each chunk before it reuses it. It rewrites the whole table and opens both files by name, since a damaged table
  or a deleted file had the same effect on a running replica.
- `PruneRanges` loads the snapshots as a start would, with the page cache evicted, and reads one above the pruned blocks whole.
- The scrubber reads the snapshots. After any failed check the replica saves its state, also in an idle cluster. An incomplete
  snapshot no longer counts among the two that are kept. `verify` used to fail on one beside a true `history_complete`.
- If the state is behind the log and no peer supplies anything for 5 s, the replica executes its own archive and log
  (`statesync/rebuild.go`). A cluster that the real 7ebecb2 had left without a readable snapshot resumed that way.

A scrub rate of 1 to 9 bytes a second rounded to a limit of 0, which ended each pass at once. The limit is now at least 1.

**Rejected.** Checking each chunk once per process misses damage during a long run. Replaying the archive while the state loads would
delay every rejoin that a transfer can serve in seconds.

**Wrong turn.** The first version also scrubbed at a start with an empty log, which has nothing old to check. The extra task shifted the
simulator's random numbers, and `TestStatusShowsTheRateAndTheTimeLeft` and the set-up of `TestSplitInThreeViewsConverges` failed. The first
fails at 4 of 40 seeds on 7ebecb2 too. The second failed at none of 40, with or without the final version.

**Elsewhere.** A transfer already checked stored chunks by hash.

**Cost.** Each checkpoint reads the unchanged part of the state, mostly from the page cache. Each prune reads one snapshot from the
device. Neither was measured. A rebuild executes all history since the last readable snapshot, and needs those files online.

**Tests.** `internal/storage/snapshotcheck_test.go`, which includes an I/O fault sweep, `TestIdleReplicaReplacesDamagedSnapshots`,
`TestLowestScrubRateFindsDamage` and `TestClusterWithoutAReadableSnapshotResumesFromItsArchives`.

**Independent check.** Clusters that a4ee3aa and 7ebecb2 had created were upgraded, rotated keys, pruned and lost every snapshot; both resumed from their archives.
After chunk damage, `verify` fails if the replica stops within the seconds before its repair is saved. It found [L51](l51-snapshot-in-a-deleted-file.md). No existing test was changed.
