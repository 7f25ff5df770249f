# H150: a removal waited for blocks that backfill could not reach

**Found by** an independent check of the fix of [L112](l112-replacements-lose-history.md), which caused it.

**How it showed.** Two of four members kept the oldest archive file online, and all kept the next one offline. A joiner without `offline_through`
never approved its replacement. With 7ebecb2 it voted.

**Cause.** f+1 claims were taken to mean that a block can be fetched. Backfill verifies backwards, so it also needs every later header of the gap.

**Fix.** The check walks each gap from its end, and stops at a range with too few claims. Blocks that peers may not have reported yet do not stop it.

**Rejected.** A timeout would also end the wait of a backfill that a slow archive delays.

**Cost.** Blocks before a range with at most f claims delay no removal, even if those claims are true.

**Test.** `TestRemovalWaitsOnlyForFetchableHistory`.

**Independent check.** The change and its test were read, with no find. Offline ranges were not staged on real processes.
