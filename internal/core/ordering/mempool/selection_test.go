package mempool

import (
	"log/slog"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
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
			identity := protocol.Identity{Committee: fixture.NewCommittee(size), Self: 1}
			context := environment.NewContext(&manualClock{now: time.Second}, identity, environment.NewDefaultTuning(size), slog.Default())
			pool := NewPool(context, &protocol.Block{}, make(protocol.Lanes, size))
			pool.EnterView(1)
			pool.StartSelecting(make(protocol.Lanes, size))
			pool.insert(&Item{Batch: &protocol.Batch{BatchRef: protocol.BatchRef{LanePosition: location}}, verification: verified})
			lanes := []protocol.LanePosition{location}
			for _, peer := range c.acknowledgedBefore {
				pool.HandleAcknowledgment(peer, &protocol.Acknowledgment{Lanes: lanes})
			}
			for _, peer := range c.fetchers {
				pool.RecordFetch(peer, location)
			}
			for _, peer := range c.acknowledgedAfter {
				pool.HandleAcknowledgment(peer, &protocol.Acknowledgment{Lanes: lanes})
			}
			if c.isOverdue {
				pool.HandleOverdue(2, &protocol.Overdue{Lanes: lanes})
			}
			if actual := len(pool.SelectBatches(1<<20)) == 1; actual != c.isProposed {
				t.Errorf("proposed: %t, expected %t", actual, c.isProposed)
			}
		})
	}
}
