package retention

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/wait"
)

// pruneDelay is the time for which a store may hold a file only in memory. Linux writes dirty pages back after 30 to 35 s.
const pruneDelay = time.Minute

// recentFiles tracks the files that became readable within pruneDelay. The upload times of an earlier process are
// unknown, so every file is recent after a start.
type recentFiles struct {
	// readable is the last argument of updateRanges, without those of forgetRanges since.
	readable  storage.Ranges
	additions []rangeAddition
	// delayed holds the sequences that may not be pruned yet. Only this field is safe for concurrent use.
	delayed atomic.Pointer[storage.Ranges]
}

type rangeAddition struct {
	ranges  storage.Ranges
	addedAt time.Time
}

// updateRanges records the sequences that the archive now has, and returns those that it gained within pruneDelay.
func (r *recentFiles) updateRanges(readable storage.Ranges) (recent storage.Ranges) {
	if added := readable.Subtract(r.readable); len(added) > 0 {
		r.additions = append(r.additions, rangeAddition{added, time.Now()})
	}
	r.readable = readable
	r.additions = slices.DeleteFunc(r.additions, func(addition rangeAddition) bool { return time.Since(addition.addedAt) >= pruneDelay })
	for _, addition := range r.additions {
		recent = recent.Union(addition.ranges)
	}
	return recent
}

// forgetRanges gives a new upload of ranges its own delay, even if no updateRanges has seen the loss of the old file.
func (r *recentFiles) forgetRanges(ranges storage.Ranges) { r.readable = r.readable.Subtract(ranges) }

// updateDelayedRanges decides which archived sequences stay in the log for now.
func (s *service) updateDelayedRanges() {
	if s.DelaysPruning {
		s.recentFiles.delayed.Store(new(s.recentFiles.updateRanges(s.archive.ListRanges())))
	}
}

func (s *service) listDelayedRanges() storage.Ranges {
	if delayed := s.recentFiles.delayed.Load(); delayed != nil {
		return *delayed
	}
	return nil
}

// waitForDurability returns once the files that hold the excess over keepBytes have been readable for pruneDelay.
// A command does not know when they were uploaded. The check before pruning then reads each again.
func (r *Replica) waitForDurability(ctx context.Context, m manager, keepBytes int64) error {
	if !r.DelaysPruning {
		return nil
	}
	current, err := m.findExcess(keepBytes)
	if err != nil || len(current.ranges.Intersect(m.archive.ListRanges())) == 0 {
		return err
	}
	return wait.Sleep(ctx, pruneDelay)
}
