# L112: replacements in a row left no member with the oldest blocks

**Found by** an independent test of membership changes.

**How it showed.** Each of four members was replaced as soon as the previous joiner voted. The joiners had a low backfill rate. In the end,
only the disks of the removed firms had the first 142 blocks.

**Cause.** A joiner votes before its backfill ends, and nothing counted copies before a removal.

**Fix.** A replica approves no epoch that removes a voter while it lacks a block that f+1 voters claim, but fewer than a quorum. Replacements
then leave at most one copy fewer than a quorum: two of four in the first case.

**Rejected.** A check in the commands would be outdated when the change comes into force. Waiting for a block with at most f claims would let
a faulty member prevent its own removal by claiming what nobody has.

**Limits.** Blocks that other losses have left with at most f claims delay no removal. A replica of an earlier release does not wait.
Neither breaks a promise. The first cannot be told from a faulty member's claims, so the manual has the leaving firm run [`status --can-remove`](l220-removal-loses-only-online-copy.md),
which covers both. `TestRemovalWaitsOnlyForFetchableHistory` and `TestRemovalCheckDiscountsTheOwnArchive` test the two sides.

**Cost.** Such a removal waits for the backfill of those blocks. `suspend` does not.

**Test.** `TestRollingReplacementsKeepHistory`.

**Independent check.** It found [H150](h150-removal-waits-forever.md) and [L151](l151-outage-ends-the-wait.md). No existing test changed.
With a dead member and one of 7ebecb2, a replacement waited for a voter whose log was full, and ended once its archive worked again.
