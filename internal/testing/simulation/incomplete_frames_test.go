package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// measureWaitBehindLossyCensors returns the wait of a request behind two censors, on unlimited links with some packet
// loss. If sendsIncompleteFrames is set, each censor sends every correct replica 100 bytes a second of a frame that never ends.
func measureWaitBehindLossyCensors(t *testing.T, sendsIncompleteFrames bool) (wait time.Duration) {
	const origin = 0
	censors := listRange(1, 2)
	config := Config{Size: 7, ClientCount: 7, Byzantine: listScriptedByzantine(censors...), RetryTimeout: time.Hour}
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		s.SetRoute(Route{ExtraDelay: 10 * time.Millisecond, PacketLossRate: 0.005}, s.ListReplicas()...)
		var number uint64
		repeatEvery(s, 20*time.Millisecond, func() {
			for _, member := range listRange(3, 4) {
				number++
				_, _ = s.submitOnce(member, []*protocol.Request{newUnregisteredRequest(s, protocol.KeyID(member), number, 12)})
			}
		})
		if sendsIncompleteFrames {
			repeatEvery(s, 10*time.Millisecond, func() {
				for _, censor := range censors {
					for _, receiver := range s.ListCorrectReplicas() {
						s.processes[receiver].instance.findReception(censor, protocol.ClassBulk).size++
					}
				}
			})
		}
		s.RunFor(3 * time.Second)

		s.Drop(MatchKinds(protocol.KindLaneResponse).SentTo(censors...))
		s.Drop(Match{To: censors, Predicate: func(envelope Envelope) bool {
			batch, isBatch := envelope.Message.(*protocol.Batch)
			return isBatch && batch.Origin == origin
		}})
		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(censors...))
		request := s.SaveRequest(origin, time.Minute)
		requireEqual(s, "the view", s.GetView(), 3)
		wait = request.SavedAt - request.SubmittedAt
	})
	require.NoError(t, err)
	return wait
}

// A retransmission leaves a correct voter's frame incomplete for a round trip. That must not add up with the censors'
// frames to a full link, which postpones the deadline.
func TestCensorsDoNotPostponeTheirDeadlinesWithIncompleteFrames(t *testing.T) {
	t.Parallel()
	bound := measureWaitBehindLossyCensors(t, false) * 3 / 2
	wait := measureWaitBehindLossyCensors(t, true)
	if wait > bound {
		t.Errorf("the request waited for %v, expected at most %v", wait, bound)
	}
}
