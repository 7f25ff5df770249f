package localcluster

import (
	"errors"
	"testing"
	"time"
)

func newSample(offset time.Duration, view, sequence uint64) Sample {
	at := time.Unix(1000, 0).Add(offset)
	return Sample{
		Status:      Status{State: "active", Voting: true, View: view, LastCommitted: sequence, LastExecuted: sequence},
		RequestTime: at, ResponseTime: at,
	}
}

func TestRejoinTrackerAppliesTheDefinition(t *testing.T) {
	// The reference commits one block per millisecond in view 3. At 1 s, sequence 750 was saved RejoinLag earlier.
	var tracker RejoinTracker
	for milliseconds := uint64(0); milliseconds <= 1000; milliseconds += 10 {
		tracker.Observe([]Sample{newSample(time.Duration(milliseconds)*time.Millisecond, 3, milliseconds)})
	}
	for name, test := range map[string]struct {
		change   func(*Sample)
		expected bool
	}{
		"exactly RejoinLag behind":    {func(*Sample) {}, true},
		"one more block behind":       {func(s *Sample) { s.LastExecuted-- }, false},
		"cutoff between two rounds":   {func(s *Sample) { s.ResponseTime = s.ResponseTime.Add(time.Millisecond) }, false},
		"earlier view":                {func(s *Sample) { s.View-- }, false},
		"not voting":                  {func(s *Sample) { s.Voting = false }, false},
		"in a view change":            {func(s *Sample) { s.State = "view_change" }, false},
		"request failed":              {func(s *Sample) { s.Err = errors.New("connection refused") }, false},
		"cutoff after the last round": {func(s *Sample) { s.ResponseTime = s.ResponseTime.Add(time.Hour) }, false},
	} {
		sample := newSample(time.Second, 3, 750)
		test.change(&sample)
		if actual := tracker.HasRejoined(&sample); actual != test.expected {
			t.Errorf("%s: HasRejoined is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRejoinTrackerRejectsAGapOfOneWhenIdle(t *testing.T) {
	var tracker RejoinTracker
	stale := newSample(0, 1, 9)
	tracker.Observe([]Sample{stale, newSample(0, 1, 10)})
	if tracker.HasRejoined(&stale) {
		t.Error("replica at sequence 9 counts as rejoined, expected sequence 10")
	}
}
