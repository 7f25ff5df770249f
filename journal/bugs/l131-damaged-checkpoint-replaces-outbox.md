# A damaged checkpoint replaced an intact outbox

Found by an independent check of the gateway's stores. A gateway of 7ebecb2 was upgraded after its standby, whose checkpoint had altered objects, with old history offline. It restored that checkpoint
over its own intact outbox, found the damage, and could not pay. The trigger came with [the proof of 7ebecb2's outboxes](l7-unproved-pages.md); by its code, 7ebecb2 does the same to an outbox that is unsigned or behind.

A restore replaced the manifest after listing the objects, and read them later. If the outbox has intact records and no history is missing, the search now reads and hashes the checkpoint's records first,
except the extents that the outbox has. It still runs beside the gateway's own proof and catch-up, and whichever ends first wins. Runs are not read, since the records can rebuild them.

Keeping the old outbox until the new one is loaded was considered. That needs twice the disk, and a full disk stops payments.

A review found the same order in [the upgrade of the incoming index](h100-upgrade-discards-incoming-index.md): the old index could be deleted before a restored one was downloaded. It now stays until then.
Only a unit test shows that; two runs of the real programs with a small index did not.

Cost: such a restore downloads those records twice, the first time through one connection, so a large outbox is usually proved before it could be restored. An empty or damaged outbox is restored as quickly as before.
A store that loses an object between that check and the download still needs history.

Tests: `TestDamagedCheckpointDoesNotReplaceAnIntactOutbox`, `TestCheckpointReplacesIntactRecordsOnlyIfItsOwnAreIntact`, `TestUnprovedIndexIsKeptUntilARestoredOneIsLoaded`.

**Independent check.** The change was only read, with no find.
