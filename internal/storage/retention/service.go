package retention

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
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
	// serviceLockTimeout is the time for which a command may hold the lock before that counts as a failure.
	serviceLockTimeout = 45 * time.Second
	// Pruning starts at this fraction of the limit below it, which leaves room for the writes that overlap it.
	headroomDivisor = 4
	maxHeadroom     = 1 << 30
	// maxStaggerFiles is the most by which a replica postpones a file so that another may write it.
	maxStaggerFiles = 2

	// A failed task pauses for failureDelay plus failurePauseFactor times its duration, so that stalled calls leave
	// time for the other tasks.
	failurePauseFactor = 4
	// probeInterval is the period of the check that the archive responds and still holds its files.
	probeInterval = 10 * time.Second
	// firstReadDelay keeps background reads of verified files away from the rejoin that follows a start.
	firstReadDelay = time.Second
	// maxRejoinDelay is how long archiving waits for a replica to catch up. Compression would take half of a slow machine.
	maxRejoinDelay = 10 * time.Second

	// backfillTimeout is the time without progress after which a gap counts as pruned, provided that
	// it is declared offline and later history has been archived or pruned.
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
	// OfflineThrough is Replica.OfflineThrough.
	OfflineThrough protocol.Sequence
	// IsLogFull is set while the log is at its limit and archiving is behind. The backfill then waits.
	IsLogFull *atomic.Bool
	// DelaysPruning is Replica.DelaysPruning.
	DelaysPruning bool
	// HasSpareSpace reports whether the disk has room for a backfill during pruneDelay. Only DelaysPruning needs it.
	HasSpareSpace func() bool
	// HasCaughtUp reports whether the replica is in touch with its peers and current, so that it can backfill.
	HasCaughtUp func() bool
	Health      *health.Registry
	Logger      *slog.Logger
}

// service is the state of RunService.
type service struct {
	ServiceConfig
	manager
	failing                failureReporter
	invalidFile, overLimit *health.Condition

	startedAt time.Time
	// caughtUpAt is startedAt, or when HasCaughtUp last held.
	caughtUpAt time.Time
	tasks      []*task
	search     search
	// firstSearch is closed once continueSearch has run without a failed listing.
	firstSearch chan struct{}
	// transientFileError is that of a file which the last search could not read, and which may be intact.
	transientFileError error
	// hasPendingPrune is set while the log lacks sequences that a prune command has left to the service.
	hasPendingPrune bool
	recentFiles     recentFiles

	// stalledGaps holds the gaps that may be abandoned, and that have not changed since stalledSince.
	stalledGaps  storage.Ranges
	stalledSince time.Time
}

// task is one recurring job of the service. run handles at most one file.
type task struct {
	run func(context.Context) (isBusy bool, err error)
	// interval is the least pause after a run that left nothing to do.
	interval time.Duration
	dueAt    time.Time
	// err is the result of the last run.
	err error
}

// RunService maintains the archive of a running replica until ctx ends. It verifies the files that hold pruned
// history, keeps the signed catalog current and, with a limit, archives and prunes.
func RunService(ctx context.Context, config ServiceConfig) {
	s := newService(config)
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitors.Go(func() { s.monitorArchive(ctx) })
	monitors.Go(func() { s.monitorDamage(ctx) })
	if s.KeepBytes > 0 {
		monitors.Go(func() { s.monitorLog(ctx) })
	}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		var isBusy bool
		err := s.runLocked(ctx, func() error {
			isBusy = s.runDueTasks(ctx)
			return nil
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
		for _, next := range s.tasks {
			err = cmp.Or(err, next.err)
		}
		s.failing.setError(&s.failing.taskError, cmp.Or(err, s.transientFileError))
	}
}

func newService(config ServiceConfig) *service {
	now := time.Now()
	s := &service{
		ServiceConfig: config, manager: manager{config.Log, config.Archive, config.OfflineThrough, serviceLockTimeout},
		startedAt: now, caughtUpAt: now, search: search{endedAt: now.Add(-minSearchPause)}, firstSearch: make(chan struct{}),
		failing:     failureReporter{condition: config.Health.Register("archive_failing", health.Warning, failureDelay)},
		invalidFile: config.Health.Register("archive_file_invalid", health.Warning, 0),
		overLimit:   config.Health.Register("log_over_limit", health.Warning, time.Minute),
	}
	s.tasks = []*task{{run: s.updatePendingPrune}, {run: s.continueSearch}}
	if s.KeepBytes > 0 {
		s.tasks = append(s.tasks, &task{run: s.enforceLimit})
	}
	s.tasks = append(s.tasks,
		&task{run: s.closeDeferredGap, interval: pollInterval, dueAt: now.Add(firstReadDelay)},
		&task{run: func(context.Context) (bool, error) { return false, s.abandonStalledGap() }},
		&task{run: func(ctx context.Context) (bool, error) { return false, s.archive.SynchronizeCatalogs(ctx) }})
	return s
}

// runDueTasks stops at the first failure, so that a stalled store holds the lock for one call only. The other
// tasks run while the failed one pauses.
func (s *service) runDueTasks(ctx context.Context) (isAnyBusy bool) {
	for _, next := range s.tasks {
		start := time.Now()
		if start.Before(next.dueAt) {
			continue
		}
		var isBusy bool
		isBusy, next.err = next.run(ctx)
		s.log.DeferGaps(s.listDeferredGaps())
		switch {
		case next.err != nil:
			next.dueAt = time.Now().Add(min(failureDelay+failurePauseFactor*time.Since(start), time.Minute))
			return false
		case isBusy:
			isAnyBusy = true
		default:
			next.dueAt = time.Now().Add(next.interval)
		}
	}
	return isAnyBusy
}

func (s *service) closeDeferredGap(ctx context.Context) (isBusy bool, err error) {
	if s.closesArchivedGaps() {
		_, _, err = s.closeArchivedGap(ctx) // The next search reports a defect.
	}
	return false, err
}

// enforceLimit prunes what it can, and archives one file if one is due.
func (s *service) enforceLimit(ctx context.Context) (hasArchived bool, err error) {
	s.updateDelayedRanges()
	remaining, _, err := s.pruneLog(ctx, s.getPruningThreshold(), s.listDelayedRanges())
	if err != nil {
		return false, err
	}
	s.reportExcess(remaining)
	if s.isWaitingForRejoin() {
		return false, nil
	}
	for first, last := range s.log.ListStoredRanges().Subtract(s.archive.ListRanges()).All() {
		name, isDue, err := s.planFile(first, last, remaining.ranges.Max())
		if err != nil {
			return false, err
		}
		if isDue {
			s.recentFiles.forgetRanges(name.ToRanges())
			written, err := s.archiveRange(ctx, name)
			if err == nil && written != nil {
				s.Logger.Info("history archived", "file", written.GetFileName())
			}
			return err == nil, err
		}
	}
	return false, nil
}

// isWaitingForRejoin reports whether archiving should leave the CPU time and the disk to a rejoin.
func (s *service) isWaitingForRejoin() bool {
	if s.HasCaughtUp() {
		s.caughtUpAt = time.Now()
		return false
	}
	return !s.IsLogFull.Load() && time.Since(s.caughtUpAt) < maxRejoinDelay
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

// abandonStalledGap ends the backfill of a replica whose disk was lost or restored after every peer had pruned the
// history that it lacks. It applies only once the replica has itself archived or pruned later blocks. A stall does
// not prove that no peer holds it, so the operator must have declared it offline.
func (s *service) abandonStalledGap() error {
	var gaps storage.Ranges
	for first, last := range s.listGaps().All() {
		isFollowedByArchive := s.log.ListPrunedRanges().Contains(last+2) || s.archive.ListRanges().Max() > last
		if last <= s.OfflineThrough && isFollowedByArchive && s.mayAbandon(first, last) {
			gaps = gaps.Union(storage.NewRange(first, last))
		}
	}
	if len(gaps) == 0 || !slices.Equal(gaps, s.stalledGaps) || s.IsLogFull.Load() || !s.HasCaughtUp() {
		s.stalledGaps, s.stalledSince = gaps, time.Now()
	}
	if time.Since(s.stalledSince) < backfillTimeout {
		return nil
	}
	s.Logger.Warn("the oldest history is declared offline and its backfill has stalled, so it counts as pruned", "first_sequence", gaps.Min(), "last_sequence", gaps.Max())
	_, err := s.log.PruneBackedUpRanges(gaps, s.listBackedUpRanges())
	return err
}
