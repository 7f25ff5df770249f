package recordstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/support/wait"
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

// memoryTable holds the index entries that are in no run.
type memoryTable struct {
	entries []entry
	// newest maps a hash to its last entry, and previous links each entry to the one before it with the
	// same hash. Both hold an index plus 1.
	newest   map[uint64]int32
	previous []int32
}

func newMemoryTable() *memoryTable { return &memoryTable{newest: make(map[uint64]int32)} }

func (t *memoryTable) addEntries(entries []entry) {
	for _, e := range entries {
		t.entries, t.previous = append(t.entries, e), append(t.previous, t.newest[e.hash])
		t.newest[e.hash] = int32(len(t.entries))
	}
}

func (t *memoryTable) appendLocations(locations []location, hash uint64) []location {
	for number := t.newest[hash]; number > 0; number = t.previous[number-1] {
		locations = append(locations, t.entries[number-1].location)
	}
	return locations
}

// newSortedCursor does not change entries.
func newSortedCursor(entries []entry) *cursor {
	sorted := slices.Clone(entries)
	slices.SortFunc(sorted, func(a, b entry) int { return cmp.Compare(a.hash, b.hash) })
	encoded := make([]byte, 0, len(sorted)*entrySize)
	for _, e := range sorted {
		encoded = appendEntry(encoded, e)
	}
	return &cursor{entries: encoded}
}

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
	s.active, s.unsyncedFiles, s.hasChanged = newMemoryTable(), make(map[string]*os.File), false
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
		return r.mergeInto(context.Background(), root, runs, []*cursor{newSortedCursor(pending.table.entries)}, addedCount, pending.content.cutoff)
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
			for delay := s.options.SyncInterval; wait.Sleep(ctx, delay) == nil && s.failures.getPermanent() == nil; {
				if s.failures.setTaskResult(task, runTask()) == nil {
					delay = s.options.SyncInterval
				} else {
					delay = min(2*delay, maxRetryIntervals*s.options.SyncInterval)
				}
			}
		})
	}
}
