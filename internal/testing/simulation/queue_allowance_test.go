package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func newInventory(batch *protocol.Batch) *protocol.Inventory {
	return &protocol.Inventory{Runs: []protocol.HeldRun{{First: batch.LanePosition, DigestPrefixes: []uint32{batch.GetDigestPrefix()}}}}
}

// keepLinksBusy makes origin send every replica 4 Mbit/s of a batch that follows a gap, and so is never ordered.
func keepLinksBusy(s *Simulation, origin protocol.MemberID) {
	repeatEvery(s, baseTimeout/5, func() {
		injectToAll(s, origin, s.GetIdentity(origin).NewBatch(protocol.Position{Incarnation: 1, Number: 2}, []*protocol.Request{newUnregisteredRequest(s, 0, 1, 50)}))
	})
}

// No link is faulty. The Byzantine origin hides each batch from the leader, so at some of the offsets an epoch begins
// while a lane request or its response is in flight.
func TestLaneRequestOfAnEarlierEpochDelaysNoFetch(t *testing.T) {
	const leader, origin, oneWayDelay, fetchBound = 1, 3, 10 * time.Millisecond, 440 * time.Millisecond
	config := Config{Size: 4, Byzantine: listScriptedByzantine(origin), Network: Conditions{Delay: Latency{oneWayDelay, oneWayDelay}}}
	for offset := time.Duration(0); offset < baseTimeout/2; offset += oneWayDelay {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			runSchedule(t, config, func(s *Simulation) {
				s.Drop(MatchKinds(protocol.KindLaneResponse, protocol.KindInventory).SentBy(origin))
				keepLinksBusy(s, origin)
				hideBatch := func(incarnation uint64) protocol.BatchRef {
					batch := newEmptyBatch(s, origin, incarnation, 1)
					for _, follower := range s.ListReplicas(leader, origin) {
						s.Inject(origin, follower, batch)
					}
					injectToAll(s, origin, newInventory(batch))
					return batch.BatchRef
				}
				s.RunFor(4 * baseTimeout)
				s.After(offset, func() { hideBatch(2) })
				s.RunFor(baseTimeout / 5)
				s.RequestChange(s.NewSuccessor())
				s.WaitForChange(2 * baseTimeout)
				s.RunFor(4 * oneWayDelay)
				hidden := hideBatch(3)
				s.WaitUntil("the hidden batch is ordered", fetchBound, func() bool { return slices.Contains(getLastBlock(s).Batches, hidden) })
				requireEqual(s, "the view", s.GetView(), 1)
			})
		})
	}
}

// All batches are held for 2.2 s, and the links have been healthy for a second when the request is submitted.
func TestPaymentBoundHoldsJustAfterBatchesWereDelayed(t *testing.T) {
	censors := listRange(1, 10)
	runSchedule(t, Config{Size: 31, ClientCount: 31, Byzantine: listScriptedByzantine(censors...), RetryTimeout: time.Hour}, func(s *Simulation) {
		s.RunFor(6 * baseTimeout)
		s.FreezeViewTimers(true)
		held := s.Hold(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse, protocol.KindBatchResponse))
		for _, origin := range s.ListCorrectReplicas() {
			s.Submit(protocol.KeyID(origin), origin)
		}
		s.RunFor(2200 * time.Millisecond)
		held.Remove()
		s.WaitForSavedRequests(ConvergenceTimeout)
		s.FreezeViewTimers(false)
		s.RunFor(time.Second)
		s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(censors...))
		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(censors...))
		keepLinksBusy(s, censors[0])
		request := s.SaveRequest(0, 10*time.Second)
		checkPaymentBound(t, request)
	})
}
