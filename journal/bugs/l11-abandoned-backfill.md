# L11: history that peers held was abandoned or never fetched

**Found by** an independent test of backups and restores.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart during a backfill, blocks 1 to 612 counted as pruned although three peers claimed them | A gap from block 1 was abandoned after a minute without progress, while the backfill was busy with a newer gap | It is abandoned only if `offline_through` covers it |
| Damage directly before a pruned range was never repaired | The anchor of a gap came only from the next block in the log | It comes from the archive, or by the peers' links from the next stored block |

**Rejected.** Abandoning a gap that no reachable peer claims proves nothing, since the only holder may be down. Without
`offline_through`, abandoning it never made the history complete anyway.

**Changed test.** The case "peers have pruned" of `TestBackfillPassesThroughALimitedLog` expected the abandonment without a declaration.
It now sets `OfflineThrough`; its assertions are the same.

**Elsewhere.** The other ways to close a gap need a verified archive file.

**Cost.** A replica keeps asking for history that nobody has, and reports `history_scarce` in place of `archive_incomplete`, until the
operator restores the files or sets `offline_through`.

**Tests.** `internal/retention/abandon_test.go`, which includes an I/O fault sweep, and `TestGapBeforeAPrunedRangeIsBackfilled`.

**Independent check.** Both first cases hold, and reading the change found nothing. The old test expected the faulty abandonment; the new one keeps its
assertions, and `abandon_test.go` covers the gap that is not declared offline.

**Later failures of the script** abandoned nothing: the backfill was still running at its deadline of 220 s. There were two reasons.

- [L480](l480-history-above-the-last-commit.md) and [L481](l481-pruning-stalls-at-a-shared-sequence.md) slowed it. One run fetched 253 MB in 237 s, at a configured 1.2 MB/s, and left 266 archive files.
  Three runs with both fixes reached 98 to 99% of that rate, and left 13 to 17 files.
- The script's gap depends on the machine's throughput. It was 195 to 285 MB, and 220 s at that rate allow 264 MB.

The script loads without a rate limit in steps of 2 s, so its first gap of 100 MiB became 114 to 171 MB. With the deadline lifted, on one machine:

| Build | Gap in a peer's log | Fetched after the restart | Time | Rate |
|---|---|---|---|---|
| 953c076, which had passed before | Not measured | 259 and 269 MB | 247 and 256 s | 1.05 MB/s |
| With both fixes | Not measured | 232 MB | 196 s | 1.19 MB/s |
| With both fixes | 254 and 277 MB | 245 and 269 MB | 206 and 226 s | 1.19 MB/s |

The backfill fetches no more than the gap, at 99% of the configured rate, so it could meet the deadline only by exceeding that limit.
A copy of the script that loads 100,000 payments a second in steps of 1 s keeps the deadline, thresholds and assertion. It passed in both of two runs, and fails on 7ebecb2,
which abandons blocks 1 to 965.

An independent run of that copy gave the same two results, and the backfill took 172 of the 220 s. The copy is therefore as strict about abandonment,
but is no test of the rate: 1.05 MB/s would pass too.
