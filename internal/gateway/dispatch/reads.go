package dispatch

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/payment"
)

const (
	// Reads are timed in chunks of readChunkSize rows, so that a large batch does not look like a stall.
	readChunkSize = 1024
	// maxDetachedReads bounds the goroutines that a stalled disk holds after their requests have ended.
	maxDetachedReads = 256
)

// ErrReadUnfinished means that a request ended while it waited for the disk.
var ErrReadUnfinished = errors.New("a read of the outbox has not finished")

// rowHistory is what the outbox holds about the subjects of one row.
type rowHistory struct {
	// holder is the record that has used up the row's ID or else its UETR, or nil.
	holder *outgoingindex.Record
	// isIDHeld means that holder has the row's ID.
	isIDHeld bool
	// latestRefusal is the block of the latest refusal record of any of the subjects, or 0.
	latestRefusal protocol.Sequence
	// latestRefusalIndex is the index of that subject.
	latestRefusalIndex int
	// pinnedRefusal is the reason of a refusal of this row's content after the batch's pin, or ReasonNone.
	pinnedRefusal payment.Reason
}

// ReadMonitor times the reads of the outbox, which cannot be cancelled. It is safe for concurrent use.
type ReadMonitor struct {
	// GenesisVersion is the protocol version in which the cluster began. It must be set before the first read.
	GenesisVersion protocol.Version

	slots  *semaphore.Weighted
	opener Opener

	mutex sync.Mutex
	// startTimes holds the time.Time of each read in progress, the oldest first.
	startTimes list.List
}

// NewReadMonitor returns a monitor for all terms of one gateway.
func NewReadMonitor(opener Opener) *ReadMonitor {
	return &ReadMonitor{slots: semaphore.NewWeighted(maxDetachedReads), opener: opener}
}

// GetLongestWait returns the age of the oldest read in progress, or 0.
func (m *ReadMonitor) GetLongestWait() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if oldest := m.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// FindRepeats returns the outcomes of rows if outbox, which may be incomplete, has recorded each of them, and otherwise nil.
func (m *ReadMonitor) FindRepeats(ctx context.Context, outbox *outgoingindex.Outbox, rows []Row) ([]Outcome, error) {
	histories, err := m.readHistoriesWithContext(ctx, outbox, listPointers(rows))
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(rows))
	for index, history := range histories {
		if !rows[index].matchesRecord(history.holder) {
			return nil, nil
		}
		outcomes[index] = Outcome{State: StateRepeated, Record: history.holder}
	}
	return outcomes, nil
}

// FindHolders returns, for each subject, the record in outbox that has used it up, or nil.
func (m *ReadMonitor) FindHolders(ctx context.Context, outbox *outgoingindex.Outbox, subjects []payment.Subject) ([]*outgoingindex.Record, error) {
	rows := make([]Row, len(subjects))
	for index := range subjects {
		rows[index].subjects = subjects[index : index+1]
	}
	histories, err := m.readHistoriesWithContext(ctx, outbox, listPointers(rows))
	if err != nil {
		return nil, err
	}
	holders := make([]*outgoingindex.Record, len(subjects))
	for index, history := range histories {
		holders[index] = history.holder
	}
	return holders, nil
}

func listPointers(rows []Row) []*Row {
	pointers := make([]*Row, len(rows))
	for index := range rows {
		pointers[index] = &rows[index]
	}
	return pointers
}

// readHistoriesWithContext is readHistories, without a pin, that returns ErrReadUnfinished when ctx ends.
func (m *ReadMonitor) readHistoriesWithContext(ctx context.Context, outbox *outgoingindex.Outbox, rows []*Row) ([]rowHistory, error) {
	return readDetached(ctx, m, func() ([]rowHistory, error) { return m.readHistories(outbox, rows, 0) })
}

// readDetached runs read on another goroutine, and returns ErrReadUnfinished when ctx ends.
func readDetached[T any](ctx context.Context, m *ReadMonitor, read func() ([]T, error)) ([]T, error) {
	if m.slots.Acquire(ctx, 1) != nil {
		return nil, ErrReadUnfinished
	}
	var results []T
	var err error
	done := make(chan struct{})
	go func() {
		defer m.slots.Release(1)
		err = recovery.Call(ctx, func() (err error) {
			results, err = read()
			return err
		})
		close(done)
	}()
	select {
	case <-done:
		return results, err
	case <-ctx.Done():
		return nil, ErrReadUnfinished
	}
}

// readHistories blocks for as long as the disk does. pinnedSequence is Pin.Sequence.
func (m *ReadMonitor) readHistories(outbox *outgoingindex.Outbox, rows []*Row, pinnedSequence protocol.Sequence) ([]rowHistory, error) {
	histories := make([]rowHistory, 0, len(rows))
	for chunk := range slices.Chunk(rows, readChunkSize) {
		var err error
		m.timeRead(func() { histories, err = appendHistories(histories, outbox, chunk, pinnedSequence) })
		if err != nil {
			return nil, err
		}
	}
	// The row of a lookup has no kind, and compares no content.
	for index, row := range rows {
		if row.kind != payment.KindTransfer {
			continue
		}
		var err error
		histories[index].holder, err = m.openRecord(histories[index].holder)
		if err != nil {
			return nil, err
		}
		histories[index].applyInherited(row)
	}
	return histories, nil
}

// timeRead makes GetLongestWait cover read.
func (m *ReadMonitor) timeRead(read func()) {
	m.mutex.Lock()
	element := m.startTimes.PushBack(time.Now())
	m.mutex.Unlock()
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.startTimes.Remove(element)
	}()
	read()
}

func appendHistories(histories []rowHistory, outbox *outgoingindex.Outbox, rows []*Row, pinnedSequence protocol.Sequence) ([]rowHistory, error) {
	subjects := make([]payment.Subject, 0, len(rows))
	for _, row := range rows {
		subjects = append(subjects, row.listFencedSubjects()...)
	}
	matches, err := outbox.Find(subjects, pinnedSequence)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		subjectCount := len(row.listFencedSubjects())
		history := mergeMatches(row, matches[:subjectCount])
		matches = matches[subjectCount:]
		history.holder, err = preferEqualRecord(outbox, row, history.holder)
		if err != nil {
			return nil, err
		}
		histories = append(histories, history)
	}
	return histories, nil
}

// mergeMatches combines the matches of row.listFencedSubjects.
func mergeMatches(row *Row, matches []outgoingindex.Match) (history rowHistory) {
	for index, match := range matches {
		if match.LatestRefusal > history.latestRefusal {
			history.latestRefusal = match.LatestRefusal
			history.latestRefusalIndex = index
		}
		if index >= len(row.subjects) {
			continue
		}
		if history.holder == nil && match.Holder != nil {
			history.holder = match.Holder
			history.isIDHeld = index == 0
		}
		if len(match.Refusals) == 0 {
			continue
		}
		digest := row.getDigest()
		for _, refusal := range match.Refusals {
			if refusal.Digest == digest {
				history.pinnedRefusal = refusal.Reason
				break
			}
		}
	}
	return history
}

// preferEqualRecord selects, among several payments that protocol version 1 executed under one ID, the one that
// row repeats. Otherwise it returns holder.
func preferEqualRecord(outbox *outgoingindex.Outbox, row *Row, holder *outgoingindex.Record) (*outgoingindex.Record, error) {
	isVersion1 := holder != nil && holder.Time == 0
	if !isVersion1 || row.matchesRecord(holder) {
		return holder, nil
	}
	candidates, err := outbox.ListByID(row.subjects[0].Text)
	if index := slices.IndexFunc(candidates, row.matchesRecord); index >= 0 {
		return candidates[index], nil
	}
	return holder, err
}
