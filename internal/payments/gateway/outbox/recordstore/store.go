// Package recordstore keeps immutable records on disk and finds them by key, in constant memory.
//
// Records are appended to the log of their partition. An index, which is derived from the logs, maps
// the hash of each key to the location of its record. It is a trie over the hash whose nodes hold
// immutable sorted runs; the newest entries are in memory. A manifest names everything that is
// durable, so after a crash the store is as it was after some earlier Append.
//
// A lookup of an absent key reads one filter block for each level of the trie, and a level holds 16
// times as much as the one above it. See journal/id-index.md.
package recordstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// recordsPerHasher is the number of records whose keys Append hashes on one goroutine.
const recordsPerHasher = 4096

// Partition is a set of records that are dropped together. Partition 0 is never dropped.
type Partition uint16

func (p Partition) isDropped(cutoff Partition) bool { return p != 0 && p < cutoff }

// Record is a value of at most MaxValueSize bytes in a partition.
type Record struct {
	Partition Partition
	Value     []byte
}

// Options configure a Store.
type Options struct {
	// ListKeys returns the distinct keys of a value. It must be safe for concurrent use.
	ListKeys func(value []byte) ([]string, error)
	// SyncInterval is the time between two automatic calls of Sync.
	SyncInterval time.Duration
	// From SyncEntries index entries in memory, Append starts a sync in the background. From MaxMemoryEntries it
	// calls Sync. A SyncEntries of 0 starts none.
	SyncEntries, MaxMemoryEntries int
	// MaxNodeEntries is the number of index entries from which a node moves them to its children.
	MaxNodeEntries uint64
	// MaxOpenFiles is divided between the runs that stay open (half), lookups (a quarter), and writes and
	// merges. Those need up to about 30 files, whatever the limit.
	MaxOpenFiles int
}

// NewOptions returns the options with which three levels hold 2 billion keys, and five 550 billion.
func NewOptions(listKeys func(value []byte) ([]string, error), maxOpenFiles int) Options {
	return Options{ListKeys: listKeys, SyncInterval: time.Second, SyncEntries: 1 << 18, MaxMemoryEntries: 1 << 19, MaxNodeEntries: 1 << 23, MaxOpenFiles: maxOpenFiles}
}

// Store is safe for concurrent use, except that Append, DropPartitionsBefore and Close must be called
// one at a time.
type Store struct {
	directory string
	options   Options
	// salt is random. It is part of every key's hash and every record's checksum.
	salt        uint64
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	readSlots   chan struct{}
	failures    failures
	// syncRequests starts the background sync early, unless it is running.
	syncRequests chan struct{}

	// The mutexes are declared in the order in which they are acquired.
	syncMutex sync.Mutex
	// removedCutoff is the cutoff before which no log has files.
	removedCutoff Partition

	// appendMutex is held while the logs are written.
	appendMutex   sync.Mutex
	unsyncedFiles map[string]*os.File
	hasChanged    bool

	// manifestMutex guards manifest, which equals the file, and the isMerging field of its runs.
	manifestMutex sync.Mutex
	manifest      manifest

	// trieMutex is held for reading while a run of trie is read. Until Close sets trie to nil, only a
	// holder of manifestMutex replaces it.
	trieMutex sync.RWMutex
	trie      trie

	// memoryMutex is never held during I/O. Only a holder of appendMutex changes content and active,
	// and only a holder of syncMutex changes pending.
	memoryMutex sync.RWMutex
	content     content
	active      *memoryTable
	pending     *checkpoint
}

// Open opens or creates the store in directory, which nothing else may use. It rebuilds an index that
// lacks files, and resumes that work if ctx ended it before.
func Open(ctx context.Context, directory string, options Options) (*Store, error) {
	s, err := openStore(ctx, directory, options)
	if errors.Is(err, ErrIndexDamaged) {
		if err = DiscardIndex(directory); err == nil {
			return openStore(ctx, directory, options)
		}
	}
	return s, err
}

func openStore(ctx context.Context, directory string, options Options) (*Store, error) {
	stored, err := loadOrCreateManifest(directory)
	if err != nil {
		return nil, err
	}
	s := &Store{
		directory: directory, options: options, salt: stored.salt, removedCutoff: stored.cutoff, readSlots: make(chan struct{}, max(1, min(maxConcurrentReads, options.MaxOpenFiles/4))),
		unsyncedFiles: make(map[string]*os.File), manifest: stored, trie: newTrie(stored.runs), content: stored.content, active: &memoryTable{},
		syncRequests: make(chan struct{}),
	}
	if err := errors.Join(s.removeUnlistedRuns(), s.removeDroppedLogs(stored.cutoff)); err != nil {
		return nil, err
	}
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	s.stopWorkers = stopWorkers
	if err = s.openRuns(stored.runs); err == nil {
		s.startWorkers(workerContext)
		err = s.indexLogs(ctx)
	}
	if err != nil {
		_ = s.Close() // It repeats err, or fails to save progress that the next Open makes again.
		return nil, err
	}
	return s, nil
}

func (s *Store) getContent() content {
	s.memoryMutex.RLock()
	defer s.memoryMutex.RUnlock()
	return s.content
}

// GetState returns the state of the latest change, which is empty in a new store.
func (s *Store) GetState() []byte { return s.getContent().state }

// Append atomically adds records and replaces the caller's state, which it retains. Both become
// durable at the next Sync. After an error nothing has changed.
func (s *Store) Append(records []Record, state []byte) error {
	return s.applyChange(func(next *content) ([]entry, error) {
		next.state = state
		starts := make([]location, len(records))
		for index, record := range records {
			if record.Partition.isDropped(next.cutoff) || len(record.Value) > MaxValueSize {
				return nil, fmt.Errorf("record has partition %d and %d bytes, expected partition 0 or at least %d, and at most %d bytes",
					record.Partition, len(record.Value), next.cutoff, MaxValueSize)
			}
			starts[index] = newLocation(record.Partition, next.logs[record.Partition].size)
			size := starts[index].skipFrame(record.Value).getOffset()
			next.logs[record.Partition] = logSizes{size: size, indexedSize: size}
		}
		var hashers errgroup.Group
		parts := make([][]entry, len(records)/recordsPerHasher+1)
		hashPart := func(part int) (err error) {
			first, end := part*recordsPerHasher, min((part+1)*recordsPerHasher, len(records))
			entries := make([]entry, 0, end-first)
			for index := first; index < end && err == nil; index++ {
				entries, err = s.appendEntries(entries, records[index].Value, starts[index])
			}
			parts[part] = entries
			return err
		}
		for part := range len(parts) - 1 {
			hashers.Go(func() error { return hashPart(part) })
		}
		err := cmp.Or(s.writeLogs(s.encodeFrames(records, starts, next)), hashPart(len(parts)-1), hashers.Wait())
		return slices.Concat(parts...), err
	})
}

// DropPartitionsBefore atomically drops the partitions from 1 to cutoff-1, and replaces the
// caller's state. The next Sync deletes their logs, and merges leave out their index entries.
func (s *Store) DropPartitionsBefore(cutoff Partition, state []byte) error {
	return s.applyChange(func(next *content) ([]entry, error) {
		next.state, next.cutoff = state, max(next.cutoff, cutoff)
		maps.DeleteFunc(next.logs, func(partition Partition, _ logSizes) bool { return partition.isDropped(cutoff) })
		return nil, nil
	})
}

// applyChange lets change edit a copy of the content. If it succeeds, that copy and the returned index
// entries become visible together.
func (s *Store) applyChange(change func(next *content) ([]entry, error)) error {
	s.memoryMutex.RLock()
	isFull := len(s.active.entries) >= s.options.MaxMemoryEntries
	s.memoryMutex.RUnlock()
	err := s.failures.getPermanent()
	if err == nil && isFull {
		err = s.Sync()
	}
	if err != nil {
		return err
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	next := s.content
	next.logs = maps.Clone(next.logs)
	entries, err := change(&next)
	if err != nil {
		return err
	}
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.content, s.hasChanged = next, true
	if s.active.addEntries(entries); s.options.SyncEntries > 0 && len(s.active.entries) >= s.options.SyncEntries {
		select {
		case s.syncRequests <- struct{}{}:
		default:
		}
	}
	return nil
}

// indexLogs adds the records that the index lacks.
func (s *Store) indexLogs(ctx context.Context) error {
	const batchSize = 4096
	for partition, sizes := range s.getContent().logs {
		var entries []entry
		err := s.scanLog(ctx, newLocation(partition, sizes.indexedSize), sizes.size, func(start, end location, value []byte) (err error) {
			if entries, err = s.appendEntries(entries, value, start); err != nil {
				return fmt.Errorf("%w: %w", ErrDamaged, err)
			}
			if len(entries) < batchSize && end.getOffset() < sizes.size {
				return nil
			}
			batch := entries
			entries = entries[:0]
			return s.applyChange(func(next *content) ([]entry, error) {
				next.logs[partition] = logSizes{size: sizes.size, indexedSize: end.getOffset()}
				return batch, nil
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Scan calls visit with every record, those of one partition in the order of Append. The value is valid
// during the call.
func (s *Store) Scan(ctx context.Context, visit func(Record) error) error {
	for partition, sizes := range s.getContent().logs {
		err := s.scanLog(ctx, newLocation(partition, 0), sizes.size, func(_, _ location, value []byte) error {
			return visit(Record{partition, value})
		})
		if err != nil {
			return s.failures.keepIfPermanent(err)
		}
	}
	return nil
}

// Statistics are the sizes of a store.
type Statistics struct {
	// KeyCount counts the durable index entries, including those of dropped records that await a merge.
	KeyCount uint64
	// DiskSize is in bytes.
	DiskSize uint64
}

// GetStatistics returns the current sizes.
func (s *Store) GetStatistics() (statistics Statistics) {
	for _, sizes := range s.getContent().logs {
		statistics.DiskSize += sizes.size
	}
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	for _, runs := range s.trie {
		for _, r := range runs {
			statistics.KeyCount += r.entryCount
			statistics.DiskSize += uint64(r.getEntryOffset(r.entryCount))
		}
	}
	return statistics
}

// GetFailure returns the error that made the store unusable, or else those of the latest attempts to
// sync and to merge, which are repeated.
func (s *Store) GetFailure() error { return s.failures.getCurrent() }

// MarkDamaged makes the store unusable because the caller found its records wrong. It returns ErrDamaged with cause.
func (s *Store) MarkDamaged(cause error) error {
	return s.failures.keepIfPermanent(fmt.Errorf("%w: %w", ErrDamaged, cause))
}

// Close makes every change durable, unless the store is unusable. Further calls do nothing.
func (s *Store) Close() error {
	s.stopWorkers()
	s.workers.Wait()
	if s.trie == nil {
		return nil
	}
	err := s.Sync()
	_ = s.failures.keepIfPermanent(errClosed)
	if s.pending != nil {
		err = errors.Join(err, closeFiles(s.pending.files))
	}
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	s.trie = nil
	return errors.Join(err, closeFiles(s.unsyncedFiles), closeRuns(s.manifest.runs))
}
