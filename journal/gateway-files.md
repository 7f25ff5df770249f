# What a gateway deletes and trusts

## Problem

A marker file with a signature of two inode numbers said that an outbox needed no proof. `cp -a` over the existing files
keeps both inodes, so an altered outbox paid twice. An outbox of format 1 was imported without any proof, and the spool was
read once for the proof and again, unchecked, for the commit.

## Options

| Option | A restart with a week of the busiest member | Verdict |
|---|---|---|
| Read every outbox in full at each start | 4 hours | Safe, but every restart stops a firm |
| Add times and sizes to the marker | 0.2 s | Still trusts metadata, which a restore preserves |
| Replace each checksum by a MAC | 0.2 s | The MAC's key must outlive a rotation, so a leaked key forges pages for ever |
| Sign a manifest that holds the hashes of all files (chosen) | As before | A copy and a published checkpoint are then the same thing as the original |

Only the current key's signature counts. Its holder can pay anything anyway, whereas a key is often retired because it leaked.

No hash can prove format 1, so its payments come from history. Importing it only when history is offline would turn a read error
into trust, so that takes the operator's setting.

## Inventory

| Place | It deletes or trusts | Rule now |
|---|---|---|
| `recordstore.readManifest` | Trusts the manifest | The current key's signature, for this kind of store. A read error is an error; before, `EIO` discarded the outbox |
| `pagefile.Reader` | Trusts runs and records | The page's hash, at its first use in each process, and a checksum afterwards |
| `pagefile.loadPageHashes` | Trusts a hash file | The extent's hash. Otherwise it is computed again, so it needs no sync |
| `outbox.reopenStore` | Deletes all records, or the index | Only after a wrong hash, checksum or digest, or a read that failed twice. One manifest write does it atomically |
| `recordstore.replaceRuns` | Deletes a merge's inputs, or its outputs after an error | Before, a failed sync of the directory deleted outputs that the new manifest named. Now the store is reopened |
| `recordstore.removeUnlistedFiles` | Deletes what the manifest does not name | The manifest's name is synced first. Before, a kill and then a power loss could bring back a manifest without its runs |
| `recordstore.removeDroppedSegments` | Deletes expired days | After the ledger's cutoff is durable in the manifest |
| `outbox.migrateFormat1` | Trusts format 1 | Only with `trust_format_1_outbox` |
| `outbox.RemoveFormat1` | Deletes format 1 | After its payments are synced in the new outbox |
| `reconcile.verifyUnsignedOutbox` | Trusts the signature of the payments of version 1 | Not by a key from before a suspension. A member without such history may have no such record |
| `reconcile.spool` | Trusts and deletes chunks | The ledger's digest, and then each chunk's hash in memory. History has them all |
| `incoming.Index` | Trusted any files, and deleted them after any failure | The current key's signature. It discards only what is damaged |
| `checkpoint.FindSnapshot` | Trusts a published manifest, and replaces the outbox by it | Its hash in the ledger, confirmed in order, and a listing with every object |
| `checkpoint.removeUnreferenced` | Deletes objects | Only the last committer, only its own kinds of name, after ten rounds without a reference and no error |
| `removeUnsignedIncomingIndex` | Deletes the incoming index of format 2 | A cache of history that nothing can prove |

The incoming index takes its entries from the statement index, whose checksums detect damage but not forgery.

A disk that keeps failing reads but accepts writes still makes the gateway discard its outbox. History holds every record.

## Tests

The `sweep_test.go` files of `recordstore` and `outbox`, and the tests of `reconcile` and `checkpoint`, fail each I/O call in turn, in six ways, and then
lose power. The incoming index has no I/O of its own beside `recordstore`. Pebble reads format 1 outside that interface, so its import and
deletion are tested only with kills and flipped bits.
