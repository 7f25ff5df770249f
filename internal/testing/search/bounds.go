package search

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"
)

// Bounds holds the values above which a run fails. A value of 0 stands for the worst case of docs/timing.md.
type Bounds struct {
	RejoinTime, CommitGap time.Duration
}

// GetBound returns the bound on objective for the f, the round trip and the faults of outcome.
func (b Bounds) GetBound(objective Objective, outcome *Outcome) time.Duration {
	const ms = time.Millisecond
	maxFaulty, roundTrip := outcome.Schedule.getMaxFaulty(), 2*outcome.Schedule.getLinkDelay().Max
	// Links are unlimited, so the missing bytes take no time.
	fetchTimeoutCount := time.Duration(3 * (bits.Len(uint(maxFaulty-1)) + 1))
	catchUpTime := 2850*ms + 7*roundTrip + fetchTimeoutCount*(60*ms+2*roundTrip)
	var extendedViewTime time.Duration
	if outcome.Marks["timeout_doubled"] > 0 {
		extendedViewTime = 4400 * ms
	}
	if objective == ObjectiveCommitGap {
		faultyViewCount := time.Duration((1 + outcome.GapEpochChangeCount) * maxFaulty)
		gap := faultyViewCount*(765*ms+4*roundTrip) + min(faultyViewCount, 2)*250*ms + 50*ms + 7*roundTrip + extendedViewTime
		if outcome.RejoinTime > 0 {
			// A gap counts from the heal. The quorum may need the rejoiner, and the request may need a retry.
			gap += min(outcome.RejoinTime, catchUpTime) + min(outcome.GapRetryTime, 1500*ms) + 500*ms
		}
		return cmp.Or(b.CommitGap, gap)
	}
	if outcome.Marks["votes_lost"] > 0 {
		catchUpTime += 1800*ms + time.Duration(max(maxFaulty-2, 0))*400*ms + extendedViewTime
	}
	return cmp.Or(b.RejoinTime, catchUpTime)
}

func (b Bounds) getExcess(objective Objective, outcome *Outcome) time.Duration {
	return objective.GetValue(&outcome.Measurement) - b.GetBound(objective, outcome)
}

// CheckOutcome returns an error if a value of outcome exceeds its bound.
func (b Bounds) CheckOutcome(outcome *Outcome) error {
	for _, objective := range objectives {
		if b.getExcess(objective, outcome) > 0 {
			return fmt.Errorf("%s is %v, expected at most %v", objective, objective.GetValue(&outcome.Measurement), b.GetBound(objective, outcome))
		}
	}
	return nil
}
