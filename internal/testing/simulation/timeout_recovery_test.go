package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// The 10 liars stay connected and vote, but join every SUSPECT and let no view commit while one correct
// replica is down. After it returns, 21 correct replicas are connected.
func TestTimeoutRecoversAfterTheQuorumReturns(t *testing.T) {
	const absent = 0
	byzantineReplicas := listRange(5, 10)
	runSchedule(t, Config{Size: 31, Byzantine: listByzantine([]string{"mute-leader"}, byzantineReplicas...)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindVote).SentBy(byzantineReplicas...))
		s.Kill(absent)
		submission := s.Submit(0, 2)
		start := s.Now()
		for s.GetStatus(2).TimeoutMs < 4000 && s.Now()-start < 6*time.Minute || s.GetLeader() != byzantineReplicas[0] {
			s.RunFor(100 * time.Millisecond)
		}
		t.Logf("outage of %v; timeout %.0f ms", s.Now()-start, s.GetStatus(2).TimeoutMs)
		s.Start(absent)
		healedAt := s.Now()
		s.WaitUntil("the request is saved", time.Hour, submission.IsSaved)
		if stall := s.Now() - healedAt; stall > ConvergenceTimeout {
			t.Errorf("21 connected correct replicas committed nothing for %v, expected about 6s", stall)
		}
	})
}
