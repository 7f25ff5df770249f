package peers

import (
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

const highLoss = 3 * protocol.LossPercent

type manualClock struct {
	environment.Environment
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

// lossConditions describes what replica 0 of 7 observes. Each count selects peers from replica 1 on.
type lossConditions struct {
	lossyCount, claimingCount, reportingCount, silentCount protocol.MemberID
}

func newLossTable() (*Table, func(lossConditions, time.Duration)) {
	clock := &manualClock{now: time.Second}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(7))
	return table, func(conditions lossConditions, duration time.Duration) {
		for end := clock.now + duration; clock.now < end; clock.now += table.committee.TickInterval() {
			for peer := conditions.silentCount + 1; peer < 7; peer++ {
				status := &protocol.Status{Voting: true, Echo: clock.now - time.Millisecond}
				if peer <= conditions.claimingCount {
					status.QueueingDelay = maxLossDelay
				}
				if peer <= conditions.reportingCount {
					status.ReceiverLossRate = highLoss
				}
				table.RecordMessage(peer)
				var loss protocol.LossRate
				if peer <= conditions.lossyCount {
					loss = highLoss
				}
				table.RecordStatus(peer, status, loss)
			}
			table.Tick(0, 0)
		}
	}
}

func TestOnlyPersistentLossOnTheOwnLinkDegradesAReplica(t *testing.T) {
	for name, test := range map[string]struct {
		lossConditions
		isDegraded bool
	}{
		"loss towards every peer":   {lossConditions{lossyCount: 6}, true},
		"another peer has loss too": {lossConditions{lossyCount: 6, claimingCount: 1}, true},
		"loss towards f peers":      {lossConditions{lossyCount: 2}, false},
		"loss on every link":        {lossConditions{lossyCount: 6, claimingCount: 6}, false},
		"loss from every peer":      {lossConditions{reportingCount: 6}, true},
		"loss reported by f peers":  {lossConditions{reportingCount: 2}, false},
		"needed for every quorum":   {lossConditions{lossyCount: 6, silentCount: 2}, false},
	} {
		table, runFor := newLossTable()
		runFor(test.lossConditions, time.Second)
		if isDegraded := table.GetDegradedDuration() > 0; isDegraded != test.isDegraded {
			t.Errorf("%s: degraded is %t, expected %t", name, isDegraded, test.isDegraded)
		}
	}
}

func TestOnlyADiskThatIsSlowerThanAQuorumDegradesAReplica(t *testing.T) {
	const ownWriteDelay, maxClaim = time.Minute, time.Duration(math.MaxInt64)
	for name, test := range map[string]struct {
		// peerWriteDelays are the claims of replicas 1 to 6.
		peerWriteDelays [6]time.Duration
		isDegraded      bool
	}{
		"only the own disk hangs":    {[6]time.Duration{}, true},
		"one other disk hangs":       {[6]time.Duration{ownWriteDelay}, true},
		"the other disks are slow":   {[6]time.Duration(slices.Repeat([]time.Duration{2 * MaxWriteDelay}, 6)), true},
		"every disk hangs (M3701)":   {[6]time.Duration(slices.Repeat([]time.Duration{ownWriteDelay}, 6)), false},
		"claims that would overflow": {[6]time.Duration{maxClaim, maxClaim / 2}, false},
	} {
		clock := &manualClock{now: time.Second}
		table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(7))
		for ; clock.now < 2*time.Second; clock.now += table.committee.TickInterval() {
			for index, writeDelay := range test.peerWriteDelays {
				peer := protocol.MemberID(index + 1)
				table.RecordMessage(peer)
				table.RecordStatus(peer, &protocol.Status{Voting: writeDelay < StallThreshold, WriteDelay: writeDelay, Echo: clock.now - time.Millisecond}, 0)
			}
			table.Tick(ownWriteDelay, 0)
		}
		if isDegraded := table.GetDegradedDuration() > 0; isDegraded != test.isDegraded {
			t.Errorf("%s: degraded is %t, expected %t", name, isDegraded, test.isDegraded)
		}
	}
}

func TestLossIsRememberedForABoundedTime(t *testing.T) {
	table, runFor := newLossTable()
	runFor(lossConditions{lossyCount: 6}, time.Second)
	memory := 2 * memoryTimeouts * table.committee.BaseTimeout
	if runFor(lossConditions{}, memory/2); table.GetDegradedDuration() == 0 {
		t.Errorf("the replica is healthy %v after the loss, expected it to be degraded", memory/2)
	}
	if runFor(lossConditions{}, memory); table.GetDegradedDuration() > 0 {
		t.Errorf("the replica is degraded %v after the loss", memory*3/2)
	}
}

func TestPeerThatClaimsLossIsNoRelay(t *testing.T) {
	table, runFor := newLossTable()
	runFor(lossConditions{lossyCount: 1, claimingCount: 1}, time.Second)
	if table.IsNearAndHealthy(1) || !table.IsNearAndHealthy(2) {
		t.Errorf("replicas 1 and 2 are healthy: %t and %t, expected false and true", table.IsNearAndHealthy(1), table.IsNearAndHealthy(2))
	}
}
