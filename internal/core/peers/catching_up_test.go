package peers

import (
	"testing"
	"time"
)

func TestVoterCanClaimALateRejoinOnlyAfterAnAbsenceAndRarely(t *testing.T) {
	for name, test := range map[string]struct {
		absence, minLateTime, maxLateTime time.Duration
		isLoadHeavy                       bool
	}{
		"light load":    {absence: 2 * time.Second},
		"always behind": {isLoadHeavy: true, minLateTime: 13 * time.Second, maxLateTime: 14 * time.Second},
		"flapping":      {isLoadHeavy: true, absence: 2 * time.Second, minLateTime: 30 * time.Second, maxLateTime: 40 * time.Second},
	} {
		table, runFor := newObservingTable()
		tick, lateTime := table.timing.TickInterval(), time.Duration(0)
		table.UpdateRejoins(false)
		for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += tick {
			states, isPresent := newEqualStates(near), elapsed%(10*time.Second) >= test.absence
			if states[0].isNotVoting = true; !isPresent {
				states[0] = peerState{}
			}
			runFor(tick, states)
			if isBehind, isLate := table.UpdateRejoins(test.isLoadHeavy); elapsed%(10*time.Second) > 5*time.Second && !isBehind {
				t.Fatalf("%s: no voter is behind after %s, expected one", name, elapsed)
			} else if isLate {
				lateTime += tick
			}
		}
		if lateTime < test.minLateTime || lateTime > test.maxLateTime {
			t.Errorf("%s: a rejoin was late for %s of 10 minutes, expected %s to %s", name, lateTime, test.minLateTime, test.maxLateTime)
		}
	}
}
