package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// computeCloseTimeAt returns the close of day by a DayClock that was created when the wall clock showed loadTime.
func computeCloseTimeAt(t *testing.T, loadTime time.Time, schedule Schedule, day payment.Date) (closeTime time.Time, err error) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(loadTime))
		var clock *DayClock
		if clock, err = NewDayClock(schedule); err == nil {
			closeTime = clock.GetCloseTime(day)
		}
	})
	return closeTime, err
}

// The zone rule is the form that RFC 8536 gives for daylight saving time all year.
func TestCloseTimeDoesNotDependOnWhenTheReplicaStarted(t *testing.T) {
	schedule, day := Schedule{ZoneRule: "EST5EDT,0/0,J365/25"}, payment.GetDate(time.Date(2027, 12, 31, 0, 0, 0, 0, time.UTC))
	loadTimes := []time.Time{time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC), time.Date(2027, 6, 1, 0, 0, 0, 0, time.UTC)}
	first, err := computeCloseTimeAt(t, loadTimes[0], schedule, day)
	require.NoError(t, err)
	if second, _ := computeCloseTimeAt(t, loadTimes[1], schedule, day); !first.Equal(second) {
		t.Fatalf("day %s closes at %s in a process started in 2026 and at %s in one started in 2027, expected equal times", day, first, second)
	}
}

// Each rule has a transition that falls into the previous or the next year in UTC.
var yearCrossingRules = []string{"EST5EDT,0/0,J365/25", "AAA-13BBB,J1/0,M4.1.0", "AAA8BBB,M10.1.0,J365/100"}

func TestNoCloseAroundNewYearDependsOnWhenTheReplicaStarted(t *testing.T) {
	newYear := time.Date(2028, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, rule := range yearCrossingRules {
		schedule := Schedule{ZoneRule: rule, MinutesBeforeMidnight: 12 * 60}
		for day := payment.GetDate(newYear) - 3; day <= payment.GetDate(newYear)+3; day++ {
			expected := requireValue(computeCloseTimeAt(t, newYear.AddDate(-5, 0, 0), schedule, day))
			for _, months := range []int{-6, -1, 1, 6} {
				require.Equal(t, requireValue(computeCloseTimeAt(t, newYear.AddDate(0, months, 0), schedule, day)), expected)
			}
		}
	}
}

func TestVersion3RefusesAZoneRuleThatCrossesTheYear(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	isAccepted := func(version int, rule string) bool {
		_, err := h.ledger.DescribeMotion(application.Context{Version: version}, application.Motion{"close-time", "18:00", rule})
		return err == nil
	}
	for _, rule := range yearCrossingRules {
		require.Equal(t, isAccepted(2, rule) && !isAccepted(3, rule), true)
	}
	for _, rule := range []string{"EDT4", "CET-1CEST,M3.5.0,M10.5.0/3", "NZST-12NZDT,M9.5.0,M4.1.0/3"} {
		require.Equal(t, isAccepted(3, rule), true)
	}
}
