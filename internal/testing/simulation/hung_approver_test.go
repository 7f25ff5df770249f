package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/governance"
)

func TestSuspensionWaitsForANeededVoterWithAHungDisk(t *testing.T) {
	runScript(t, Config{Size: 4, HasOperators: true}, func(s *Simulation) {
		const hungWriteTime, slowWriteTime = 10 * time.Second, 1100 * time.Millisecond
		s.SetQueueLatency(2, environment.QueueLog, Latency{hungWriteTime, hungWriteTime})
		s.RunFor(3 * time.Second)
		for _, voter := range s.ListReplicas(3) {
			s.sendAction(voter, governance.Action{Change: &governance.Change{Kind: governance.KindSuspend, Member: 3}, Lifetime: time.Hour})
		}
		s.RunFor(3 * hungWriteTime)
		requireEqual(s, "the epoch", s.Committee.Epoch, 0)
		requireEqual(s, "whether the suspension is decided", s.getPendingChange() != nil, true)
		s.SetQueueLatency(2, environment.QueueLog, Latency{slowWriteTime, slowWriteTime})
		s.WaitForChange(2 * hungWriteTime)
		requireEqual(s, "the epoch", s.Committee.Epoch, 1)
		s.SetQueueLatency(2, environment.QueueLog, Latency{time.Millisecond, time.Millisecond})
	})
}

func TestSlowDiskCanCompleteAQuorumButAHungOneCannot(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		const hungWriteTime, slowWriteTime = 10 * time.Second, 1100 * time.Millisecond
		s.SetQueueLatency(2, environment.QueueLog, Latency{slowWriteTime, slowWriteTime})
		s.RunFor(5 * time.Second)
		s.WaitUntil("replica 2 can complete a quorum", slowWriteTime, func() bool { return s.GetNode(2).CanCompleteQuorum() })
		requireEqual(s, "whether replica 2 reports that it votes", s.GetStatus(2).Voting, false)
		s.SetQueueLatency(2, environment.QueueLog, Latency{hungWriteTime, hungWriteTime})
		s.RunFor(3 * time.Second)
		requireEqual(s, "whether replica 2 can complete a quorum", s.GetNode(2).CanCompleteQuorum(), false)
		s.SetQueueLatency(2, environment.QueueLog, Latency{time.Millisecond, time.Millisecond})
		s.RunFor(hungWriteTime)
	})
}
