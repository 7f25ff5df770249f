package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

// All replicas lose power at once while 10 Byzantine replicas are mute leaders, and one of the 21 correct ones returns late.
func TestClusterRecoversFromFullPowerLossWithTenByzantineReplicas(t *testing.T) {
	byzantineReplicas := listRange(2, 10)
	runSchedule(t, Config{Size: 31, Byzantine: listByzantine([]string{"mute-leader", "false-probes", "false-status", "stall-server"}, byzantineReplicas...)}, func(s *Simulation) {
		s.StartLoad(lightLoad)
		s.RunFor(time.Second)
		s.Drop(MatchKinds(protocol.KindVote).SentBy(byzantineReplicas...))
		s.Crash(s.ListReplicas()...)
		s.Start(s.ListReplicas(30)...)
		s.RunFor(time.Second)
		s.Start(30)
		s.WaitForRecovery()
		t.Logf("convergence after %v, progress after %v", s.GetResult().ConvergenceTime, s.GetResult().ProgressTime)
	})
}

// 21 correct replicas vote, 9 Byzantine replicas withhold votes, and the last replica recovers from an empty disk.
func TestEmptyDiskRecoversWithExactlyAQuorumOfVoters(t *testing.T) {
	byzantineReplicas := listRange(2, 9)
	runSchedule(t, Config{Size: 31, Byzantine: listByzantine([]string{"censor", "false-probes", "stall-server"}, byzantineReplicas...)}, func(s *Simulation) {
		s.StartLoad(lightLoad)
		s.RunFor(2 * time.Second)
		s.Drop(MatchKinds(protocol.KindVote).SentBy(byzantineReplicas...))
		s.ReplaceDisk(1, memoryfs.New())
		s.Crash(s.ListReplicas(1)...)
		s.Start(s.ListReplicas()...)
		s.WaitForRecovery()
		t.Logf("convergence after %v, progress after %v", s.GetResult().ConvergenceTime, s.GetResult().ProgressTime)
	})
}
