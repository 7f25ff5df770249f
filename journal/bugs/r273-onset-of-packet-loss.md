# R273: the onset of heavy packet loss can replace a correct leader

**Found by** a review of the remainder that [R14](r14-needless-suspects.md) admits. The search tolerates one such view change, and the promise none. It was not seen on real processes.

**How it showed.** When every link of seven simulated replicas begins to lose packets, the view changed once: in 14 of 100 runs at 10% loss on each route, and in 5 of 100 at 3%.

**Cause.** Loss slows the quorum clock only once the transport's meter calls it persistent. Until then, two limits were too short for retransmissions. Followers tolerated 200 ms of silence,
which is less than one retransmission timeout of TCP. A leader handed over after 500 ms without a quorum, before any follower's deadline.

**Fix.** Once a leader has proposed, followers tolerate 0.6 T of silence, the turn that any faulty leader has. A leader without a quorum hands over after 1.5 T, like the deadline.

| Change | Runs with a view change at 10% loss, of 300 |
|---|---|
| A follower withdraws its SUSPECT when it hears the leader (removed) | 42 |
| A new certificate from any peer suspends the short limit (removed) | 14 |
| Silence of 0.5 T | 6 |
| Silence of 0.6 T | 3, all by a handover |
| **With the later handover** | 0 of 900. With four replicas 2 of 300, and with ten 0 of 300 |

**Cost.** A leader that goes silent in its view is replaced 0.1 s later, and an idle one that only sends 0.25 s later. Each further mute leader and the bounds are unchanged.

**Still open.** Two retransmission timeouts in a row on f+1 of the leader's connections replace it. Until they end, those followers receive exactly what they would from a leader that has crashed, and
each further loss doubles the stall. So every limit that replaces a crashed leader leaves some probability.

**Tests.** `TestOnsetOfPacketLossReplacesNoLeader` and `TestOneRetransmissionTimeoutReplacesNoLeader`. `TestTwoRetransmissionTimeoutsInARowReplaceNoLeader` is an expected failure.

**Independent check.** Four processes kept their view through 18 onsets of 10% loss, but so did 7ebecb2, with one needless SUSPECT. A stopped leader was replaced after 0.41 to 0.44 s, and on 7ebecb2 after 0.30 to 0.34 s.

**Resolution.** The behavior is unchanged. It is a [stated bound](../inherent-timing-bounds.md#a-stalled-leader-r273), whose test replaces the expected failure.

**With the one clock,** 5 of 1,500 seeds change the view, against 1 before, which so few cases cannot tell from chance. In seed 173 three followers found the leader silent. In seed 666 one did, two saw its deadline
pass, and it handed over. Neither was traced further, and no limit was changed.
