package retention

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	pollInterval = 250 * time.Millisecond
	// failureDelay is the pause after a failure, and the time for which one lasts before it is a problem.
	failureDelay = 5 * time.Second
	// Pruning starts at this fraction of the limit below it, which leaves room for the writes that overlap it.
	headroomDivisor = 4
	maxHeadroom     = 1 << 30
	// maxStaggerFiles is the most by which a replica postpones a file so that another may write it.
	maxStaggerFiles = 2

	// A search lists the archive and verifies new files. The pause after it is searchPauseFactor times as long
	// as its listing and its failed verifications took, so searches cost a fixed share of one core at any age.
	searchPauseFactor = 500
	minSearchPause    = time.Second
	// completeSearchPause is the least pause while no file is missing. Those searches notice removed files.
	completeSearchPause = time.Minute
	// claimantInterval is the period of the check whether other replicas share the archive.
	claimantInterval = 10 * time.Second

	// backfillTimeout is the time without progress after which a gap from block 1 counts as pruned, provided that
	// the history after it has been.
	backfillTimeout = time.Minute
)

// ServiceConfig is what a Service needs of its replica.
type ServiceConfig struct {
	Log     *storage.Store
	Archive *archive.Archive
	Genesis *protocol.Committee
	Self    protocol.MemberID
	// KeepBytes limits the disk space of the log. If it is 0, nothing is archived or deleted.
	KeepBytes int64
	// IsLogFull is set while the log is at its limit and archiving is behind. The backfill then waits.
	IsLogFull *atomic.Bool
	// HasCaughtUp reports whether the replica is in touch with its peers and current, so that it can backfill.
	HasCaughtUp func() bool
	Health      *health.Registry
	Logger      *slog.Logger
}

// service is the state of RunService.
type service struct {
	ServiceConfig
	manager
	failing, invalidFile, overLimit *health.Condition

	// candidates holds the files that the current search has yet to verify.
	candidates   []archive.FileRange
	searchDefect error
	searchCost   time.Duration
	searchedAt   time.Time

	// stalledGapEnd is the end of the gap from block 1 since stalledSince.
	stalledGapEnd protocol.Sequence
	stalledSince  time.Time

	claimantUpdatedAt time.Time
}

// RunService maintains the archive of a running replica until ctx ends. It verifies the files that hold pruned
// history, keeps the signed catalog current and, with a limit, archives and prunes.
func RunService(ctx context.Context, config ServiceConfig) {
	s := &service{
		ServiceConfig: config, manager: manager{config.Log, config.Archive}, searchedAt: time.Now().Add(-minSearchPause),
		failing:     config.Health.Register("archive_failing", health.Warning, failureDelay),
		invalidFile: config.Health.Register("archive_file_invalid", health.Warning, 0),
		overLimit:   config.Health.Register("log_over_limit", health.Warning, time.Minute),
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		var isBusy bool
		err := s.runLocked(ctx, func() (err error) {
			isBusy, err = s.runStep(ctx)
			return err
		})
		switch {
		case ctx.Err() != nil:
			return
		case isBusy:
			delay = 0
		case err != nil:
			delay = failureDelay
		default:
			delay = pollInterval
		}
		s.failing.Report(err)
	}
}

// runStep handles at most one file in each direction. A failure of one task does not stop the others.
func (s *service) runStep(ctx context.Context) (isBusy bool, err error) {
	isSearching, searchErr := s.continueSearch(ctx)
	var limitErr error
	if s.KeepBytes > 0 {
		isBusy, limitErr = s.enforceLimit(ctx)
	}
	return isBusy || isSearching, errors.Join(searchErr, limitErr, s.abandonStalledGap(), s.archive.SynchronizeCatalogs(ctx), s.updateClaimant(ctx))
}

func (s *service) updateClaimant(ctx context.Context) error {
	if len(s.archive.ListRanges()) == 0 || time.Since(s.claimantUpdatedAt) < claimantInterval {
		return nil
	}
	s.claimantUpdatedAt = time.Now()
	return s.archive.UpdateClaimant(ctx)
}

// continueSearch starts a search if one is due, and goes on until it has read one file.
func (s *service) continueSearch(ctx context.Context) (isSearching bool, err error) {
	needed := s.log.ListPrunedRanges()
	if s.KeepBytes > 0 {
		needed = needed.Union(s.listGaps())
	}
	pause := minSearchPause
	if len(needed.Subtract(s.archive.ListRanges())) == 0 {
		pause = completeSearchPause
	}
	start := time.Now()
	if len(s.candidates) == 0 {
		if time.Since(s.searchedAt) < max(pause, searchPauseFactor*s.searchCost) {
			return false, nil
		}
		s.searchCost, s.searchDefect = 0, nil
		s.candidates, err = s.listCandidates(ctx, needed)
	}
	for isVerified := false; len(s.candidates) > 0 && !isVerified && err == nil; s.candidates = s.candidates[1:] {
		fileStart := time.Now()
		if isVerified, err = s.verifyFile(ctx, s.candidates[0], needed); isVerified {
			start = start.Add(time.Since(fileStart))
		}
	}
	s.searchCost, s.searchedAt = s.searchCost+time.Since(start), time.Now()
	switch {
	case errors.Is(err, storage.ErrDamaged):
		s.searchDefect = err
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		s.candidates, s.searchCost = nil, 0
		return false, err
	}
	if len(s.candidates) == 0 {
		s.invalidFile.Report(s.searchDefect)
	}
	return len(s.candidates) > 0, nil
}

// enforceLimit prunes what it can, and archives one file if one is due.
func (s *service) enforceLimit(ctx context.Context) (hasArchived bool, err error) {
	remaining, _, err := s.pruneLog(ctx, s.KeepBytes-min(s.KeepBytes/headroomDivisor, maxHeadroom))
	s.IsLogFull.Store(len(remaining.ranges) > 0)
	var overLimit error
	if remaining.size > s.KeepBytes {
		overLimit = fmt.Errorf("the log takes %d MiB, expected at most %d; %d of its excess blocks are not archived, and a restart needs the others",
			remaining.size>>20, s.KeepBytes>>20, remaining.ranges.Count())
	}
	if s.overLimit.Report(overLimit); err != nil {
		return false, err
	}
	for first, last := range s.log.ListStoredRanges().Subtract(s.archive.ListRanges()).All() {
		name, isDue, err := s.planFile(first, last, remaining.ranges.Max())
		if err != nil {
			return false, err
		}
		if isDue {
			written, err := s.archiveRange(ctx, name)
			if err == nil && written != nil {
				s.Logger.Info("history archived", "file", written.GetFileName())
			}
			return err == nil, err
		}
	}
	return false, nil
}

// planFile returns the next file of the unarchived blocks first to last. A file that the size limit does not
// call for waits until it is complete, and then for the members whose turn to write it comes earlier.
func (s *service) planFile(first, last, excessThrough protocol.Sequence) (name archive.FileRange, isDue bool, err error) {
	files := newLayout(s.Genesis, selectFileWeight(s.KeepBytes))
	end, endWeight, err := files.findFileEnd(s.log, first, last)
	switch {
	case err != nil || first <= excessThrough:
		return archive.FileRange{First: first, Last: end}, true, err
	case !s.listGaps().Contains(first - 1):
	case end == last:
		return name, false, nil
	default:
		return s.planFile(end+1, last, excessThrough) // The backfill has yet to complete the first file.
	}
	memberCount := uint64(s.Genesis.MemberCount())
	turn := (endWeight/files.fileWeight + uint64(s.Self)) % memberCount
	_, newestWeight, err := files.readWeight(s.log, s.log.ListStoredRanges().Max())
	return archive.FileRange{First: first, Last: end}, newestWeight >= endWeight+maxStaggerFiles*files.fileWeight*turn/memberCount, err
}

// abandonStalledGap ends the backfill of a replica that lost its disk after every peer had pruned the oldest
// history. It applies only once the replica has itself pruned the blocks after that history.
func (s *service) abandonStalledGap() error {
	_, last, found := s.listGaps().FindRun(1)
	if !found || last != s.stalledGapEnd || !s.log.ListPrunedRanges().Contains(last+2) || s.IsLogFull.Load() || !s.HasCaughtUp() {
		s.stalledGapEnd, s.stalledSince = last, time.Now()
	}
	if time.Since(s.stalledSince) < backfillTimeout || !s.mayAbandon(last) {
		return nil
	}
	s.Logger.Warn("no peer supplies the oldest history, so it counts as pruned", "last_sequence", last)
	_, err := s.log.Prune(last)
	return err
}
