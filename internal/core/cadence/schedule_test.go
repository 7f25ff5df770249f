package cadence

import (
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

const (
	millisecond = time.Millisecond
	interval    = 12 * millisecond
	// step is the resolution of measureWait.
	step = 100 * time.Microsecond
)

// manualClock has no timers, so a test polls.
type manualClock struct {
	environment.Environment
	now time.Duration
}

func (c *manualClock) Now() time.Duration        { return c.now }
func (*manualClock) After(time.Duration, func()) {}

func (c *manualClock) measureWait(isDue func() bool) time.Duration {
	start := c.now
	for !isDue() {
		c.now += step
	}
	return c.now - start
}

func newTestSchedule() (*Schedule, *manualClock) {
	clock := &manualClock{now: time.Hour}
	table := peers.NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(4))
	return NewSchedule(clock, table.Timing(), new(environment.NewDefaultTuning(4))), clock
}

// newSteadySchedule returns a schedule that has just got an announcement. In each earlier interval, it has sent a
// PREPARE and sealed batchSize bytes after 3 ms.
func newSteadySchedule(route Route, distance time.Duration, batchSize int) (*Schedule, *manualClock) {
	const syncTime = 3 * millisecond
	s, clock := newTestSchedule()
	for range 16 {
		s.RecordAnnouncement(interval, route, distance)
		s.RecordPrepareQueued()
		clock.now += syncTime
		s.RecordPrepareSent(clock.now - syncTime)
		s.RecordSeal(batchSize)
		clock.now += interval - syncTime
	}
	s.RecordAnnouncement(interval, route, distance)
	return s, clock
}

func measureSealWait(s *Schedule, clock *manualClock) time.Duration {
	queuedAt := clock.now
	return clock.measureWait(func() bool { return s.IsSealDue(queuedAt) })
}

func TestIdleReplicaDelaysNothing(t *testing.T) {
	fresh, _ := newTestSchedule()
	paused, clock := newSteadySchedule(RouteBroadcast, 20*millisecond, 100)
	clock.now += 2 * interval
	for _, s := range []*Schedule{fresh, paused} {
		require.Equal(t, s.IsSealDue(s.clock.Now()), true)
		require.Equal(t, s.IsCommitDue(), true)
	}
}

func TestBatchIsSealedJustInTimeForAProposal(t *testing.T) {
	for name, test := range map[string]struct {
		route              Route
		distance, expected time.Duration
		batchSize          int
	}{
		"the leader":          {route: RouteLeader, expected: interval},
		"a near follower":     {route: RouteToLeader, distance: millisecond, expected: 9 * millisecond},
		"large batches":       {route: RouteBroadcast, distance: 16 * millisecond, batchSize: 10_000, expected: 6 * millisecond},
		"a PREPARE too early": {route: RouteBroadcast, distance: 12 * millisecond, batchSize: 500, expected: 10 * millisecond},
		"a PREPARE too late":  {route: RouteBroadcast, distance: 15 * millisecond, batchSize: 500, expected: 6 * millisecond},
		"a costly PREPARE":    {route: RouteBroadcast, distance: 20 * millisecond, batchSize: 500, expected: 2 * millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, measureSealWait(newSteadySchedule(test.route, test.distance, test.batchSize)), test.expected)
		})
	}
}

func TestEarlyAnnouncementDoesNotPostponeAnImminentBatch(t *testing.T) {
	const distance = 11 * millisecond
	s, clock := newSteadySchedule(RouteToLeader, distance, 500)
	queuedAt := clock.now
	clock.now += 10 * millisecond
	require.Equal(t, s.IsSealDue(queuedAt), false)
	s.RecordAnnouncement(interval, RouteToLeader, distance)
	require.Equal(t, s.IsSealDue(queuedAt), true)
}

func TestSmallBatchLeavesWithThePrepare(t *testing.T) {
	s, clock := newSteadySchedule(RouteBroadcast, 16*millisecond, 500)
	queuedAt := clock.now
	clock.now += 4 * millisecond
	require.Equal(t, s.IsSealDue(queuedAt), false)
	s.RecordPrepareSent(queuedAt)
	require.Equal(t, s.IsSealDue(queuedAt), true)
}

func TestClientIsAskedToSubmitShortlyBeforeTheNextSeal(t *testing.T) {
	s, clock := newSteadySchedule(RouteLeader, 0, 500)
	delay, period := s.GetSubmitTime()
	require.Equal(t, delay, interval-submitLead)
	require.Equal(t, period, interval)
	clock.now += delay
	delay, _ = s.GetSubmitTime()
	require.Equal(t, delay, interval)
}

func TestCommitWaitsOnlyBrieflyForTheNextPrepare(t *testing.T) {
	for elapsed, expected := range map[time.Duration]time.Duration{6 * millisecond: 0, 11 * millisecond: 2500 * time.Microsecond} {
		s, clock := newSteadySchedule(RouteBroadcast, 20*millisecond, 500)
		s.RecordPrepareQueued()
		clock.now += elapsed
		require.Equal(t, clock.measureWait(s.IsCommitDue), expected)
	}
}

func TestNoAnnouncementsDelayABatchOrACommitBeyondTheLimit(t *testing.T) {
	for _, announced := range []time.Duration{math.MinInt64, 0, 1, interval, math.MaxInt64} {
		for _, route := range []Route{RouteToLeader, RouteBroadcast} {
			s, clock := newSteadySchedule(route, 20*millisecond, 500)
			startedAt, limit := clock.now, s.timing.GetMaxInterval()
			for _, isDue := range []func() bool{func() bool { return s.IsSealDue(startedAt) }, s.IsCommitDue} {
				wait := clock.measureWait(func() bool {
					s.RecordAnnouncement(announced, route, 20*millisecond)
					return isDue() || clock.now > startedAt+time.Second
				})
				if wait > limit {
					t.Errorf("announcements of %v on route %d caused a wait of %v, expected at most %v", announced, route, wait, limit)
				}
			}
		}
	}
}
