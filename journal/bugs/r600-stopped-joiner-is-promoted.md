# R600: a deferred replacement promoted a joiner that had stopped

**Found by** an independent test of the core.

**How it showed.** One of four voters was down, and another deferred a `replace` for its backfill. The joiner approved its promotion and then stopped.
When the backfill ended, the joiner replaced a healthy voter, and payments halted.

**Cause.** An approval says that its signer can run the next epoch. A voter remembered the joiner's for the whole epoch, but may sign its own hours later.

**Fix.** A replica that has not signed forgets the joiner's approval at each tick, and signs on its next repetition. Releases from a4ee3aa on repeat approvals with every status.

**Limit.** A signed approval cannot be withdrawn, so a joiner that stops after a quorum has signed is still promoted, and is then one of the f faults. Voters of earlier releases keep the old rule.

**Cost.** A promotion can wait for the joiner's next repetition, usually one status interval.

**Test.** `TestDeferredReplacementWaitsForAJoinerThatHasStopped`, which also completes the replacement once the joiner returns.

**Independent check.** The test fails without the fix. The check found [R740](r740-joiner-with-a-hung-disk-is-promoted.md). With both fixes, replacement, promotion, removal, rotation, a parameter vote
and an upgrade each completed within 5 s on six real clusters with a killed, paused or hung voter. Five were mixed with 7ebecb2.
