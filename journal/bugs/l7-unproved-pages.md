# A gateway signed and published bytes that it had not proved

Found by an independent test of the outbox. A flipped bit in the last page of a running gateway's records entered its checkpoint, so with old history offline
the firm could not pay. A rejection that was altered together with its CRC was reported settled, also after a restart and at a new gateway.

There were two causes. A flush computed page hashes by reading the file back. And a page that had been verified once, or written by this process, later met only a CRC.
Merges hashed their runs in the same way, and the hash file was trusted after its first check, so a cleared filter could hide a payment.

## Fix

Hashes of new bytes come from the writer's memory. The last partial page of a log stays there, with the hashes of at most its last 64 MiB. Every other read
checks its whole pages. It proves their hashes against a digest in memory for each 128 pages, which takes the 512 bytes an extent that the bitmap of verified pages had.

| Alternative | Why not |
|---|---|
| Compare only the old part of the last page at a flush | New bytes, runs and later reads stay unproved |
| All page hashes in memory | 2 GB for each TB |
| A keyed checksum in each frame and bucket | A new layout of every file, and a rewrite at each key rotation |

The same search found that `Verify` read the unsigned manifest from the disk again after it had checked the records. It now compares the two.

## What 7ebecb2 has left

Its signature proves nothing, so the signature's context has changed. Such an outbox counts as an unsigned copy: it is read in full and compared with the ledger's
digests, and its index is rebuilt. Its checkpoints are [unsigned](x3-checkpoint-of-leaked-key.md) too. If damage has reached both, only history has the record, so the
archive must be online. A proof in the background would have avoided the pause, but not the wrong answers.
With the real programs, an altered record that 7ebecb2 had signed and published was refused in both places, and 7ebecb2 restored the new checkpoint.

## Cost

The first start after the upgrade pays nothing until that proof has ended: by the extrapolation in [outbox.md](../../docs/internals/outbox.md#size), 30 minutes for a billion payments.
A standby that is upgraded first avoids the pause.

A read of a record or of index entries hashes 16 KiB and up to 4 KiB of hashes. I first did the same for filters, of which a new ID reads one for each level below the root, and had guessed a third of the cost.
A proved 4 KiB block of filters now keeps a GMAC tag under a secret key in memory, about 3 MB for a billion keys.

| `BenchmarkGrowth` at 12 million payments, on four shared cores and tmpfs | µs of CPU a payment |
|---|---|
| Before | 9.0, 9.1, 8.3 |
| SHA-256 of the page at each read of a filter | 53.9, 46.4 |
| With tags (chosen) | 11.4, 9.7, 12.0 |

Tests: `TestRecordThatIsAlteredInAnOpenStoreIsNeitherReturnedNorSigned`, `TestFilterThatIsClearedInAnOpenStoreHidesNoRecord`, `TestPageThatIsDamagedAfterItsFirstUseIsDownloadedAgain`,
`TestVerifyRefusesFilesThatAreReplacedAfterTheyWereRead`, `TestOutboxThatRelease7ebecb2SignedIsProvedOrRebuilt`.

## Independent check

Intact outboxes of the real 7ebecb2 and a4ee3aa were proved and paid with old history offline. A review of the page reads found no unproved byte, and both first cases pass.
The changes to `pagefile_test.go` only follow the new write calls.
