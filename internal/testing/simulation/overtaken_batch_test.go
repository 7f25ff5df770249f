package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// On a lossy link, f+1 connections have an incomplete frame in most ticks, which restarts the wait for a missing batch.
func TestVoterOnALossyLinkFetchesABatchThatLaterOnesHaveOvertaken(t *testing.T) {
	const voter, origin, maxDelay = 3, 0, time.Second
	config := Config{Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, ReplicasWithoutClients: replicas{voter}}
	runSchedule(t, config, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: 50 * time.Millisecond}, voter)
		repeatEvery(s, 10*time.Millisecond, func() {
			s.clients[0].origin = origin
			s.clients[0].submit(1, 8<<10)
			for _, peer := range listRange(0, voter) {
				// The connections take turns to stall, each for less than two round trips.
				r := s.processes[voter].instance.findReception(peer, protocol.ClassBulk)
				if r.size++; int(s.Now()/(10*time.Millisecond))%18 == 6*int(peer) {
					r.drainedSize = r.size
				}
			}
		})
		s.RunFor(time.Second)
		requireEqual(s, "the size of the requests without a lost batch", s.GetSentBytes(voter, protocol.KindBatchRequest), 0)

		dropped := s.Drop(MatchKinds(protocol.KindBatch).SentTo(voter))
		s.WaitUntil("a batch is lost", time.Second, func() bool { return len(dropped.Matched) > 0 })
		dropped.Remove()
		s.RunFor(50 * time.Millisecond)
		sequence := s.GetStatus(origin).LastExecuted
		s.WaitUntil("the voter executes that batch", maxDelay, func() bool { return s.GetStatus(voter).LastExecuted >= sequence })
	})
}
