package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A replica that lacks few blocks may vote, so it also needs every block below the leader's proposal.
func TestRejoinersDoNotFetchCommittedBlocksFromTheLeaderAlone(t *testing.T) {
	const blockCount, origin = 20, 0
	rejoiners := []protocol.MemberID{5, 6}
	delay := Latency{10 * time.Millisecond, 10 * time.Millisecond}
	runSchedule(t, Config{Size: 7, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, Network: Conditions{Delay: delay}}, func(s *Simulation) {
		s.Isolate(rejoiners...)
		for range blockCount {
			s.clients[0].origin = origin
			s.WaitUntil("the request is saved", time.Second, s.clients[0].submit(250, 1000).IsSaved)
		}
		s.Heal()
		s.Submit(1, origin)
		s.WaitForConvergence(2 * baseTimeout)
		var receivedSize int
		for _, rejoiner := range rejoiners {
			receivedSize += s.GetReceivedBytes(rejoiner, protocol.KindBatchResponse)
		}
		if sentSize := s.GetSentBytes(s.GetLeader(), protocol.KindBatchResponse); receivedSize < blockCount*250_000 || sentSize > receivedSize/5 {
			s.Failf("the leader sent %d of %d replayed bytes, expected at most a fifth of a whole replay", sentSize, receivedSize)
		}
	})
}
