# A transient read error of the manifest discarded an intact outbox

Found by an independent check of [the fix of unreadable manifests](h4-lost-outbox.md), which caused it. Reads of the manifest gave `EIO` for 2 s at a start, with old history offline and no checkpoint.
The gateway discarded its outbox and could not pay. 7ebecb2 paid once the errors had ended.

The four reads that confirmed the damage followed each other without a delay. They are now repeated for 20 s.

Cost: a manifest on a bad sector is replaced 20 s later. An error that lasts longer, on a disk that accepts writes, still discards the outbox.

Test: `TestUnreadableManifestIsReplacedOnlyIfTheErrorLasts`, which replaces a test that required the discard after four reads. The fault sweeps set the timeout to 0, so they check what they did before.

## Independent check

The first case passes, but [record files had the same fault](l130-transient-record-error.md). The replaced test required the bug; the new one checks both sides of the timeout, and is as strict.
With a timeout of 0 the sweeps make the same reads as before, and still reach the discard.
