# After a full disk, a return paid the wrong member

Found by an independent test of clearing. A gateway's disk was full for 20 s while it received 250 payments with one `end_to_end_id`. Afterwards a return by
that identifier went to the payer of an earlier payment, and one that also gave the amount was `unknown_original`.

The index stops keying an identifier after 1,025 records of a day, because a lookup that finds so many does not trust the key. It counted before the append,
and every retry of a failed append counted again. So it left the key out of records although the store held few.

A failed append now resets the counts, which need only be lower bounds. Counting and appending are in one function. The other ways to lose counted records,
a failed sync and a restore, reopen the store, which already reset them. The outbox changes a copy of its summaries, and has no such state.

The masks are durable and were published in checkpoints. Nothing says which are wrong, short of counting every identifier again, so no mask that 7ebecb2 has signed
is used: see [the new signature](l7-unproved-pages.md) and [that of checkpoints](x3-checkpoint-of-leaked-key.md). With an index that the real 7ebecb2 had damaged, both returns were right after the upgrade.

Cost: one rebuild of the index at the upgrade, about 4 s for a million received payments, from the window's history. Returns without a position get 503 meanwhile.

Tests: `TestRepeatedAppendToAFullDiskLosesNoIdentifier`, `TestIncomingIndexThatRelease7ebecb2SignedIsRebuilt`.

## Independent check

The upgrade from the real 7ebecb2 with old history offline [lost an intact index](h100-upgrade-discards-incoming-index.md), which is fixed. The counting holds, and the first case passes. No existing test had changed.
