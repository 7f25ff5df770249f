package retention

import (
	"cmp"
	"context"
	"errors"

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
	for _, last := range m.listAllGaps().All() {
		ranges = ranges.Subtract(storage.NewRange(last+1, last+1)) // The backfill verifies a gap against its successor.
	}
	return excess{size, through, ranges}, err
}

// pruneLog prunes archived blocks, the oldest first, until the log takes at most keepBytes or no more may go.
// It first proves that the archive durably holds the bytes that were verified. An unreadable segment stays, and is
// reported after everything else has been pruned. The blocks in delayed stay.
func (m manager) pruneLog(ctx context.Context, keepBytes int64, delayed storage.Ranges) (remaining excess, segmentCount int, _ error) {
	var damage error
	for ranges := storage.Ranges(nil); ; {
		count, newDamage, err := m.pruneRanges(ranges)
		damage = cmp.Or(damage, newDamage)
		if segmentCount += count; err == nil {
			remaining, err = m.findExcess(keepBytes)
		}
		if ranges = remaining.ranges.Intersect(m.archive.ListRanges()).Subtract(delayed); err == nil {
			err = m.archive.CheckRanges(ctx, ranges)
		}
		if err != nil || len(ranges) == 0 {
			return remaining, segmentCount, cmp.Or(err, damage)
		}
	}
}

// pruneRanges separates the damage of a segment that stays, after which pruning continues, from any other error.
func (m manager) pruneRanges(ranges storage.Ranges) (segmentCount int, damage, err error) {
	if segmentCount, err = m.log.PruneBackedUpRanges(ranges, m.listBackedUpRanges()); errors.Is(err, storage.ErrDamaged) {
		return segmentCount, err, nil
	}
	return segmentCount, nil, err
}

// listBackedUpRanges returns the sequences that this replica has verified in a file, or that are declared offline.
func (m manager) listBackedUpRanges() storage.Ranges {
	return m.archive.ListVerifiedRanges().Union(storage.NewRange(1, m.offlineThrough))
}
