package mempool

import (
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// measureAdmission offers bytesPerSecond to one origin that commits at once what it admits, and returns
// the fraction admitted in each second.
func measureAdmission(bytesPerSecond, secondCount int, isPeerBehind func(second int) bool) []float64 {
	return measureRejoinAdmission(bytesPerSecond, secondCount, func(second int) (bool, bool) { return isPeerBehind(second), false })
}

func measureRejoinAdmission(bytesPerSecond, secondCount int, getRejoins func(second int) (isBehind, isLate bool)) []float64 {
	const ticksPerSecond, requestsPerTick = 50, 10
	clock := &manualClock{now: time.Second}
	h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(4))
	request := &protocol.Request{Payload: make([]byte, bytesPerSecond/ticksPerSecond/requestsPerTick)}
	fractions := make([]float64, secondCount)
	for tick := range secondCount * ticksPerSecond {
		clock.now += time.Second / ticksPerSecond
		h.updateLimit(getRejoins(tick / ticksPerSecond))
		for index := range requestsPerTick {
			if member := protocol.MemberID(index % 2); !h.isExhausted(member) {
				h.recordAdmission(member, request)
				h.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())}, true)
				fractions[tick/ticksPerSecond] += 1.0 / ticksPerSecond / requestsPerTick
			}
		}
	}
	return fractions
}

func TestHeavyLoadFallsToHalfOnlyWhileAPeerStaysBehind(t *testing.T) {
	fractions := measureAdmission(40<<20, 10, func(second int) bool { return second >= 2 && second < 8 })
	for second, expected := range map[int]float64{1: 1, 3: 0.75, 4: 0.58, 5: 0.5, 7: 0.5, 8: 1} {
		if actual := fractions[second]; actual < expected-0.02 || actual > expected+0.02 {
			t.Errorf("second %d admitted %.2f of the load, expected %.2f", second, actual, expected)
		}
	}
}

func TestLyingPeerCannotLimitLightLoadOrCompoundTheLimit(t *testing.T) {
	for bytesPerSecond, minimum := range map[int]float64{8 << 20: 0.99, 80 << 20: 0.48} {
		for second, actual := range measureAdmission(bytesPerSecond, 60, func(int) bool { return true }) {
			if actual < minimum {
				t.Fatalf("second %d admitted %.2f of %d bytes, expected at least %.2f", second, actual, bytesPerSecond, minimum)
			}
		}
	}
}

func TestFlappingPeerCannotCompoundTheLimit(t *testing.T) {
	for second, actual := range measureAdmission(80<<20, 60, func(second int) bool { return second%5 != 0 }) {
		if actual < 0.48 {
			t.Fatalf("second %d admitted %.2f of the load, expected at least 0.48", second, actual)
		}
	}
}

func TestLightMemberDoesNotWaitForTheLimit(t *testing.T) {
	const heavyMember, lightMember = 0, 1
	h := newHeadroom(environment.Runtime{Environment: &manualClock{now: time.Second}}, fixture.NewCommittee(4))
	h.bytesPerSecond = 1000
	h.recordAdmission(heavyMember, &protocol.Request{Payload: make([]byte, 1000)})
	require.Equal(t, h.isExhausted(heavyMember), true)
	require.Equal(t, h.isExhausted(lightMember), false)
}

func TestLateRejoinLeavesTheStandardLoad(t *testing.T) {
	for bytesPerSecond, expected := range map[int]float64{8 << 20: 1, 80 << 20: 5.0 / 80} {
		fractions := measureRejoinAdmission(bytesPerSecond, 10, func(second int) (bool, bool) { return second >= 2 && second < 8, second >= 3 && second < 8 })
		if math.Abs(fractions[5]-expected) > 0.01 || fractions[8] < 0.99 {
			t.Errorf("the admitted fractions of %d bytes are %.2f, expected %.2f in second 5 and 1 in second 8", bytesPerSecond, fractions, expected)
		}
	}
}

func TestFloodAndFalseRejoinLeaveAnOriginItsStandardLoad(t *testing.T) {
	// The origin has a tenth of the standard load of 3.12 MB/s.
	const ticksPerSecond, ownBytesPerSecond, floodBytesPerSecond, lateTickCount = 50, 312_000, 40 << 20, 500
	clock := &manualClock{now: time.Second}
	h := newHeadroom(environment.Runtime{Environment: clock}, fixture.NewCommittee(31))
	request, admittedCount := &protocol.Request{Payload: make([]byte, ownBytesPerSecond/ticksPerSecond)}, 0
	for tick := -2 * ticksPerSecond; tick < lateTickCount; tick++ {
		clock.now += time.Second / ticksPerSecond
		isLate := tick >= 0
		h.updateLimit(isLate, isLate)
		h.recordCommit(&protocol.BatchRef{Size: floodBytesPerSecond / ticksPerSecond}, false)
		if !h.isExhausted(0) {
			h.recordAdmission(0, request)
			h.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())}, true)
			if isLate {
				admittedCount++
			}
		}
	}
	knownbug.ExpectFailure(t, "R172", func(t testing.TB) {
		if admittedCount < lateTickCount*9/10 {
			t.Errorf("%d of %d requests were admitted, expected at least 90%%", admittedCount, lateTickCount)
		}
	})
}
