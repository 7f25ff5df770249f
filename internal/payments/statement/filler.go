package statement

import (
	"context"
	"slices"
	"time"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// fillInterval is the time between two searches for gaps, and the least age of a block in a gap. Newer blocks
	// are left to a replica in the same directory.
	fillInterval = 5 * time.Second
	// After fullSearchInterval the whole duplicate window is searched again, for parts that were lost.
	fullSearchInterval = time.Hour
	// fillStepBlocks is the number of blocks that are read between two pauses.
	fillStepBlocks = 1024
)

// indexFiller stores the blocks of the duplicate window that an index lacks.
type indexFiller struct {
	*Source
	ownReplica query.ReplicaReader
	// gaps may hold missing blocks. They are in ascending order, and before next.
	gaps []blockRange
	// lastExecuted and windowStart are from the search at searchTime.
	next, lastExecuted, windowStart protocol.Sequence
	searchTime, fullSearchTime      time.Time
}

// FillIndex keeps s.Index, which is from NewWritableIndex, complete for the duplicate window until ctx ends. It reads
// only blocks that ownReplica holds, so that it never competes with that replica for the uplinks of its peers, and
// pauses for as long as it reads.
func (s *Source) FillIndex(ctx context.Context, ownReplica query.ReplicaReader) {
	f := &indexFiller{Source: s, ownReplica: ownReplica}
	for delay := fillInterval; wait.Sleep(ctx, delay) == nil; {
		if time.Since(f.searchTime) >= fillInterval {
			_ = f.searchGaps(ctx) // The problems of the replica or the index name the cause, and readers need no index.
		}
		startTime := time.Now()
		if delay = fillInterval; f.fillNewestGap(ctx) {
			delay = time.Since(startTime)
		}
	}
}

// FindUnfilledBlock returns the first of the blocks first through last that FillIndex has yet to store. An index that is
// only read has none.
func (x Index) FindUnfilledBlock(first, last protocol.Sequence) (protocol.Sequence, bool) {
	if x.writer == nil {
		return 0, false
	}
	gap, found, _ := x.findGap(blockRange{first, last}) // What a read error hides is a gap.
	return gap.first, found
}

func (f *indexFiller) searchGaps(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	f.searchTime = time.Now()
	lastExecuted, err := f.ownReplica.ReadLastExecuted(ctx)
	if err != nil {
		return err
	}
	windowStart, err := findWindowStart(ctx, f.ownReplica.Reader)
	if err != nil {
		return err
	}
	if windowStart != f.windowStart && !f.Index.hasLog() {
		f.Index.removeSegmentsBefore(windowStart, maxExpiredSize)
	}
	if f.windowStart = windowStart; time.Since(f.fullSearchTime) >= fullSearchInterval {
		f.Index.removeInvalidSegments()
		first, err := f.findFirstKeptBlock()
		if err != nil {
			return err
		}
		f.gaps, f.next, f.fullSearchTime = nil, first, time.Now()
	}
	for f.next <= f.lastExecuted {
		gap, found, err := f.Index.findGap(blockRange{f.next, f.lastExecuted})
		if err != nil {
			return err
		}
		if f.next = f.lastExecuted + 1; found {
			f.addGap(gap)
		}
	}
	f.lastExecuted = lastExecuted
	return nil
}

func (f *indexFiller) addGap(gap blockRange) {
	if count := len(f.gaps); count > 0 && f.gaps[count-1].last+1 == gap.first {
		gap.first, f.gaps = f.gaps[count-1].first, f.gaps[:count-1]
	}
	f.gaps, f.next = append(f.gaps, gap), gap.last+1
}

// findWindowStart returns the first block of the duplicate window.
func findWindowStart(ctx context.Context, reader *query.Reader) (protocol.Sequence, error) {
	calendar, err := dayreport.FindDay(ctx, reader, 0)
	if err != nil {
		return 0, err
	}
	day, err := dayreport.QueryDay(ctx, reader, calendar.Cutoff, 0)
	if err != nil {
		return 0, err
	}
	if day.Date != calendar.Cutoff { // The cluster is younger than the window.
		return 1, nil
	}
	return protocol.Sequence(max(day.FirstSequence, 1)), nil
}

// findFirstKeptBlock returns the first block of the window that no size limit has evicted.
func (f *indexFiller) findFirstKeptBlock() (protocol.Sequence, error) {
	first := f.windowStart
	for number := range partitionCount {
		usage, err := partition{f.Index, number}.measureUsage()
		if err != nil {
			return 0, err
		}
		if usage.isFull() {
			first = max(first, usage.firstBlocks[0])
		}
	}
	return first, nil
}

// fillNewestGap stores up to fillStepBlocks blocks of the newest gap whose blocks the own replica holds. It reports
// whether it made progress.
func (f *indexFiller) fillNewestGap(ctx context.Context) bool {
	for index, gap := range slices.Backward(f.gaps) {
		last := min(gap.last, gap.first+fillStepBlocks-1)
		if !f.ownReplica.HasBlock(ctx, gap.first) || !f.ownReplica.HasBlock(ctx, last) ||
			f.NewPaymentReader(false).scanPages(ctx, gap.first, last, func(page) error { return nil }) != nil {
			continue
		}
		if f.gaps[index].first = last + 1; last == gap.last {
			f.gaps = slices.Delete(f.gaps, index, index+1)
		}
		_, isMissing, _ := f.Index.findGap(blockRange{last, last}) // The index may be unwritable.
		return !isMissing
	}
	return false
}
