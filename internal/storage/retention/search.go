package retention

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

const (
	// The pause after a search is searchPauseFactor times as long as its listing took. Unreadable files together
	// take the same share of the time.
	searchPauseFactor = 20
	minSearchPause    = time.Second
	maxSearchPause    = 5 * time.Minute
	// completeSearchPause is the least pause while no file is missing. Those searches notice removed files.
	completeSearchPause = time.Minute
)

// search is the state of the task that lists the archive and verifies new files.
type search struct {
	// candidates holds the files that the current search has yet to verify.
	candidates      []archive.FileRange
	listingDuration time.Duration
	endedAt         time.Time
	// failures holds the unreadable files of the current search, and previousFailures those of the one before it.
	failures, previousFailures map[archive.FileRange]fileFailure
}

type fileFailure struct {
	// defect is nil for an offline file.
	defect  error
	retryAt time.Time
}

// continueSearch starts a search if one is due, and goes on until it has read one file.
func (s *service) continueSearch(ctx context.Context) (isSearching bool, err error) {
	current, needed := &s.search, s.log.ListPrunedRanges().Union(s.archive.ListVerifiedRanges())
	select {
	case <-s.firstSearch:
	default:
		hasVerifiedFiles := len(s.archive.ListVerifiedRanges()) > 0
		if hasVerifiedFiles && !s.archive.HasLocalCatalog() && time.Since(s.startedAt) < firstReadDelay {
			return false, nil // After a lost disk, the signed catalog closes the gaps before a listing takes the lock.
		}
		defer func() {
			if hasListingFailed := err != nil && len(current.candidates) == 0; !hasListingFailed {
				close(s.firstSearch)
			}
		}()
		if hasVerifiedFiles {
			current.endedAt = time.Time{} // Files may have gone missing before the restart.
		}
	}
	if s.closesArchivedGaps() {
		needed = needed.Union(s.listAllGaps())
	}
	if len(current.candidates) == 0 {
		pause, start := minSearchPause, time.Now()
		if len(needed.Subtract(s.archive.ListRanges())) == 0 {
			pause = completeSearchPause
		}
		if start.Sub(current.endedAt) < min(max(pause, searchPauseFactor*current.listingDuration), maxSearchPause) {
			return false, nil
		}
		candidates, err := s.listCandidates(ctx, needed)
		if err != nil {
			return false, err
		}
		*current = search{
			candidates: candidates, listingDuration: time.Since(start),
			failures: map[archive.FileRange]fileFailure{}, previousFailures: current.failures,
		}
	}
	for hasReadFile := false; len(current.candidates) > 0 && !hasReadFile; current.candidates = current.candidates[1:] {
		if hasReadFile, err = s.verifyCandidate(ctx, current.candidates[0], needed); err != nil {
			// The other files go first next time, in case the store fails only for this one.
			current.candidates = append(current.candidates[1:], current.candidates[0])
			return false, err
		}
	}
	if len(current.candidates) == 0 {
		current.endedAt = time.Now()
		var invalid error
		invalid, s.transientFileError = s.findDefects(current.failures, needed)
		s.invalidFile.Report(invalid)
	}
	return len(current.candidates) > 0, nil
}

func (s *service) verifyCandidate(ctx context.Context, name archive.FileRange, needed storage.Ranges) (hasReadFile bool, _ error) {
	current, start := &s.search, time.Now()
	failure := current.previousFailures[name]
	if hasReadFile = !start.Before(failure.retryAt); hasReadFile {
		isVerified, err := s.verifyFile(ctx, name, needed)
		if err == nil {
			return isVerified, nil
		}
		if failure.defect, err = splitFileError(err); err != nil {
			return false, err
		}
		failureCount := max(len(current.failures)+1, len(current.previousFailures))
		failure.retryAt = time.Now().Add(searchPauseFactor * time.Since(start) * time.Duration(failureCount))
	}
	current.failures[name] = failure
	return hasReadFile, nil
}

// findDefects returns the errors of the newest files in failures that hold needed sequences and have no replacement:
// that of an invalid file, and that of one whose failure may be transient.
func (m manager) findDefects(failures map[archive.FileRange]fileFailure, needed storage.Ranges) (invalid, transient error) {
	needed = needed.Subtract(m.archive.ListRanges())
	for _, name := range slices.SortedFunc(maps.Keys(failures), func(a, b archive.FileRange) int { return cmp.Compare(a.First, b.First) }) {
		switch defect := failures[name].defect; {
		case defect == nil || len(needed.Intersect(name.ToRanges())) == 0:
		case archive.IsInvalid(defect):
			invalid = defect
		default:
			transient = defect
		}
	}
	return invalid, transient
}
