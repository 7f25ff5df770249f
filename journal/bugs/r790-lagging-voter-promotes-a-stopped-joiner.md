# R790: a lagging voter promoted a joiner that had stopped

**Found by** an independent check of the fix for [R740](r740-joiner-with-a-hung-disk-is-promoted.md), on real processes, from a lead of that fix's author.

**How it showed.** One of four voters was down, and another was catching up on a slow link. The joiner approved its promotion and was killed. Once the lagging voter had caught up,
it approved too, and payments halted until the joiner returned, in both of two runs. If the joiner never approved, they resumed.

**Cause.** A replica keeps an approval that arrives before it has executed the vote. When the candidate appeared, it took that approval as just received, so the expiry of [R600](r600-stopped-joiner-is-promoted.md) did not apply.

**Fix.** Such an approval still counts towards the quorums, but the voter signs only after the joiner's next repetition. In two runs, payments resumed, and the promotion completed once the joiner returned.

**Cost.** A promotion waits at most one more status interval for a healthy joiner.

**Limit.** A signature cannot be withdrawn. A joiner that stops after both quorums have signed is promoted, and is a fault of the next epoch.
That breaks no promise: it had caught up, and the effect is that of a stop just after the commit, which no rule can prevent. Payments wait only while more than f of the next voters are down.
`TestJoinerThatStopsAfterAllApprovalsCountsAsOneFault` requires that they resume without the joiner once the other voter returns.
A joiner with a slow but working disk is promoted too, and then slows a quorum that needs it, like any voter. An approval that was old when the voter read it was a bug, [R870](r870-paused-voter-promotes-a-stopped-joiner.md).

**Wrong guesses.** A voter with a hung disk, or one cut off from the other voters only, still executed the vote in time, so neither showed this bug.

**Test.** `TestLaggingVoterWaitsForAJoinerThatHasStopped` fails without the fix, and also requires the promotion once the joiner returns.
The later fix of R870 covers that case too. `TestLaggingVoterWaitsForAJoinerWithAHungDisk`, whose joiner still sends statuses, needs this one.

**Independent check.** The test fails without the fix, and the original case passes. The new expiry runs in the same tick as R600's, so it discards no fresh approval.
With a voter down, real promotions took about 1 s, both at an offered 40,000 payments a second and with a round trip of 300 ms.
