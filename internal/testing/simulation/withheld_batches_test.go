package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The Byzantine voters send the leader neither their own batches nor relayed ones. Links are unlimited, with round
// trips of 40 ms, and the correct origins admit 2.4 MB/s.
func measureViewBesideWithheldBatches(t *testing.T, seed uint64) (view protocol.View) {
	const leader, origin, accomplice = 1, 5, 6
	_, err := Run(Config{Seed: seed, Size: 7, ClientCount: 7, Byzantine: listScriptedByzantine(origin, accomplice)}, func(s *Simulation) {
		s.EnterFirstView()
		s.SetRoute(Route{ExtraDelay: 10 * time.Millisecond}, s.ListReplicas()...)
		var number uint64
		submitRequest := func(member protocol.MemberID, kilobytes int) {
			number++
			// A refusal only lowers the load.
			_, _ = s.submitOnce(member, []*protocol.Request{newUnregisteredRequest(s, protocol.KeyID(member), number, kilobytes)})
		}
		repeatEvery(s, 20*time.Millisecond, func() {
			for _, member := range s.ListReplicas(leader, origin, accomplice) {
				submitRequest(member, 12)
			}
		})
		s.RunFor(3 * time.Second)
		requireEqual(s, "the view before any batch is withheld", s.GetView(), 1)

		s.Drop(MatchKinds(protocol.KindLaneResponse).SentBy(origin, accomplice))
		s.Drop(MatchKinds(protocol.KindBatch).SentBy(origin, accomplice).SentTo(leader))
		repeatEvery(s, baseTimeout, func() { submitRequest(origin, 1) })
		s.RunFor(8 * time.Second)
		view = s.GetView()
	})
	require.NoError(t, err)
	return view
}

// About every second seed shows the bug.
func TestCorrectLeaderKeepsItsViewUnderLoadBesideVotersThatWithholdBatches(t *testing.T) {
	const seedCount = 16
	t.Parallel()
	view := protocol.View(1)
	for seed := uint64(0); view == 1 && seed < seedCount; seed++ {
		view = measureViewBesideWithheldBatches(t, seed)
	}
	knownbug.ExpectFailure(t, "R1204", func(t testing.TB) { require.Equal(t, view, 1) })
}
