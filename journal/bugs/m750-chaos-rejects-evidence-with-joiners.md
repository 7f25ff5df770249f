# M750: `viewsync-chaos` rejected valid evidence in a scenario with joiners

**Found by** an independent test of the core, in three random scenarios on real processes.

**How it showed.** Evidence of an equivocation after epoch 0 failed the run with "3 signatures, expected at least 4".

**Cause.** The runner verified the epoch proofs against the local cluster's address list, which includes the joiners and so has a larger quorum than genesis. `viewsync verify-evidence` does not use that list.

**Fix.** The runner reads the cluster file. There is no cost.

**Test.** `TestEvidenceOfALaterEpochIsVerifiedInAScenarioWithJoiners`, which also requires that forged evidence fails. Its first version passed without the fix, because all four replicas signed the epoch proof.
One of the original scenarios was repeated and passes. A shorter one fails without the fix and passes with it.

**Independent check.** The test fails without the fix. No scenario was repeated.
