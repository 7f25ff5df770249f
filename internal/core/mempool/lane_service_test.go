package mempool

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const requester = 6

// laneServer holds batches 1 to 5 of relayedOrigin, and records its responses.
type laneServer struct {
	*manualClock
	availability  *Availability
	servedNumbers []uint64
}

func newLaneServer() *laneServer {
	server := &laneServer{manualClock: &manualClock{now: time.Second}}
	lanes, _ := newCountingLanes(server.manualClock)
	lanes.runtime.Environment = server
	for number := range uint64(5) {
		lanes.HandleBatch(relayedOrigin, newEmptyBatch(1, number+1))
	}
	server.availability, server.now = NewAvailability(lanes), 2*time.Second
	return server
}

func (s *laneServer) Send(_ protocol.MemberID, message protocol.Message) {
	for _, batch := range message.(*protocol.LaneResponse).Batches {
		s.servedNumbers = append(s.servedNumbers, batch.Position.Number)
	}
}

// acknowledgeBatches passes an inventory of requester with the ascending numbers.
func (s *laneServer) acknowledgeBatches(numbers ...uint64) {
	run := protocol.HeldRun{First: newEmptyBatch(1, 1).LanePosition, DigestPrefixes: make([]uint32, slices.Max(numbers))}
	for _, number := range numbers {
		run.DigestPrefixes[number-1] = newEmptyBatch(1, number).GetDigestPrefix()
	}
	s.availability.HandleInventory(requester, &protocol.Inventory{Runs: []protocol.HeldRun{run}})
}

func (s *laneServer) requireResponse(t *testing.T, afterNumber uint64, expected ...uint64) {
	t.Helper()
	s.servedNumbers = nil
	s.availability.HandleLaneRequest(requester, &protocol.LaneRequest{After: newEmptyBatch(1, afterNumber).LanePosition})
	if !slices.Equal(s.servedNumbers, expected) {
		t.Errorf("the response after batch %d has batches %v, expected %v", afterNumber, s.servedNumbers, expected)
	}
}

func TestEvictedBatchIsServedAtOnce(t *testing.T) {
	server := newLaneServer()
	server.acknowledgeBatches(2, 3)
	server.requireResponse(t, 0, 1, 4, 5)
	server.acknowledgeBatches(1, 2, 3)
	server.requireResponse(t, 3) // The first response may still be on its way.
	server.acknowledgeBatches(1, 3, 4, 5)
	server.requireResponse(t, 1, 2)
}

func TestPeerThatHasLostItsLaneIsServedAllOfIt(t *testing.T) {
	server := newLaneServer()
	server.acknowledgeBatches(1, 2, 3, 4, 5)
	server.requireResponse(t, 0, 1, 2, 3, 4, 5)
}
