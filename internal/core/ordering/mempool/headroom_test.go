package mempool

import (
	"log/slog"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

type manualClock struct {
	environment.Environment
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

// measureAdmission offers bytesPerSecond to one origin that commits at once what it admits, and returns
// the fraction admitted in each second.
func measureAdmission(bytesPerSecond, secondCount int, isPeerBehind func(second int) bool) []float64 {
	const ticksPerSecond, requestsPerTick = 50, 10
	clock := &manualClock{now: time.Second}
	committee := fixture.NewCommittee(4)
	context := environment.NewContext(clock, protocol.Identity{Committee: committee}, environment.NewDefaultTuning(4), slog.Default())
	pool := NewPool(context, &protocol.Block{}, make(protocol.Lanes, 4))
	request := &protocol.Request{Payload: make([]byte, bytesPerSecond/ticksPerSecond/requestsPerTick)}
	fractions := make([]float64, secondCount)
	for tick := range secondCount * ticksPerSecond {
		clock.now += time.Second / ticksPerSecond
		pool.UpdateHeadroom(isPeerBehind(tick / ticksPerSecond))
		for range requestsPerTick {
			if pool.spendHeadroom(request) {
				pool.headroom.recordCommit(&protocol.BatchRef{Size: uint32(request.Size())}, true)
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
