package simulation

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

// The burst waits for its session to open, and exceeds a batch and the lane. A split run would be an invalid
// batch, which the checkers report.
func TestBurstOfRequestsSharesSignaturesAndIsNeverSplitInsideARun(t *testing.T) {
	runScript(t, Config{Size: 4, LaneWeight: protocol.MaxBatchWeight}, func(s *Simulation) {
		const requestCount = 1000
		for index := range requestCount {
			s.SubmitInstructions(1, 0, 1+index%7)
		}
		s.WaitUntil("the session is open", baseTimeout, func() bool { return s.clients[1].pending[0].Request != nil })
		batch := waitForMessage[*protocol.Batch](s, baseTimeout, s.Record(MatchKinds(protocol.KindBatch).SentBy(0)))
		if runs := slices.Collect(protocol.ListRuns(batch.ListRequests())); 10*len(runs) > len(batch.Requests) {
			s.Failf("%d requests have %d signatures, expected at most one for ten", len(batch.Requests), len(runs))
		}
		s.WaitForSavedRequests(ConvergenceTimeout)
		requireEqual(s, "whether the origin refused part of the burst", countMarks(s, "request_refused") > 0, true)
	})
}
