package recordstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/storage"
)

// The background tasks. The root has its own, because all nodes of a deeper level fill at about one time.
const (
	syncTask = iota
	rootCompactionTask
	innerCompactionTask
	loadTask
	fileCheckTask
	taskCount
)

// maxRetryIntervals bounds the delay after repeated failures of a task, in units of SyncInterval.
const maxRetryIntervals = 8

// flush holds the changes that one manifest makes durable.
type flush struct {
	content  content
	table    *memoryTable
	segments map[string]*segmentWriter
	// areSegmentsSynced means that segments are durable and closed.
	areSegmentsSynced bool
}

// Sync makes every earlier change durable.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	err := s.failures.getPermanent()
	if err == nil && s.pending != nil {
		err = s.completeFlush()
	}
	if err == nil && s.beginFlush() {
		err = s.completeFlush()
	}
	return s.failures.setTaskResult(syncTask, err)
}

func (s *Store) beginFlush() (hasChanged bool) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.manifestMutex.Lock()
	next := s.getSigner()
	hasSignerChanged := !s.signer.key.Equal(next.key) || next.key != nil && s.signer.provenance != next.provenance
	s.manifestMutex.Unlock()
	if !s.hasChanged && !hasSignerChanged {
		return false
	}
	for _, segment := range s.unsyncedSegments {
		segment.revision = segment.file.Describe()
	}
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.pending = &flush{content: s.content, table: s.active, segments: s.unsyncedSegments}
	s.active, s.unsyncedSegments, s.hasChanged = s.spareTable, map[string]*segmentWriter{}, false
	return true
}

// syncLogs is not repeated after a failure: the kernel may have discarded the pages that it could not write.
func (s *Store) syncLogs(pending *flush) (err error) {
	if len(pending.segments) == 0 || pending.areSegmentsSynced {
		return nil
	}
	if err := s.options.FileSystem.SyncDirectory(logDirectoryName); err != nil {
		return err
	}
	for _, segment := range pending.segments {
		err = errors.Join(err, segment.output.Sync())
	}
	if err := errors.Join(err, closeSegments(pending.segments)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	pending.areSegmentsSynced = true
	return nil
}

// describeSegments saves the hashes of what has been appended to segments.
func (r *replacement) describeSegments(segments map[string]*segmentWriter) error {
	for name, segment := range segments {
		if err := segment.file.SaveRevision(segment.revision, false); err != nil {
			return err
		}
		r.descriptions[name] = segment.revision.Description
	}
	return nil
}

func (s *Store) completeFlush() error {
	pending := s.pending
	if err := s.syncLogs(pending); err != nil {
		return err
	}
	err := s.replaceRuns(&pending.content, func(r *replacement) error {
		if err := r.describeSegments(pending.segments); err != nil {
			return err
		}
		addedCount := uint64(len(pending.table.entries))
		if addedCount == 0 {
			return nil
		}
		runs := r.reserveRuns(root, s.selectSimilarRuns(addedCount))
		return r.mergeInto(context.Background(), r.addOutput(root, countEntries(runs)+addedCount), runs, []*cursor{pending.table.newSortedCursor()}, pending.content.cutoff)
	})
	if err != nil {
		return err
	}
	s.memoryMutex.Lock()
	s.pending = nil
	s.memoryMutex.Unlock()
	pending.table.removeEntries()
	s.spareTable = pending.table
	return nil
}

func (s *Store) startWorkers(ctx context.Context) {
	tracker := &storage.FileTracker{FileSystem: s.options.FileSystem}
	for task, runTask := range [taskCount]func() error{
		syncTask:            s.Sync,
		rootCompactionTask:  func() error { return s.compactNodes(ctx, func(n node) bool { return n == root }) },
		innerCompactionTask: func() error { return s.compactNodes(ctx, func(n node) bool { return n != root }) },
		loadTask:            func() error { return s.loader.loadRemaining(ctx) },
		fileCheckTask:       func() error { return s.checkFiles(tracker) },
	} {
		s.workers.Go(func() {
			for delay := s.options.SyncInterval; s.waitForTask(ctx, task, delay) == nil && s.failures.getPermanent() == nil; {
				if s.failures.setTaskResult(task, runTask()) == nil {
					delay = s.options.SyncInterval
				} else {
					delay = min(2*delay, maxRetryIntervals*s.options.SyncInterval)
				}
			}
		})
	}
}

// waitForTask returns after delay, or once the task is requested.
func (s *Store) waitForTask(ctx context.Context, task int, delay time.Duration) error {
	var requests <-chan struct{}
	if task == syncTask {
		requests = s.syncRequests
	}
	select {
	case <-requests:
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
