package search

import (
	"testing"
	"time"
)

func TestBoundsAreTheDocumentedWorstCases(t *testing.T) {
	const ms, roundTrip = time.Millisecond, 22 * time.Millisecond
	for _, test := range []struct {
		objective Objective
		mark      string
		expected  time.Duration
	}{
		{ObjectiveRejoinTime, "", 3750*ms + 37*roundTrip},
		{ObjectiveRejoinTime, "votes_lost", 3750*ms + 37*roundTrip + 5000*ms},
		{ObjectiveCommitGap, "", 8200*ms + 47*roundTrip},
		{ObjectiveCommitGap, "timeout_doubled", 8200*ms + 47*roundTrip + 4400*ms},
	} {
		outcome := &Outcome{Schedule: Schedule{Size: 31, LinkDelayMs: 10}, Measurement: Measurement{Marks: map[string]int{test.mark: 1}}}
		if actual := (Bounds{}).GetBound(test.objective, outcome); actual != test.expected {
			t.Errorf("the bound on the %s with mark %q is %v, expected %v", test.objective, test.mark, actual, test.expected)
		}
	}
}

func TestOnlyAnEpochChangeDuringTheCommitGapRaisesItsBound(t *testing.T) {
	for changeCount, expected := range []time.Duration{8294 * time.Millisecond, 16024 * time.Millisecond} {
		outcome := &Outcome{
			Schedule:    Schedule{Size: 31, Phases: []Phase{{Event: EventRotateKeys}, {Event: EventRotateKeys}}},
			Measurement: Measurement{GapEpochChangeCount: changeCount},
		}
		if actual := (Bounds{}).GetBound(ObjectiveCommitGap, outcome); actual != expected {
			t.Errorf("the bound with %d epoch changes during the gap is %v, expected %v", changeCount, actual, expected)
		}
	}
}

func TestOnlyAnOutageAddsTheRejoinAndABoundedRetryToTheCommitGap(t *testing.T) {
	const ms = time.Millisecond
	for rejoinTime, expected := range map[time.Duration]time.Duration{0: 1087 * ms, 100 * ms: (1087 + 100 + 1500 + 500) * ms} {
		outcome := &Outcome{Schedule: Schedule{Size: 4}, Measurement: Measurement{RejoinTime: rejoinTime, GapRetryTime: time.Minute}}
		if actual := (Bounds{}).GetBound(ObjectiveCommitGap, outcome); actual != expected {
			t.Errorf("the bound with a rejoin time of %v is %v, expected %v", rejoinTime, actual, expected)
		}
	}
}
