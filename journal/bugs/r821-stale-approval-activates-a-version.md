# R821: a protocol version activated on the approval of a stopped voter

**Found by** an independent test of upgrades, on real processes.

**How it showed.** Four of seven replicas were upgraded from 7ebecb2, and the members voted for version 4. One of the four stopped, and 10 s later a fifth was upgraded.
Version 4 activated, the two old replicas exited, and payments halted. A voter that approved and then returned to the old build had the same effect.

**Cause.** An approval says that its signer can run the next epoch, but it counted towards the quorums for the whole epoch. The expiry of
[R600](r600-stopped-joiner-is-promoted.md) only decided when a voter signs a promotion. Every kind of epoch change had the fault.

**Fix.** The age limit of [R870](r870-paused-voter-promotes-a-stopped-joiner.md) applies to every approval. Each is dated by the echo in its signer's latest status, even if it arrives
before its candidate, and counts only for that limit plus one round of resends. A replica's own counts for as long after it could last send approvals.
No message or validity rule changed. Releases from a4ee3aa on send echoes and repeat approvals, so a connected quorum still [agrees on a version](l10-version-agreement.md).
The members' approvals of a proposal state consent, not availability, and are unchanged.

**Rejected.** Expiry at each tick would never leave a quorum, because resends arrive at different ticks. A check of reachability would miss a hung disk and a return to the old build.

**Cost.** A change needs its quorums available within about 1.6 s of each other by default. A voter whose round trip exceeds the limit counts only once the network timeout has grown, as it does when ordering needs that voter.

**Limit.** A voter that stops within that time before the last approval, or after it, is a fault of the next epoch. A signature cannot be withdrawn,
so a faulty replica, or one of an earlier release that supports the change, can still assemble it from old approvals.

**Tests.** `TestApprovalOfAnUnavailableVoterExpires` fails in all four cases without the fix, and requires the change once a quorum is available.
`TestQuorumWithADistantVoterLeavesVersion1` guards agreement at a round trip of 2 s. On real processes, both original cases, the variant with a lost disk and the case of L10 each passed in one run.

**Independent check.** The expiry test fails in all four cases without the fix, and the first original case passed. Rotations, a parameter, a promotion, a suspension and a removal completed
idle and under load, with one cut link, with 12 absent joiners, and beside a4ee3aa or 7ebecb2, where version 4 activated too. The fix causes [R925](r925-two-delayed-links-defer-a-suspension.md).
