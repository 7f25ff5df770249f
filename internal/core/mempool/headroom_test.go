package mempool

import (
	"cmp"
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func selectShare(isPeerBehind bool, share float64) float64 {
	if isPeerBehind {
		return share
	}
	return 1
}

// measureAdmission offers bytesPerSecond to one origin that commits at once what it admits, and returns
// the fraction admitted in each second. The load share is share in each second for which isPeerBehind holds.
func measureAdmission(bytesPerSecond, secondCount int, share float64, isPeerBehind func(second int) bool) []float64 {
	const ticksPerSecond, requestsPerTick = 50, 10
	clock := &manualClock{now: time.Second}
	h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(4), 0)
	request := &protocol.Request{Payload: make([]byte, bytesPerSecond/ticksPerSecond/requestsPerTick)}
	fractions := make([]float64, secondCount)
	for tick := range secondCount * ticksPerSecond {
		clock.now += time.Second / ticksPerSecond
		h.updateLimit(selectShare(isPeerBehind(tick/ticksPerSecond), share))
		for index := range requestsPerTick {
			if member := index % 2; !h.isExhausted(member) {
				h.recordAdmission(member, request)
				h.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())})
				fractions[tick/ticksPerSecond] += 1.0 / ticksPerSecond / requestsPerTick
			}
		}
	}
	return fractions
}

func TestHeavyLoadFallsToTheShareOnlyWhileAPeerStaysBehind(t *testing.T) {
	fractions := measureAdmission(40<<20, 10, 0.8, func(second int) bool { return second >= 2 && second < 8 })
	for second, expected := range map[int]float64{1: 1, 3: 0.8, 5: 0.8, 7: 0.8, 8: 1} {
		if actual := fractions[second]; math.Abs(actual-expected) > 0.02 {
			t.Errorf("second %d admitted %.2f of the load, expected %.2f", second, actual, expected)
		}
	}
}

func TestByzantinePeerCannotLimitLightLoadOrCompoundTheLimit(t *testing.T) {
	for bytesPerSecond, minimum := range map[int]float64{8 << 20: 0.99, 80 << 20: 0.61} {
		for second, actual := range measureAdmission(bytesPerSecond, 60, peers.MinSustainedShare, func(int) bool { return true }) {
			if actual < minimum {
				t.Fatalf("second %d admitted %.2f of %d bytes, expected at least %.2f", second, actual, bytesPerSecond, minimum)
			}
		}
	}
}

func TestFlappingPeerCannotCompoundTheLimit(t *testing.T) {
	for second, actual := range measureAdmission(80<<20, 60, peers.MinSustainedShare, func(second int) bool { return second%5 != 0 }) {
		if actual < 0.61 {
			t.Fatalf("second %d admitted %.2f of the load, expected at least 0.61", second, actual)
		}
	}
}

func TestLightMemberDoesNotWaitForTheLimit(t *testing.T) {
	const heavyMember, lightMember = 0, 1
	h := newHeadroom(environment.Runtime{Environment: &manualClock{now: time.Second}}, fixture.NewCommittee(4), 0)
	h.bytesPerSecond = 1000
	h.recordAdmission(heavyMember, &protocol.Request{Payload: make([]byte, 1000)})
	require.Equal(t, h.isExhausted(heavyMember), true)
	require.Equal(t, h.isExhausted(lightMember), false)
}

func TestLateRejoinLeavesTheStandardLoad(t *testing.T) {
	for bytesPerSecond, expected := range map[int]float64{8 << 20: 1, 80 << 20: 6.5 / 80} {
		fractions := measureAdmission(bytesPerSecond, 10, 0, func(second int) bool { return second >= 3 && second < 8 })
		if math.Abs(fractions[5]-expected) > 0.01 || fractions[8] < 0.99 {
			t.Errorf("the admitted fractions of %d bytes are %.2f, expected %.2f in second 5 and 1 in second 8", bytesPerSecond, fractions, expected)
		}
	}
}

func TestFloodAndFalseRejoinLeaveAnOriginItsStandardLoad(t *testing.T) {
	// The origin has a tenth of the standard load of 4.25 MB/s.
	const ticksPerSecond, ownBytesPerSecond, floodBytesPerSecond, lateTickCount = 50, 425_000, 40 << 20, 500
	clock := &manualClock{now: time.Second}
	h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(31), 0)
	request, admittedCount := &protocol.Request{Payload: make([]byte, ownBytesPerSecond/ticksPerSecond)}, 0
	for tick := -2 * ticksPerSecond; tick < lateTickCount; tick++ {
		clock.now += time.Second / ticksPerSecond
		isLate := tick >= 0
		h.updateLimit(selectShare(isLate, 0))
		h.recordCommit(&protocol.BatchRef{LanePosition: protocol.LanePosition{Origin: 1}, Size: floodBytesPerSecond / ticksPerSecond})
		if !h.isExhausted(0) {
			h.recordAdmission(0, request)
			h.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())})
			if isLate {
				admittedCount++
			}
		}
	}
	if admittedCount < lateTickCount*9/10 {
		t.Errorf("%d of %d requests were admitted, expected at least 90%%", admittedCount, lateTickCount)
	}
}

// measureClusterAdmission offers getRate bytes per second to each of 31 lanes, of which the last disobedientCount obey no
// limit. The load share is share from second 8. It returns the bytes per second that each lane admits in seconds 14 to 19.
func measureClusterAdmission(share float64, disobedientCount int, getRate func(origin int) float64) []float64 {
	const size, ticksPerSecond = 31, 50
	clock, committee := &manualClock{now: time.Second}, fixture.NewCommittee(size)
	origins, requests, rates := make([]headroom, size), make([]*protocol.Request, size), make([]float64, size)
	for origin := range origins {
		origins[origin] = newHeadroom(environment.Runtime{Environment: clock}, committee, protocol.MemberID(origin))
		requests[origin] = &protocol.Request{Payload: make([]byte, int(getRate(origin))/ticksPerSecond)}
	}
	for tick := range 20 * ticksPerSecond {
		clock.now += time.Second / ticksPerSecond
		for origin, request := range requests {
			isBehind := tick >= 8*ticksPerSecond && origin < size-disobedientCount
			if origins[origin].updateLimit(selectShare(isBehind, share)); len(request.Payload) == 0 || origins[origin].isExhausted(0) {
				continue
			}
			origins[origin].recordAdmission(0, request)
			ref := protocol.BatchRef{LanePosition: protocol.LanePosition{Origin: protocol.MemberID(origin)}, Size: uint32(request.Size())}
			for receiver := range origins {
				origins[receiver].recordCommit(&ref)
			}
			if tick >= 14*ticksPerSecond {
				rates[origin] += float64(len(request.Payload)) / 6
			}
		}
	}
	return rates
}

// loadShares holds distributions of a load over the first 21 origins.
var loadShares = map[string]func(origin int) float64{
	"one origin":   getEqualShares(1),
	"four origins": getEqualShares(4),
	"all origins":  getEqualShares(21),
	"Zipf":         func(origin int) float64 { return 21 * getEqualShares(21)(origin) / float64(origin+1) / 3.645 },
}

func getEqualShares(originCount int) func(origin int) float64 {
	return func(origin int) float64 {
		if origin >= originCount {
			return 0
		}
		return 1 / float64(originCount)
	}
}

func TestTenFloodsAndAFalseLagLeaveTheStandardLoadInAnyDistribution(t *testing.T) {
	const correctCount, standardRate, floodRate = 21, 4_250_000, 4 << 20
	for name, getShare := range loadShares {
		getRate := func(origin int) float64 {
			if origin >= correctCount {
				return floodRate
			}
			return standardRate * getShare(origin)
		}
		for _, test := range []struct {
			share            float64
			disobedientCount int
		}{{peers.MinSustainedShare, 0}, {peers.MinSustainedShare, 10}, {0, 0}, {0, 10}} {
			for origin, actual := range measureClusterAdmission(test.share, test.disobedientCount, getRate)[:correctCount] {
				if actual < 0.99*getRate(origin) {
					t.Errorf("%s, %+v: origin %d admitted %.0f bytes per second, expected %.0f", name, test, origin, actual, getRate(origin))
					break
				}
			}
		}
	}
}

func TestLateRejoinLimitsAPeakInAnyDistribution(t *testing.T) {
	for name, getShare := range loadShares {
		total := 0.0
		for _, rate := range measureClusterAdmission(0, 0, func(origin int) float64 { return (40 << 20) * getShare(origin) }) {
			total += rate
		}
		if total < 0.9*rejoinBytesPerSecond || total > 1.2*rejoinBytesPerSecond {
			t.Errorf("%s: the cluster admitted %.0f bytes per second, expected about %d", name, total, rejoinBytesPerSecond)
		}
	}
}

func TestFalseLagCannotHoldARisingLoad(t *testing.T) {
	const ticksPerSecond, rampTickCount, tickCount, peakRate = 50, 100, 500, 80 << 20
	clock := &manualClock{now: time.Second}
	h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(4), 0)
	for tick := range tickCount {
		clock.now += time.Second / ticksPerSecond
		h.updateLimit(peers.MinSustainedShare)
		offeredRate := peakRate * min(float64(tick)/rampTickCount, 1)
		rate := min(offeredRate, cmp.Or(h.bytesPerSecond, offeredRate))
		if rate < 0.6*offeredRate {
			t.Fatalf("tick %d admitted %.0f bytes per second, expected at least 60%% of %.0f", tick, rate, offeredRate)
		}
		h.recordCommit(&protocol.BatchRef{Size: uint32(rate / ticksPerSecond)})
	}
}

// A faulty voter's burst makes the origin measure a low rate. The voter then claims a lag for ever.
func TestNoClaimedLagKeepsARateFromBeingMeasuredAgain(t *testing.T) {
	const ticksPerSecond, requestsPerTick, peakBytesPerSecond, firstLoadSecond, secondCount = 50, 20, 80 << 20, 2, 60
	for name, getShare := range map[string]func(tick int) float64{
		"a share that the reserve's refill pays for ever": func(int) float64 { return 0.647 },
		"a share that the refill pays in every tenth tick": func(tick int) float64 {
			if tick%10 == 0 {
				return 0.62
			}
			return peers.MinSustainedShare
		},
		"a share that the reserve pays for a minute": func(int) float64 { return 0.57 },
	} {
		clock := &manualClock{now: time.Second}
		h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(4), 0)
		request, admittedCount := &protocol.Request{Payload: make([]byte, peakBytesPerSecond/ticksPerSecond/requestsPerTick)}, 0
		for tick := range secondCount * ticksPerSecond {
			clock.now += time.Second / ticksPerSecond
			if tick < firstLoadSecond*ticksPerSecond {
				h.updateLimit(1)
				h.recordCommit(&protocol.BatchRef{LanePosition: protocol.LanePosition{Origin: 1}, Size: (20 << 20) / ticksPerSecond})
				continue
			}
			h.updateLimit(getShare(tick))
			for index := 0; index < requestsPerTick && !h.isExhausted(0); index++ {
				h.recordAdmission(0, request)
				h.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())})
				if tick >= secondCount/2*ticksPerSecond {
					admittedCount++
				}
			}
		}
		if actual := float64(admittedCount) / (secondCount / 2 * ticksPerSecond * requestsPerTick); actual < getShare(0) || actual > 0.8 {
			t.Errorf("with %s, %.2f of the load was admitted, expected from %.2f to 0.80", name, actual, getShare(0))
		}
	}
}

func TestLoadIsProtectedOnlyInProportionToItsDeadlines(t *testing.T) {
	const instantRate, bytesPerSecond = 40_000, 40_000 * 560
	for name, test := range map[string]struct {
		// deadlineCounts has one element for each second.
		deadlineCounts  []uint64
		lowest, highest float64
	}{
		"no deadline":                {[]uint64{0, 0}, 0, 0},
		"a few deadlines":            {[]uint64{100, 100}, 0, 0.01},
		"the instant load":           {[]uint64{instantRate, instantRate}, 1 / peers.MinSustainedShare, 1.6},
		"a stall of the execution":   {[]uint64{instantRate, 0, 0}, 1, 1.6},
		"a flood of deadlines":       {[]uint64{10 * instantRate}, 1, 1.6},
		"long after an instant load": {append([]uint64{instantRate}, make([]uint64, 60)...), 0, 0.01},
	} {
		// An earlier epoch has left a count.
		clock, count := &manualClock{now: time.Second}, uint64(1<<30)
		runtime := environment.Runtime{Environment: clock, NeedsPreciseTime: func() bool { return true }, CountDeadlines: func() uint64 { return count }}
		h := newHeadroom(runtime, fixture.NewCommittee(4), 0)
		for _, deadlineCount := range test.deadlineCounts {
			h.recordCommit(&protocol.BatchRef{Size: bytesPerSecond})
			clock.now, count = clock.now+time.Second, count+deadlineCount
			h.updateLimit(1)
		}
		if actual := h.getProtectedShare(); actual < test.lowest || actual > test.highest {
			t.Errorf("%s: the protected share is %.3f, expected %.2f to %.2f", name, actual, test.lowest, test.highest)
		}
	}
}
