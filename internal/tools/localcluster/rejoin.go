package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"
)

// RejoinLag is how far a rejoined replica's execution may trail what the cluster has saved.
const RejoinLag = 250 * time.Millisecond

// RejoinTracker decides from status samples whether a replica has rejoined: it is in the current view,
// votes, and has executed everything saved up to RejoinLag earlier. The zero value is ready to use.
type RejoinTracker struct {
	epoch uint32
	view  uint64
	// frontiers are in ascending order of time.
	frontiers []frontier
}

// frontier is an upper bound on the sequence that was saved at time. A saved block is committed on a
// correct replica, and statuses requested after time show at least that.
type frontier struct {
	time     time.Time
	sequence uint64
}

// Observe records one round of samples. It must cover correct replicas only, and at least one that is
// up to date. Rounds are observed in order.
func (t *RejoinTracker) Observe(samples []Sample) {
	var next frontier
	if len(t.frontiers) > 0 {
		next.sequence = t.frontiers[len(t.frontiers)-1].sequence
	}
	for _, sample := range samples {
		if sample.Err != nil {
			continue
		}
		if sample.Epoch > t.epoch || sample.Epoch == t.epoch && sample.View > t.view {
			t.epoch, t.view = sample.Epoch, sample.View
		}
		next.sequence = max(next.sequence, sample.LastCommitted)
		if next.time.IsZero() || sample.RequestTime.Before(next.time) {
			next.time = sample.RequestTime
		}
	}
	if !next.time.IsZero() {
		t.frontiers = append(t.frontiers, next)
	}
}

// HasRejoined evaluates a sample of the latest observed round.
func (t *RejoinTracker) HasRejoined(sample *Sample) bool {
	if sample.Err != nil || !sample.IsActive() || sample.Epoch < t.epoch || sample.View < t.view || len(t.frontiers) == 0 {
		return false
	}
	// The first frontier at or after the cutoff can only overstate what was saved by then.
	index, _ := slices.BinarySearchFunc(t.frontiers, sample.ResponseTime.Add(-RejoinLag), func(f frontier, cutoff time.Time) int {
		return f.time.Compare(cutoff)
	})
	return sample.LastExecuted >= t.frontiers[min(index, len(t.frontiers)-1)].sequence
}

// GetLag returns for how long a block has been committed that the replica of sample has not executed.
// The sample belongs to the latest observed round.
func (t *RejoinTracker) GetLag(sample *Sample) time.Duration {
	index, _ := slices.BinarySearchFunc(t.frontiers, sample.LastExecuted+1, func(f frontier, sequence uint64) int {
		return cmp.Compare(f.sequence, sequence)
	})
	if index == len(t.frontiers) {
		return 0
	}
	return sample.RequestTime.Sub(t.frontiers[index].time)
}

// MeasureRejoin returns the rejoin time of each replica in ids, in that order, counted from start: the
// time just before their heal, resume or process start. All running replicas must be correct.
func (c *Cluster) MeasureRejoin(ctx context.Context, start time.Time, ids ...int) ([]time.Duration, error) {
	references := slices.DeleteFunc(c.ListRunning(), func(id int) bool { return slices.Contains(ids, id) })
	durations := make([]time.Duration, len(ids))
	var tracker RejoinTracker
	// The short round timeout keeps one slow replica from delaying the samples of the others.
	_, err := c.pollUntil(ctx, slices.Concat(ids, references), RejoinLag, func(samples []Sample) error {
		tracker.Observe(samples)
		hasReference := len(references) == 0 ||
			slices.ContainsFunc(samples[len(ids):], func(sample Sample) bool { return sample.Err == nil })
		var pending error
		for index := range ids {
			switch sample := &samples[index]; {
			case durations[index] != 0:
			case hasReference && tracker.HasRejoined(sample):
				durations[index] = sample.ResponseTime.Sub(start)
			default:
				pending = fmt.Errorf("%s; expected a rejoin in view %d", sample, tracker.view)
			}
		}
		return pending
	})
	return durations, err
}
