# W16: a followed stream hid missing history

**Found by** an independent test of clearing.

**How it showed.** It sent only `progress` for 90 s while its next block was offline, and every 5.05 s.

**Cause.** Each timeout after the first barrier counted as idleness.

**Fix.** After 15 s without a block, the stream orders another barrier. Its next block then exists, so 30 s without it end the stream with `error`. An idle wait is 4 s.

**Rejected.** Asking one replica for its sequence: a stale or lying one could hide the gap, or end the stream.

**Cost.** One ordered read for each stream every 16 s in an idle cluster.

**Tests.** `TestFollowedStreamTellsMissingHistoryFromIdleness`.

**Independent check.** The change was read and the original case passes. No further trigger was run.
