package retention

import (
	"context"

	"mirova.example/viewsync/internal/storage"
)

// A prune command cannot close a gap that the state transfer has yet to create, or verify a file before the log has a
// result chain for it. It records those sequences as a pending prune. Until the log has stored or pruned them all, the
// service closes archived gaps as it does with KeepBytes.

// listAbsentRanges returns the part of ranges that the log has neither stored nor pruned.
func (m manager) listAbsentRanges(ranges storage.Ranges) storage.Ranges {
	return ranges.Subtract(m.log.ListStoredRanges()).Subtract(m.log.ListPrunedRanges())
}

// closesArchivedGaps reports whether the archive takes the place of the backfill.
func (s *service) closesArchivedGaps() bool { return s.KeepBytes > 0 || s.hasPendingPrune }

// updatePendingPrune sets hasPendingPrune, and removes a pending prune that is complete or damaged.
func (s *service) updatePendingPrune(ctx context.Context) (isBusy bool, err error) {
	pending, err := s.archive.ReadPendingPrune(ctx)
	if err != nil {
		return false, err
	}
	if s.hasPendingPrune = len(s.listAbsentRanges(pending)) > 0; !s.hasPendingPrune {
		err = s.archive.RemovePendingPrune()
	}
	return false, err
}

// listDeferredGaps returns the gaps that the backfill leaves to closeDeferredGap.
func (s *service) listDeferredGaps() storage.Ranges {
	if !s.closesArchivedGaps() {
		return nil
	}
	return s.listArchivedGaps()
}
