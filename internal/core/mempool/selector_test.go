package mempool

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestAcknowledgmentsDecideWhetherABatchIsProposedAndAPendingCommit(t *testing.T) {
	const size, origin = 7, 6
	type voters = []protocol.MemberID
	location := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1, Number: 1}}
	for name, c := range map[string]struct {
		reporters, holders, holdersOfAnother, behind voters
		age                                          time.Duration
		isLate, isConflicting                        bool
		isProposed, isPendingCommit                  bool
	}{
		"f reports":                  {reporters: voters{2, 3}, isProposed: true},
		"f+1 reports":                {reporters: voters{2, 3, 4}},
		"old":                        {age: 200 * time.Millisecond, holders: voters{2, 3, 4}},
		"another batch is late":      {isLate: true},
		"a quorum holds it":          {reporters: voters{2, 3, 4}, holders: voters{2, 3, 4, 5}, isLate: true, isProposed: true, isPendingCommit: true},
		"one holds another batch":    {reporters: voters{2, 3, 4}, holders: voters{2, 3, 4}, holdersOfAnother: voters{5}},
		"one is behind":              {reporters: voters{2, 3, 4}, holders: voters{2, 3, 4}, behind: voters{5}, isProposed: true, isPendingCommit: true},
		"the origin signed a second": {holders: voters{2, 3, 4, 5}, isConflicting: true, isProposed: true},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{now: time.Second}
			held := NewAvailability(newTestLanes(clock, size))
			selector := NewSelector(held)
			selector.StartSelecting(make(protocol.Lanes, size))
			selector.SetLate(c.isLate)
			held.insert(&Item{Batch: &protocol.Batch{BatchRef: protocol.BatchRef{LanePosition: location}}, verification: verified, isConflicting: c.isConflicting})
			clock.now += c.age
			for _, peer := range c.reporters {
				selector.HandleLateBatch(peer, location)
			}
			for prefix, holders := range []voters{c.holders, c.holdersOfAnother} {
				for _, peer := range holders {
					held.HandleInventory(peer, &protocol.Inventory{Runs: []protocol.HeldRun{{First: location, DigestPrefixes: []uint32{uint32(prefix + 1)}}}})
				}
			}
			for _, peer := range c.behind {
				held.HandleInventory(peer, &protocol.Inventory{State: protocol.ReceiverBehind})
			}
			require.Equal(t, held.UpdatePendingCommits() > 0, c.isPendingCommit)
			require.Equal(t, len(selector.SelectBatches(1<<20)) == 1, c.isProposed)
		})
	}
}

func TestBackloggedLanesShareOneBlockOfPendingCommits(t *testing.T) {
	const batchWeight = 64 << 10
	for laneCount, expectedCount := range map[protocol.MemberID]int{1: 32, 4: 16, 16: 4} {
		held := NewAvailability(newTestLanes(&manualClock{now: time.Second}, 31))
		for origin := range laneCount {
			for number := range uint64(32) {
				location := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1, Number: number + 1}}
				held.insert(&Item{Batch: &protocol.Batch{BatchRef: protocol.BatchRef{LanePosition: location, Weight: batchWeight}}, verification: verified, isAvailable: true})
			}
		}
		held.UpdatePendingCommits()
		require.Equal(t, len(slices.DeleteFunc(held.lanes[0].items, func(item *Item) bool { return item.pendingSince == 0 })), expectedCount)
	}
}

func TestAbsentVotersCountAsReportsOfALateBatchBesideAVoterThatKeepsReporting(t *testing.T) {
	for name, c := range map[string]struct {
		absentCount, reportCount int
		gap                      time.Duration
		isAwaited                bool
	}{
		"nobody is absent":       {absentCount: 0, reportCount: 6, gap: 100 * time.Millisecond},
		"f-1 are absent":         {absentCount: 1, reportCount: 6, gap: 100 * time.Millisecond},
		"f are absent":           {absentCount: 2, reportCount: 6, gap: 100 * time.Millisecond, isAwaited: true},
		"a burst after a stall":  {absentCount: 2, reportCount: 20, gap: time.Millisecond},
		"less than a timeout":    {absentCount: 2, reportCount: 5, gap: 100 * time.Millisecond},
		"reports between pauses": {absentCount: 2, reportCount: 20, gap: 250 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			clock := &manualClock{now: time.Second}
			lanes := newTestLanes(clock, 7)
			selector := NewSelector(NewAvailability(lanes))
			for range c.reportCount {
				clock.now += c.gap
				for voter := range protocol.MemberID(7 - c.absentCount) {
					lanes.peers.RecordMessage(voter)
				}
				lanes.peers.Tick(0, 0)
				selector.HandleLateBatch(2, protocol.LanePosition{})
			}
			require.Equal(t, slices.Equal(selector.ListAwaitedLanes(), []protocol.MemberID{0}), c.isAwaited)
		})
	}
}

func TestLeaderAwaitsEveryLaneForAMultipleOfItsCongestion(t *testing.T) {
	for congestionTime, expected := range map[time.Duration]time.Duration{100 * time.Millisecond: 700 * time.Millisecond, time.Minute: 10 * time.Second} {
		clock := &manualClock{now: time.Second}
		lanes := newTestLanes(clock, 7)
		selector, tick := NewSelector(NewAvailability(lanes)), lanes.timing.TickInterval()
		for range congestionTime / tick {
			lanes.updateCongestion(true)
			clock.now += tick
		}
		clock.now += expected - 2*tick
		require.Equal(t, len(selector.ListAwaitedLanes()), 7)
		clock.now += 2 * tick
		require.Equal(t, len(selector.ListAwaitedLanes()), 0)
	}
}

func TestLargeBatchesGainNoLargerShareOfABusyCluster(t *testing.T) {
	const size, floodCount = 31, 10
	for recentWeight, expectedPercent := range map[int]int{0: 79, 64 << 20: 32} {
		held := NewAvailability(newTestLanes(&manualClock{now: time.Second}, size))
		held.timing.RecordCommit(recentWeight)
		for origin := range protocol.MemberID(size) {
			weight := uint32(turnWeight)
			if origin < floodCount {
				weight = protocol.MaxBatchWeight
			}
			for number := range uint64(16) {
				location := protocol.LanePosition{Origin: origin, Position: protocol.Position{Incarnation: 1, Number: number + 1}}
				held.lanes[origin].insert(&Item{Batch: &protocol.Batch{BatchRef: protocol.BatchRef{LanePosition: location, Weight: weight}}, verification: verified, isAvailable: true})
			}
		}
		selector := NewSelector(held)
		selector.StartSelecting(make(protocol.Lanes, size))
		var floodWeight, totalWeight int
		for selector.proposed[size-1].Number < 16 {
			ref := selector.SelectBatches(1)[0]
			totalWeight += int(ref.Weight)
			if ref.Origin < floodCount {
				floodWeight += int(ref.Weight)
			}
		}
		require.Equal(t, 100*floodWeight/totalWeight, expectedPercent)
	}
}
