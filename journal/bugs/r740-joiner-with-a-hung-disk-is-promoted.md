# R740: a deferred replacement promoted a joiner whose disk had hung

**Found by** an independent check of the fix for [R600](r600-stopped-joiner-is-promoted.md), on real processes.

**How it showed.** As in R600, one of four voters was down and another deferred a `replace`. The joiner approved, and then its syncs hung. Although it reported `log_stalled`,
it replaced a healthy voter 17 s later, and payments halted, in both of two runs. With a working disk they continued.

**Cause.** Voters take a repeated approval as evidence that the joiner can run. But a replica checked its readiness only before signing, and repeated the approval whatever happened later.

**Fix.** Repeating an approval has the readiness conditions of signing it: the replica has not diverged, is not behind, and has no hung disk.
In two runs, payments continued, and the replacement completed once the disk recovered.

**Limit.** A joiner of an earlier release keeps repeating its approval. A write counts as hung after a second.

**Cost.** A peer that missed an approval gets it only once the signer is ready again.

**Test.** `TestDeferredReplacementWaitsForAJoinerWithAHungDisk` fails without the fix, and also requires that a joiner with a merely slow disk is promoted.

**Independent check.** The test fails without the fix, and the check found [R790](r790-lagging-voter-promotes-a-stopped-joiner.md). With both fixes and a voter down, real promotions took under 2 s
at 40,000 payments a second, and under light load with a round trip of 300 or 800 ms or with syncs of 1.5 s.
The changed wait in R600's test is as strict: beside a stopped joiner, voter 4 or 5 is the third holder that it awaited before. That test still fails without R600's expiry.
