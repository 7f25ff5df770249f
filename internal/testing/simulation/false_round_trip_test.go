package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// inflateRoundTrips makes the statuses of Byzantine replicas to receivers echo a time that is getClaimedRoundTrip() old.
func inflateRoundTrips(s *Simulation, byzantineReplicas, receivers replicas, getClaimedRoundTrip func() time.Duration) *Filter {
	return s.addFilter(MatchKinds(protocol.KindStatus).SentBy(byzantineReplicas...).SentTo(receivers...), func(envelope Envelope, _ func()) bool {
		status := *envelope.Message.(*protocol.Status)
		status.Echo -= getClaimedRoundTrip()
		s.Inject(envelope.From, envelope.To, &status)
		return true
	})
}

// The rejoiner restarts while it reaches 10 correct replicas and the 10 Byzantine replicas. The 20th fastest round trip
// is then a Byzantine replica's claim.
func TestFalseEchoBeforeHealDoesNotDelayRejoin(t *testing.T) {
	for name, divisor := range map[string]time.Duration{"control": 1 << 40, "false_echo": 2} {
		t.Run(name, func(t *testing.T) {
			const rejoiner = 0
			byzantineReplicas, minority, majority := listRange(21, 10), listRange(11, 10), listRange(1, 10)
			config := Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplicas...), CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30}
			runSchedule(t, config, func(s *Simulation) {
				s.Kill(rejoiner)
				cutBothWays(s, replicas{rejoiner}, majority)
				s.Start(rejoiner)
				startedAt := s.Now()
				inflateRoundTrips(s, byzantineReplicas, replicas{rejoiner}, func() time.Duration { return (s.Now() - startedAt) / divisor })
				s.RunFor(60 * time.Second)
				t.Logf("before the heal: round trip %.0f ms, timeout %.0f ms", s.GetStatus(rejoiner).RoundTripMs, s.GetStatus(rejoiner).TimeoutMs)
				// For the last 3 s only the Byzantine replicas are reachable. They send one commit certificate and no header.
				cutBothWays(s, replicas{rejoiner}, minority)
				s.Drop(blockResponses.SentBy(byzantineReplicas...).SentTo(rejoiner))
				s.SaveRequest(1, time.Second)
				s.RunFor(20 * time.Millisecond)
				certificates := s.Record(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate))
				s.SaveRequest(1, time.Second)
				s.Inject(byzantineReplicas[0], rejoiner, certificates.Matched[0].Message)
				s.RunFor(3 * time.Second)
				s.Heal()
				requireTimelyRejoin(t, s, rejoiner)
			})
		})
	}
}
