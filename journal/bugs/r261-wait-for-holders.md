# R261: a long transfer waited up to 1.5 s for more holders

**Found by** a review of the promises. The [fix for slow connections](r5-slow-connections.md) added the wait to the bound of a rejoin, which was 2.57 s plus the transfer.

**Cause.** If a sixth of the peers lack the target, a distant replica waited for one that more hold, even if those peers never return.

**Failed attempt.** The download began at once with a twentieth of the bytes outstanding, and changed its target once, before a fifth had been requested.
Rejoins of real processes at round trips of 60 ms and 2% loss, against a limit of 10 s:

| Build | Seconds |
|---|---|
| The attempt, on four busy cores | 7.2, 8.9, 4.6 and **10.9, a failure** |
| The attempt | 6.9, 7.6, 7.6, 7.9, 8.0 |
| The same with the wait | 6.8, 6.4, 5.0, 4.7 |
| f7d2fbb, which has the wait | 5.7, 5.6, 6.4, 6.9, 5.8 |

The last three ran alternately on nine cores of a machine that also ran other tests. All but f7d2fbb had the changes for R83 and R260.
The attempt changed its target in four runs of five, and the others in two of the eight whose logs were read. It did not help [late peers](r340-late-peers.md) either.
It was not kept, because a reliable rejoin within 10 s matters more.

**Fix.** The wait is gone, and the bound is 2.57 s plus the transfer again. The download begins at once and in full, and [moves to a later checkpoint](r340-late-peers.md) without a pause.

**Test.** `TestAbsentPeersDoNotDelayALongTransfer` fails with the wait.

**Independent check.** See [R340](r340-late-peers.md). With only three of six peers connected, real processes had received chunks 1 s after the heal in 20 of 21 runs.
In a second check, today's test passed on f183c35, and with the core of its parent timed out waiting for the first chunk request.
