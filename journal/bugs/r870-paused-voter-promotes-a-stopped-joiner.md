# R870: a paused voter promoted a joiner that had stopped

**Found by** an independent test on real processes, from a lead in the check that found [R790](r790-lagging-voter-promotes-a-stopped-joiner.md).

**How it showed.** One of four voters was down, and another was paused. The joiner approved its promotion and was killed. The voter resumed 2 to 20 s later,
approved too, and payments halted until the joiner returned, in 8 of 25 runs. If the joiner never approved, they resumed.

**Cause.** The expiry of [R600](r600-stopped-joiner-is-promoted.md) counts from when a voter reads an approval, which may have waited in a socket buffer.

**Fix.** A voter signs on a joiner's approval only if the echo in the joiner's latest status is at most the network timeout plus 1 s old. No message changed.
On real processes, payments resumed in all of 24 runs, against 10 of 16 runs without the fix in between, and each promotion completed once the joiner returned.

**Cost.** A voter approves no promotion while its round trip to the joiner exceeds that limit, which is at least 1.5 s by default.
The network timeout alone would refuse a distant joiner, because it follows the nearest quorum.

**Limit.** A joiner that stops within that time before the last signature is promoted, like one that [stops just after it](r790-lagging-voter-promotes-a-stopped-joiner.md).

**Test.** `TestPausedVoterWaitsForAJoinerThatHasStopped` fails without the fix. It also requires the promotion once the joiner returns with a round trip of 800 ms.

**Independent check.** The test fails without the fix, and the original case passed 8 of 8 runs. Joiners of a4ee3aa and 7ebecb2 were promoted, as were ones with round trips of 0.6 and 1.2 s.
At 1.7 s, which 7ebecb2 accepts, the joiner stayed an observer, and a vote could still remove it. This fix also makes R790's test pass without R790's fix, so that one has a second test.
