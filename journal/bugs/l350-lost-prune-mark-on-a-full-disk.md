# L350: a start with a lost `pruned` file needed space for a segment

**Found by** an independent check of the fix of L280, which caused it.

**How it showed.** With a damaged `pruned` and 16 MiB free, the replica exited with "no space left on device". Before that fix it started.
Nothing was lost: `prune --keep-gib 0` wrote the mark again, and the replica then started.

**Cause.** `forgetReleasedHistory` saved its result in a new segment of up to 32 MiB, and `Open` returned the error.

**Fix.** The result is one record of a new kind, `kindForgotten`, in the preallocated space of the current segment.

**Rejected.** Ignoring the error would lose the result at the next start, by which a new mark hides the loss.

**Cost.** A new record kind. Earlier releases skip it, and find the gaps by their scrub as before, so the format version stays.

**Test.** `TestStoreWithALostPruneMarkOpensWithoutSpaceForASegment`.

**Independent check.** With a damaged `pruned` and 16 MiB free, the replica started. With a deleted, empty or damaged one, `verify` passed after a kill, and 7ebecb2 then started on that directory.
