# `--can-restart` ignored the links between other replicas

Found by an independent test of monitoring. With the links 3-1 and 3-2 cut, replica 0 saw four available replicas and approved its restart, which halted settlement.

The answer counted the peers that this replica reaches. No status said whom a peer reaches: its distances kept the last measurement for ever.

A status now marks each member that refuses connections, or has been silent for ten status intervals, with the distance 255. An unknown or longer distance is 254.
A restart is safe if a quorum of the other available replicas, plus the margin, all reach each other. The largest such set is a maximum clique, so a greedy search
gives a lower bound. The command and `can_restart` had separate copies of the count, and now share it. `--can-replace-disk` and the web page follow from them.

Two designs were dropped before they were built. A flag "I have a quorum" is not enough, since that quorum may include the replica that stops. A new field would need a new wire
version, because decoders refuse trailing bytes.

`quorum_margin` still describes what this replica reaches, which is what its readiness needs.

Cost: some restarts that would have been harmless are refused, such as with one cut link among the other three of four. A peer of an earlier build reports no lost link
that it had measured before, and its unmeasured links and those above 254 ms count as lost.

Tests: `TestPeersReportTheirLostLinks`, `TestConditionsMarginAndReadiness`, `TestStatusRefusesARestartWhileTheOthersCannotReachEachOther`.

**Independent check.** In rolling upgrades from a4ee3aa and 7ebecb2 under load, both builds of the command approved every restart,
and this one refused a second beside it. Approvals also followed an admission and a removal.
