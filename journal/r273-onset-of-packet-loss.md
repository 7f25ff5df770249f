# Open: the onset of heavy packet loss can replace a correct leader

**Found by** a review of the remainder that [R14](r14-needless-suspects.md) admits. The search tolerates one such view change, and the promise none. It was not seen on real processes.

**How it showed.** When every link of seven simulated replicas begins to lose packets, the view changes once: in 3 of 16 runs at 10% loss on each route, and in 1 of 16 at 3%.

**Cause.** Loss slows the quorum clock only once the transport's meter calls it persistent. Until then, a few retransmission timeouts look like a silent leader.

**Not changed.** Counting the first retransmissions would make every sporadic loss slow all failovers for 4 to 8 s. That was not built.

**Test.** `TestOnsetOfPacketLossReplacesNoLeader`, an expected failure.
