package retention

import (
	"context"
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
	current, needed := &s.search, s.log.ListPrunedRanges()
	if s.KeepBytes > 0 {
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
		s.invalidFile.Report(s.findDefect(current.failures, needed))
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

// findDefect returns the defect of the newest file in failures that holds needed sequences and has no replacement.
func (m manager) findDefect(failures map[archive.FileRange]fileFailure, needed storage.Ranges) (defect error) {
	var newest archive.FileRange
	needed = needed.Subtract(m.archive.ListRanges())
	for name, failure := range failures {
		if failure.defect != nil && name.First > newest.First && len(needed.Intersect(name.ToRanges())) > 0 {
			newest, defect = name, failure.defect
		}
	}
	return defect
}
