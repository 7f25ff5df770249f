package mempool

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestFetchesDecideWhenALaneIsProposed(t *testing.T) {
	const size, origin = 7, 6
	location := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1, Number: 1}}
	for name, c := range map[string]struct {
		acknowledgedBefore, fetchers, acknowledgedAfter []protocol.MemberID
		isOverdue, isProposed                           bool
	}{
		"f fetchers":                  {fetchers: []protocol.MemberID{2, 3}, isProposed: true},
		"f+1 fetchers":                {fetchers: []protocol.MemberID{2, 3, 4}},
		"acknowledged after fetching": {fetchers: []protocol.MemberID{2, 3, 4}, acknowledgedAfter: []protocol.MemberID{2, 3, 4, 5}, isProposed: true},
		"f false conflicts":           {acknowledgedBefore: []protocol.MemberID{2, 3}, fetchers: []protocol.MemberID{2, 3, 4}, acknowledgedAfter: []protocol.MemberID{4, 5}, isProposed: true},
		"f+1 conflicts":               {acknowledgedBefore: []protocol.MemberID{2, 3, 4, 5}, fetchers: []protocol.MemberID{2, 3, 4}},
		"f+1 conflicts, overdue":      {acknowledgedBefore: []protocol.MemberID{2, 3, 4, 5}, fetchers: []protocol.MemberID{2, 3, 4}, isOverdue: true, isProposed: true},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{now: time.Second}
			held := newTestLanes(clock, size)
			selector := NewSelector(held.runtime, held.peers, nil, held.tuning, held)
			selector.StartSelecting(make(protocol.Lanes, size))
			held.insert(&Item{Batch: &protocol.Batch{BatchRef: protocol.BatchRef{LanePosition: location}}, verification: verified})
			lanes := []protocol.LanePosition{location}
			for _, peer := range c.acknowledgedBefore {
				selector.HandleAcknowledgment(peer, &protocol.Acknowledgment{Lanes: lanes})
			}
			for _, peer := range c.fetchers {
				selector.RecordFetch(peer, location)
			}
			for _, peer := range c.acknowledgedAfter {
				selector.HandleAcknowledgment(peer, &protocol.Acknowledgment{Lanes: lanes})
			}
			if c.isOverdue {
				selector.HandleOverdue(2, &protocol.Overdue{Lanes: lanes})
				if selector.HasReadyBatch() || len(clock.broadcasts) != 1 {
					t.Errorf("sent %d relays, expected one before the batch is ready", len(clock.broadcasts))
				}
				clock.now += held.timing.TickInterval()
			}
			if actual := len(selector.SelectBatches(1<<20)) == 1; actual != c.isProposed {
				t.Errorf("proposed: %t, expected %t", actual, c.isProposed)
			}
		})
	}
}
