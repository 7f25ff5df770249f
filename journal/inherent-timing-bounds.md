# Waits that no timeout rule can avoid

The project's own bound for a payment is 4.83 s, and it aims never to replace a correct leader. Four known cases exceed that. For each, this page gives two
executions that a follower cannot tell apart, the bound that holds instead, and its test. None affects the promise that a replica reaches the current view and executes
all committed requests within 10 s, which uses no view timer. [The independent check](timing-review.md) accepted the arguments for R272 and R273.
Those for slow disks and failed views do not explain the whole excess, so these cases remain known issues R271 and R1201.

## Slow disks (R271)

A vote leaves only after its write, and waits for the write in progress. So with writes of W, PREPARE and COMMIT together can take 4 W under a correct leader.

1. A correct leader proposes the payment at once, beside the full blocks of a valid flood.
2. A faulty leader proposes the same blocks, and withholds the payment's commit certificate.

A follower sees the same messages for 4 W, and must not suspect in the first execution. The view change then takes 2 W for the claims, and the next leader
4 W for the commit. The payment thus waits up to 10 W under any rule that keeps correct leaders. One block of 4 MiB takes 0.52 s at 8 MB/s, which already gives 5.2 s, and slower disks
exceed any fixed bound.

**Bound.** 12 W replaces T. With f = 1 that is 34 W. The simulated waits are 11.6 s at 8 MB/s, where W reached 1.0 s, and 21.0 s at 3 MB/s, where it reached 2.6 s.

**What is not inherent** is the factor. Smaller groups of writes, or a rule on the bytes that commit past a pending batch, would shorten the wait; [R271](bugs/r271-saturated-disks.md) measured
3.9 s and 8.6 s with the latter. It was not kept, because a correct leader near the peak has more than its limit in flight. Such disks have less than twice the rate of the standard load.
[A later rule](bugs/r271-saturated-disks.md#the-rule-on-omitted-lanes) reaches 3.6 s and 8.7 s.

**Test.** `TestPaymentBoundHoldsBesideACensorWhoseBlocksSaturateTheDisks`.

## A lane's backlog (R272)

A lane is ordered in sequence, so a payment waits for the B bytes before it. Lanes get equal turns, because a leader cannot tell a flood from a busy member.

1. A correct leader serves ten flooded lanes and this one, at the cluster's rate r. The payment waits 11 B / r.
2. A faulty leader of a faster cluster commits the same blocks at the same times.

A follower does not know r. Any deadline for the whole lane is a minimum rate below which Byzantine origins can have every correct leader replaced. Keeping
4.83 s leaves the first leader 0.75 s, which demands 44 MiB/s for full lanes of 3 MiB, or nine times the standard load. That was [tried](bugs/r272-backlog-of-a-lane.md), and replaced a correct leader that handled 50 MB/s.
The present rule demands one block of 4 MiB in 0.75 s, a little above the standard load.

**Bound.** 1.5 T more for each further share of the lane. Behind 2.2 MB, or five further shares, that is 8.58 s; the simulated wait is 6.6 s.

**Test.** `TestPaymentBoundHoldsBehindTheBacklogOfALane`.

## A stalled leader (R273)

1. Two retransmission timeouts stall a correct leader's connections to f+1 followers for 760 ms.
2. A faulty leader stops sending to those followers for good.

They and all other followers receive the same messages until the stall ends. Without them no quorum can vote, so in the second execution they must suspect by the deadline of 750 ms. Every further lost retransmission doubles
the stall, so a longer limit only lowers the probability.

**Bound.** One view change for each such stall, and no payment waits for over 1 s, which is the bound for a crashed leader.

**Test.** `TestTwoRetransmissionTimeoutsInARowCostOneViewChange`. `TestOneRetransmissionTimeoutReplacesNoLeader` holds the other side.

## After failed views

This is what remains of R12. Take n = 3f+1, and a follower that has prepared a block. It holds 2f PREPAREs or fewer.

1. The leader is correct. The f Byzantine voters withhold their votes, and one correct voter needs seconds for its write.
2. The leader is faulty. The Byzantine voters withhold their votes, and one correct voter refuses the block, for example because the block's time is too old by that voter's clock alone.

The refusal cannot be verified, and a Byzantine voter of the first execution can send the same one. If the follower never waits long, nothing ever commits in the first execution, although a quorum of correct voters is
connected. So at some point it waits as long in the second. The backoff limits that to views after k (f+1) consecutive failures, which f faulty leaders cannot cause while the correct voters are healthy and connected.

The first three doublings need no missing quorum, because a correct leader's own proposals can be slow in a way that no status shows.

**Bound.** One extended view adds 0.6 (2^k − 1) T: at most 2.1 s, or 38.1 s in the second execution.

**Tests.** The script `slow_quorum.txt` of `pacemaker` holds the long limit. `TestLeaderGainsNoLongTimeoutByFeigningASlowQuorum` and `TestTimeoutRecoversAfterTheQuorumReturns` hold the short one.

[A later change](bugs/r1201-extension-after-an-absence.md) shortened both waits after a voter's first absence.
