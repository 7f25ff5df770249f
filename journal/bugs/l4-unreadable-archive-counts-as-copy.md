# L4: an unreadable archive counted as a copy

**Found by** independent tests of backup and of monitoring.

**How it showed.** `--can-replace-disk` exited with 0 while S3 failed and the log was the last readable copy. After a restart, a file that
was known to be damaged counted again.

**Cause.** The count of an archived range included this replica's log, on the disk to be replaced. The set of unreadable files was only in
memory.

**Fix.** An archive that has failed its last probe needs a quorum of other copies, like one on the data disk. The probe has its own
goroutine and takes no lock, so a slow upload or a suspended command cannot freeze its result. Letting the result expire instead would have
withdrawn the claim during every long upload. The local catalog stores the ranges of invalid files, and commands and the replica merge their
changes under the lock. Missing files are not stored: one start without the mount would then force a verification of the whole archive. A
listing at each start finds them, before the replica claims its archive.

**Elsewhere.** A refused file, and one in cold storage above `offline_through`, were forgotten in the same way. A first version saved damage
only under the lock, and so lost it in a restart during a long upload or beside a suspended command. The replica now also keeps a copy that
needs no lock, within 250 ms.

**Cost.** One listing at each start. Earlier builds ignore the new objects `catalog/damage` and `catalog/damage-copy`.

**Tests.** `TestArchiveIsRedundantOnlyIfItSurvivesTheDisk`, `TestArchiveIsProbedWhileACommandHoldsTheLock`,
`TestRestartKeepsALostFileFromCounting`, `TestDamageIsDurableWhileTheLockIsHeld`.

**Independent check.** On SeaweedFS, with mixed builds, an outage withdrew the approval, and damage survived a kill. A restart still forgot
[a failing file](l70-restart-forgets-failing-file.md) and, [without a listing](l71-failed-listing-hides-lost-file.md), a missing one.
