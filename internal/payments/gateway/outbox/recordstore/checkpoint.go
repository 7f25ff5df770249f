package recordstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
)

// The background tasks. The root has its own, because all nodes of a deeper level fill at about one time.
const (
	syncTask = iota
	rootCompactionTask
	innerCompactionTask
	taskCount
)

const (
	// rootSizeRatio is the least ratio between the sizes of two consecutive runs of the root.
	rootSizeRatio = 4
	// maxRetryIntervals bounds the delay after repeated failures of a task, in units of SyncInterval.
	maxRetryIntervals = 8
)

// checkpoint holds the changes that one manifest makes durable.
type checkpoint struct {
	content content
	table   *memoryTable
	files   map[string]*os.File
}

// Sync makes every earlier change durable.
func (s *Store) Sync() error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	err := s.failures.getPermanent()
	if err == nil && s.pending != nil {
		err = s.completeCheckpoint()
	}
	if err == nil && s.beginCheckpoint() {
		err = s.completeCheckpoint()
	}
	return s.failures.setTaskResult(syncTask, err)
}

func (s *Store) beginCheckpoint() (hasChanged bool) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if !s.hasChanged {
		return false
	}
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.pending = &checkpoint{content: s.content, table: s.active, files: s.unsyncedFiles}
	s.active, s.unsyncedFiles, s.hasChanged = &memoryTable{}, make(map[string]*os.File), false
	return true
}

// syncLogs is not repeated after a failure: the kernel may have discarded the pages that it could not write.
func (s *Store) syncLogs(files map[string]*os.File) (err error) {
	if len(files) == 0 {
		return nil
	}
	if err := durablefile.Sync(filepath.Join(s.directory, logDirectoryName)); err != nil {
		return err
	}
	for _, file := range files {
		err = errors.Join(err, file.Sync())
	}
	if err := errors.Join(err, closeFiles(files)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return nil
}

func (s *Store) completeCheckpoint() error {
	pending := s.pending
	if err := s.syncLogs(pending.files); err != nil {
		return err
	}
	err := s.replaceRuns(&pending.content, func(r *replacement) error {
		addedCount := uint64(len(pending.table.entries))
		if addedCount == 0 {
			return nil
		}
		mergedCount := addedCount
		runs := r.reserveRuns(root, func(older *run) bool {
			isSimilar := older.entryCount < rootSizeRatio*mergedCount
			mergedCount += older.entryCount
			return isSimilar && mergedCount < s.options.MaxNodeEntries
		})
		return r.mergeInto(context.Background(), r.addOutput(root, countEntries(runs)+addedCount), runs, []*cursor{pending.table.newSortedCursor()}, pending.content.cutoff)
	})
	if err != nil {
		return err
	}
	s.memoryMutex.Lock()
	s.pending = nil
	s.memoryMutex.Unlock()
	if pending.content.cutoff == s.removedCutoff {
		return nil
	}
	s.removedCutoff = pending.content.cutoff
	return s.removeDroppedLogs(s.removedCutoff)
}

func (s *Store) startWorkers(ctx context.Context) {
	for task, runTask := range [taskCount]func() error{
		syncTask:            s.Sync,
		rootCompactionTask:  func() error { return s.compactNodes(ctx, func(n node) bool { return n == root }) },
		innerCompactionTask: func() error { return s.compactNodes(ctx, func(n node) bool { return n != root }) },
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
