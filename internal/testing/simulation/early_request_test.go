package simulation

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

// congestOrigins delays one batch of every origin beyond the target latency.
func congestOrigins(s *Simulation) {
	filter := s.Hold(MatchKinds(protocol.KindBatch, protocol.KindRelayRequest, protocol.KindLaneResponse, protocol.KindBatchResponse))
	for _, origin := range s.ListReplicas() {
		s.Submit(protocol.KeyID(origin), origin)
	}
	s.RunFor(baseTimeout * 9 / 10)
	filter.Remove()
	s.WaitUntil("the delayed requests are saved", ConvergenceTimeout, func() bool { return s.CountUnsavedRequests() == 0 })
}

func TestCongestedOriginsAdmitARequestThatWasOrderedEarly(t *testing.T) {
	const otherOrigin = 6
	config := newSkewedConfig(7, false)
	config.RetryTimeout = NoRetryTimeout
	runSchedule(t, config, func(s *Simulation) {
		s.SaveRequest(0, ConvergenceTimeout)
		congestOrigins(s)
		s.RunFor(baseTimeout)
		// Each large request is a run of its own.
		s.SubmitToPreferredOrigin(0, largeRequestKilobytes, 1000)
		early := s.SubmitToPreferredOrigin(0, largeRequestKilobytes, 1000)
		s.WaitUntil("the second request is signed", baseTimeout, func() bool { return early.Request.Number > 0 })
		request := *early.Request
		submitCopy := func() {
			_, err := s.processes[otherOrigin].instance.node.SubmitRequests([]*protocol.Request{new(request)})
			requireEqual(s, "the error of the copy's submission", err, nil)
		}
		submitCopy()
		s.WaitUntil("the request that was ordered early is saved", 2*baseTimeout, early.IsSaved)

		executed := s.SubmitToPreferredOrigin(0, largeRequestKilobytes, 1000)
		s.WaitUntil("the next request is saved", 2*baseTimeout, executed.IsSaved)
		s.RunFor(baseTimeout)
		request = *executed.Request
		initialCount := countMarks(s, "duplicate_request_dropped")
		submitCopy()
		requireEqual(s, "the dropped copies of an executed request", countMarks(s, "duplicate_request_dropped")-initialCount, 1)
	})
}
