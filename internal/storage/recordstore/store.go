// Package recordstore keeps immutable records on disk and finds them by key, in constant memory.
//
// Records are appended to the log of their partition. An index, which is derived from the logs, maps
// the hash of each key to the location of its record. It is a trie over the hash whose nodes hold
// immutable sorted runs; the newest entries are in memory. A manifest names everything that is
// durable, so after a crash the store is as it was after some earlier Append.
//
// The manifest is signed and holds the hashes of all files, whose pages are verified at every read. So a copy
// of a store opens as quickly as the original, and nothing is trusted for its name or location.
//
// A lookup of an absent key reads one filter block for each level of the trie, and a level holds 16
// times as much as the one above it. See journal/id-index.md.
package recordstore

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/wait"
)

// DefaultReadErrorTimeout is the Options.ReadErrorTimeout of NewOptions.
const DefaultReadErrorTimeout = 20 * time.Second

// Partition is a set of records that are dropped together. Partition 0 is never dropped.
type Partition uint16

func (p Partition) isDropped(cutoff Partition) bool { return p != 0 && p < cutoff }

// Record is a value of at most MaxValueSize bytes in a partition.
type Record struct {
	Partition Partition
	Value     []byte
	// Keys, unless it is nil, is the result of Options.ListKeys for Value, and saves Append that call.
	Keys []string
}

// Options configure a Store.
type Options struct {
	// ListKeys returns the distinct keys of a value. It must be safe for concurrent use.
	ListKeys func(value []byte) ([]string, error)
	// ListAddedKeys, unless it is nil, returns those keys of ListKeys that releases up to v0.4.0 do not index. See AddKeys.
	ListAddedKeys func(value []byte) ([]string, error)
	// GetReplacementID, unless it is nil, returns a non-empty ID for a value that lookups no longer need once its partition has
	// a later value with the same ID and key. Merges may then remove it from the index of that key. It stays in the log.
	GetReplacementID func(value []byte) string
	// SyncInterval is the time between two automatic calls of Sync.
	SyncInterval time.Duration
	// ReadErrorTimeout is how long an I/O error must last to count as damage, which loses the index or the whole store.
	ReadErrorTimeout time.Duration
	// From SyncEntries index entries in memory, Append starts a sync in the background. From MaxMemoryEntries it
	// calls Sync. A SyncEntries of 0 starts none.
	SyncEntries, MaxMemoryEntries int
	// MaxNodeEntries is the number of index entries from which a node moves them to its children.
	MaxNodeEntries uint64
	// IsReadRarely lets the nodes below the root keep several runs. Merges then write half as much, and a lookup
	// reads about twice as many filters.
	IsReadRarely bool
	// MaxOpenFiles is divided between the runs that stay open (half), lookups (a quarter), and writes and
	// merges. Those need up to about 30 files, whatever the limit.
	MaxOpenFiles int
	// GetKey returns the key that signs manifests, and the only one whose signature is trusted. It may be nil.
	GetKey func() ed25519.PrivateKey
	// ProvesAfterKeyChange treats a store that Open has trusted for its signature like a restored one: a change of the key makes
	// it unusable. It is for an owner that cannot tell a rotation from the replacement of a suspended key.
	ProvesAfterKeyChange bool
	// Purpose distinguishes the stores of one key.
	Purpose string
	// Source, unless it is nil, supplies the pages that are missing or damaged.
	Source pagefile.Source
	// IsLoadingPaused, unless it is nil, keeps the background task from verifying and downloading pages.
	IsLoadingPaused func() bool
	// FileSystem, unless it is nil, replaces the store's directory.
	FileSystem storage.FileSystem
}

// NewOptions returns the options with which three levels hold 2 billion keys, and five 550 billion.
func NewOptions(listKeys func(value []byte) ([]string, error), maxOpenFiles int) Options {
	return Options{
		ListKeys: listKeys, SyncInterval: time.Second, ReadErrorTimeout: DefaultReadErrorTimeout,
		SyncEntries: 1 << 18, MaxMemoryEntries: 1 << 19, MaxNodeEntries: 1 << 23, MaxOpenFiles: maxOpenFiles,
	}
}

// Store is safe for concurrent use, except that Append, DropPartitionsBefore and Close must be called
// one at a time.
type Store struct {
	directory string
	options   Options
	pageFiles *pagefile.Directory
	loader    *loader
	isTrusted atomic.Bool
	// lacksAddedKeys is cleared only once the entries of AddKeys are in manifest.
	lacksAddedKeys atomic.Bool
	// restoreSigner has the key of MarkTrustedUntilRotation.
	restoreSigner atomic.Pointer[signer]
	// initialSigner had signed the manifest when the store was opened.
	initialSigner    signer
	initialSignature ManifestSignature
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
	// spareTable is empty, and replaces active at the next flush. syncMutex guards it.
	spareTable *memoryTable

	// appendMutex is held while the logs are written.
	appendMutex      sync.Mutex
	unsyncedSegments map[string]*segmentWriter
	hasChanged       bool
	appendBuffers    appendBuffers

	// manifestMutex guards manifest, which equals the file, and the isMerging field of its runs.
	manifestMutex sync.Mutex
	manifest      manifest
	// signer has signed manifest.
	signer signer

	// trieMutex is never held during I/O. Until Close sets trie to nil, only a holder of manifestMutex replaces it.
	trieMutex sync.RWMutex
	trie      trie

	// memoryMutex is never held during I/O. Only a holder of appendMutex changes content and active,
	// and only a holder of syncMutex changes pending.
	memoryMutex sync.RWMutex
	content     content
	active      *memoryTable
	pending     *flush
	// files holds the files of manifest and those that are being written, by name.
	files map[string]*pagefile.File
}

// getFile returns nil if the store has no file called name.
func (s *Store) getFile(name string) *pagefile.File {
	s.memoryMutex.RLock()
	defer s.memoryMutex.RUnlock()
	return s.files[name]
}

// addFile returns the file called name, which is empty unless the store has it already.
func (s *Store) addFile(name string) *pagefile.File {
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	if s.files[name] == nil {
		s.files[name] = s.pageFiles.NewFile(name, pagefile.Description{})
	}
	return s.files[name]
}

// removeFile deletes a file that the durable manifest does not name, once no snapshot needs it.
func (s *Store) removeFile(name string) {
	s.memoryMutex.Lock()
	file := s.files[name]
	delete(s.files, name)
	s.memoryMutex.Unlock()
	file.DropReference()
}

func (s *Store) getContent() content {
	s.memoryMutex.RLock()
	defer s.memoryMutex.RUnlock()
	return s.content
}

// GetState returns the state of the latest change, which is empty in a new store.
func (s *Store) GetState() []byte { return s.getContent().state }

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
	if s.failures.setChangeResult(err) != nil {
		return err
	}
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.content, s.hasChanged = next, true
	if s.active.addEntries(entries); s.options.SyncEntries > 0 && len(s.active.entries) >= s.options.SyncEntries {
		wait.Notify(s.syncRequests)
	}
	return nil
}

// indexLogs adds the records that the index lacks.
func (s *Store) indexLogs(ctx context.Context) error {
	const batchSize = 4096
	for partition, sizes := range s.getContent().logs {
		var entries []entry
		err := s.scanLog(ctx, newLocation(partition, sizes.indexedSize), sizes.size, func(start, end location, value []byte) (err error) {
			if entries, err = s.appendEntries(entries, Record{Value: value}, start); err != nil {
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
	for partition := range s.getContent().logs {
		if err := s.ScanPartition(ctx, partition, visit); err != nil {
			return err
		}
	}
	return nil
}

// ScanPartition is Scan for one partition.
func (s *Store) ScanPartition(ctx context.Context, partition Partition, visit func(Record) error) error {
	return s.failures.keepIfPermanent(s.scanLog(ctx, newLocation(partition, 0), s.getContent().logs[partition].size, func(_, _ location, value []byte) error {
		return visit(Record{Partition: partition, Value: value})
	}))
}

// HashRecords returns a hash of the durable records and state, which a rebuild of the index does not change.
func (s *Store) HashRecords() protocol.Hash {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	return sha256.Sum256(protocol.Encode(new(s.manifest.omitIndex())))
}

// Statistics are the sizes of a store.
type Statistics struct {
	// KeyCount counts the durable index entries, including those of dropped records that await a merge.
	KeyCount uint64
	// DiskSize is in bytes. It includes RecordSize and FilterSize.
	DiskSize, RecordSize, FilterSize uint64
	// UnverifiedSize is the number of bytes that the background task has yet to verify or download.
	UnverifiedSize uint64
}

func (s *Statistics) addLogs(logs map[Partition]logSizes) {
	for _, sizes := range logs {
		s.RecordSize, s.DiskSize = s.RecordSize+sizes.size, s.DiskSize+sizes.size
	}
}

func (s *Statistics) addRuns(runs []*run) {
	for _, r := range runs {
		s.KeyCount += r.entryCount
		s.FilterSize += uint64(r.getFiltersSize())
		s.DiskSize += uint64(r.getFiltersSize()) + r.entryCount*entrySize
	}
}

// GetStatistics returns the current sizes.
func (s *Store) GetStatistics() Statistics {
	statistics := Statistics{UnverifiedSize: uint64(s.loader.remainingSize.Load())}
	statistics.addLogs(s.getContent().logs)
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	for _, runs := range s.trie {
		statistics.addRuns(runs)
	}
	return statistics
}

// IsLoadingFilters reports whether the background task has yet to load what most lookups need.
func (s *Store) IsLoadingFilters() bool { return s.loader.isUrgent.Load() && s.GetFailure() == nil }

// GetFailure returns the error that made the store unusable, or else those of the latest attempts to
// append, to sync, to merge and to load pages, which are repeated.
func (s *Store) GetFailure() error { return cmp.Or(s.checkUsable(), s.failures.getCurrent()) }

// MarkDamaged makes the store unusable because the caller found its records wrong. It returns ErrDamaged with cause.
func (s *Store) MarkDamaged(cause error) error {
	return s.failures.keepIfPermanent(fmt.Errorf("%w: %w", ErrDamaged, cause))
}

// Close makes every change durable, unless the store is unusable or that needs a download. Further calls do nothing.
func (s *Store) Close() error {
	s.stopWorkers()
	s.pageFiles.CancelDownloads()
	s.workers.Wait()
	if s.trie == nil {
		return nil
	}
	err := s.Sync()
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	_ = s.failures.keepIfPermanent(errClosed)
	if s.pageFiles.Close(); s.pending != nil {
		err = errors.Join(err, closeSegments(s.pending.segments))
	}
	s.trieMutex.Lock()
	s.trie = nil
	s.trieMutex.Unlock()
	return errors.Join(err, closeSegments(s.unsyncedSegments), closeRuns(s.manifest.runs))
}
