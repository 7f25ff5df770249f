package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxProposalDelay exceeds one delay of the default network.
const maxProposalDelay = 10 * time.Millisecond

// A payment's deadline is only as exact as the time of its block.
func TestCorrectLeaderKeepsBlockTimeWithinAStatusInterval(t *testing.T) {
	for _, pause := range []time.Duration{0, 37 * time.Millisecond, 370 * time.Millisecond} {
		t.Run(fmt.Sprint("pause_", pause), func(t *testing.T) {
			runScript(t, Config{Size: 7, NeedsPreciseTime: true}, func(s *Simulation) {
				s.SaveRequest(0, ConvergenceTimeout)
				var maxAge time.Duration
				s.addFilter(MatchKinds(protocol.KindProposal), func(envelope Envelope, _ func()) bool {
					if block := envelope.Message.(*protocol.Proposal).Block; len(block.Batches) > 0 {
						maxAge = max(maxAge, time.Duration(s.GetTrueTime()-block.Time))
					}
					return false
				})
				for range 40 {
					s.RunFor(pause)
					s.SaveRequest(0, ConvergenceTimeout)
				}
				if limit := s.Committee.StatusInterval + maxProposalDelay; maxAge == 0 || maxAge > limit {
					s.Failf("the oldest time of a proposal was %v old, expected at most %v", maxAge, limit)
				}
			})
		})
	}
}
