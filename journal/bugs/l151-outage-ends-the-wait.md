# L151: a short outage ended a removal's wait for scarce history

**Found by** an independent check of the fix of [L112](l112-replacements-lose-history.md).

**How it showed.** A replacement waited for blocks that two of four voters held. Both were stopped for 4 s. The replacement then came into force, and one copy remained.

**Cause.** Only reachable voters' claims counted, and an approval is never taken back.

**Fix.** A voter that is unreachable, or has sent no status yet, counts as a possible holder. Of f+1 voters that claim a block or are unreachable, one is
correct, so faulty members still cannot prolong the wait. It ends two base timeouts late, in case the first claims of a restarted peer are incomplete.
The replica now logs that it waits.

**Failed attempt.** A first test counted copies only after a fourth replacement, and passed without the fix.

**Cost.** Beside a dead voter, a removal also waits for blocks with f claims. If those are false too, which is more than f faults, it waits until the liars are suspended.

**Tests.** `TestOutageEndsNoWaitForScarceHistory`. `TestRollingReplacementsKeepHistory` now counts the copies after each replacement.

**Independent check.** On real processes, a third replacement kept waiting through a kill of both holders and a kill of all replicas. It came into force once the backfill rate was restored.
