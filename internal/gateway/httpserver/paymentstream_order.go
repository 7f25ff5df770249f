package httpserver

import (
	"container/list"
	"context"
	"fmt"
	"sync"
)

// runningSubmissions holds the submissions of one stream that may still send lines, in the order of those lines. It is
// safe for concurrent use.
type runningSubmissions struct {
	mutex       sync.Mutex
	submissions list.List
	// failedNumber, unless it is 0, is the number of the earliest submission that has ended a strict stream.
	failedNumber uint64
}

func (r *runningSubmissions) addSubmission(added *submission) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added.element = r.submissions.PushBack(added)
}

func (r *runningSubmissions) removeSubmission(removed *submission, hasFailed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasFailed && (r.failedNumber == 0 || removed.number < r.failedNumber) {
		r.failedNumber = removed.number
	}
	r.submissions.Remove(removed.element)
	close(removed.removed)
}

// findBlocker returns the earliest submission before current, or nil. It fails if an earlier one has ended a strict stream.
func (r *runningSubmissions) findBlocker(current *submission) (*submission, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failedNumber != 0 && r.failedNumber < current.number {
		return nil, errEarlierLineFailed
	}
	if earliest := r.submissions.Front().Value.(*submission); earliest != current {
		return earliest, nil
	}
	return nil, nil
}

// waitForEarlier returns once current, which is running, is the earliest submission.
func (r *runningSubmissions) waitForEarlier(ctx context.Context, current *submission) error {
	for {
		blocker, err := r.findBlocker(current)
		if blocker == nil {
			return err
		}
		// The blocker may be waiting for a payee.
		current.releaseBudget()
		select {
		case <-blocker.removed:
		case <-ctx.Done():
			return fmt.Errorf("earlier lines have no response yet: %w", context.Cause(ctx))
		}
	}
}
