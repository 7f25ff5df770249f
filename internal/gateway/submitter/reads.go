package submitter

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
)

const (
	// Reads are timed in chunks of readChunkSize instructions, so that a large batch does not look like a stall.
	readChunkSize = 1024
	// maxDetachedReads bounds the goroutines that a stalled disk holds after their calls have ended.
	maxDetachedReads = 256
)

var errReadUnfinished = errors.New("a read of the outbox has not finished")

// readMonitor times the reads of the outbox, which cannot be cancelled. It is safe for concurrent use.
type readMonitor struct {
	slots *semaphore.Weighted

	mutex sync.Mutex
	// startTimes holds the time.Time of each read in progress, the oldest first.
	startTimes list.List
}

func newReadMonitor() *readMonitor {
	return &readMonitor{slots: semaphore.NewWeighted(maxDetachedReads)}
}

// getLongestWait returns the age of the oldest read in progress, or 0.
func (m *readMonitor) getLongestWait() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if oldest := m.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// findRecords blocks for as long as the disk does.
func (m *readMonitor) findRecords(opened *outgoingindex.Outbox, instructions []*instruction) ([]*outgoingindex.Record, error) {
	records := make([]*outgoingindex.Record, 0, len(instructions))
	for chunk := range slices.Chunk(instructions, readChunkSize) {
		m.mutex.Lock()
		element := m.startTimes.PushBack(time.Now())
		m.mutex.Unlock()
		found, err := findRecords(opened, chunk)
		m.mutex.Lock()
		m.startTimes.Remove(element)
		m.mutex.Unlock()
		if err != nil {
			return nil, err
		}
		records = append(records, found...)
	}
	return records, nil
}

// findRecordsWithContext is findRecords that returns errReadUnfinished when ctx ends.
func (m *readMonitor) findRecordsWithContext(ctx context.Context, opened *outgoingindex.Outbox, instructions []*instruction) ([]*outgoingindex.Record, error) {
	if m.slots.Acquire(ctx, 1) != nil {
		return nil, errReadUnfinished
	}
	var records []*outgoingindex.Record
	var err error
	done := make(chan struct{})
	go func() {
		defer m.slots.Release(1)
		records, err = m.findRecords(opened, instructions)
		close(done)
	}()
	select {
	case <-done:
		return records, err
	case <-ctx.Done():
		return nil, errReadUnfinished
	}
}
