package retention

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// excess describes a log in relation to a size.
type excess struct {
	size int64
	// through is the sequence through which the size calls for pruning, or 0.
	through protocol.Sequence
	// ranges holds those of these blocks that may go once they are archived.
	ranges storage.Ranges
}

func (m manager) findExcess(keepBytes int64) (excess, error) {
	size, through, err := m.log.MeasureLog(keepBytes)
	ranges := m.log.ListStoredRanges().Intersect(storage.NewRange(1, min(through, m.log.PruneLimit())))
	for _, last := range m.listGaps().All() {
		ranges = ranges.Subtract(storage.NewRange(last+1, last+1)) // The backfill verifies a gap against its successor.
	}
	return excess{size, through, ranges}, err
}

// pruneLog prunes archived blocks, the oldest first, until the log takes at most keepBytes or no more may go.
// It first checks that the archive still holds the bytes that were verified.
func (m manager) pruneLog(ctx context.Context, keepBytes int64) (remaining excess, segmentCount int, err error) {
	for ranges := m.listArchivedGaps(); ; {
		count, err := m.log.PruneRanges(ranges)
		if segmentCount += count; err == nil {
			remaining, err = m.findExcess(keepBytes)
		}
		if ranges = remaining.ranges.Intersect(m.archive.ListRanges()); err == nil {
			err = m.archive.CheckRanges(ctx, ranges)
		}
		if err != nil || len(ranges) == 0 {
			return remaining, segmentCount, err
		}
	}
}

// listArchivedGaps returns the parts of gaps that need no backfill, because the replica has verified them in
// an archive, perhaps before it lost its disk. Files go offline oldest first, so a gap from block 1 counts
// whole if its last block does.
func (m manager) listArchivedGaps() (archived storage.Ranges) {
	verified := m.archive.ListVerifiedRanges()
	neededByRestart := m.log.ListBlockRanges().Subtract(storage.NewRange(1, m.log.PruneLimit()))
	for first, last := range m.listGaps().Subtract(neededByRestart).All() {
		_, end, _ := verified.FindRun(first)
		if first == 1 && verified.Contains(last) && m.mayAbandon(last) {
			end = last
		}
		archived = archived.Union(storage.NewRange(first, min(end, last)))
	}
	return archived
}

// mayAbandon reports whether the log holds no unarchived block up to last. A gap may hold blocks without results.
func (m manager) mayAbandon(last protocol.Sequence) bool {
	return len(m.log.ListBlockRanges().Intersect(storage.NewRange(1, last)).Subtract(m.archive.ListVerifiedRanges())) == 0
}
