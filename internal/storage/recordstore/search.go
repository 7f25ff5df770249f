package recordstore

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/support/memory"
)

const (
	// maxConcurrentReads bounds the threads that wait for the disk. One call uses at most half of them.
	maxConcurrentReads = 128
	// Starting a goroutine pays for minKeysPerReader keys that need the disk, or minCachedKeysPerReader others.
	minKeysPerReader       = 4
	minCachedKeysPerReader = 512
	// A lookup that takes longer than maxCachedDuration has probably read the disk.
	maxCachedDuration = 50 * time.Microsecond
	// The filters of prefetchedKeyCount keys are loaded into the CPU's cache together.
	prefetchedKeyCount = 64
	// typicalFrameSize is the size of the first read of a record.
	typicalFrameSize = 256
)

// probe is one key of a search.
type probe struct {
	index int
	hash  uint64
	// mayBeRecent is false if neither a memory table nor the root had the hash when the search began.
	mayBeRecent bool
}

// search is one call of Find. It first tests all keys against what is in memory, and then reads files for the rest.
type search struct {
	store        *Store
	probes       []probe
	findKey      func(*keyReader, probe) error
	startedCount atomic.Int64
	helpers      errgroup.Group
}

// keyReader holds the buffers and the open segment of one goroutine of a search.
type keyReader struct {
	store *Store
	// probes backs search.probes of the goroutine that began the search.
	probes  []probe
	header  bucketHeader
	entries []byte
	// segment is that of the latest record, or nil.
	segment *segmentReader
}

var keyReaderPool = sync.Pool{New: func() any { return new(keyReader) }}

// newKeyReader takes over a read slot of the caller.
func (s *Store) newKeyReader() *keyReader {
	reader := keyReaderPool.Get().(*keyReader)
	reader.store = s
	return reader
}

// releaseSlot ends the reads of r.
func (r *keyReader) releaseSlot() {
	r.closeSegment()
	<-r.store.readSlots
	r.store = nil
	// A key with a long series makes one bucket large.
	if cap(r.entries) > streamBufferSize {
		r.entries = nil
	}
}

func (r *keyReader) closeSegment() {
	if r.segment != nil {
		_ = r.segment.file.Close() // It is only read.
		r.segment = nil
	}
}

// runSearch calls findKey for each key that the store may have, on as many goroutines as the reads need.
func (s *Store) runSearch(keys []string, findKey func(*keyReader, probe) error) error {
	if err := s.checkUsable(); err != nil || len(keys) == 0 {
		return err
	}
	s.readSlots <- struct{}{}
	reader := s.newKeyReader()
	defer keyReaderPool.Put(reader)
	err := reader.selectProbes(keys)
	search := &search{store: s, probes: reader.probes, findKey: findKey}
	if err == nil {
		err = search.findRemaining(reader, min(len(search.probes)/minKeysPerReader, cap(s.readSlots)/2)-1)
	}
	reader.releaseSlot()
	if err := cmp.Or(err, search.helpers.Wait()); err != nil {
		// The failure of another task cancels downloads.
		return cmp.Or(s.failures.getPermanent(), s.failures.keepIfPermanent(err))
	}
	return nil
}

// selectProbes sets r.probes to the keys whose absence memory does not prove. Like findLocations, it follows the
// direction in which entries move.
func (r *keyReader) selectProbes(keys []string) error {
	s := r.store
	r.probes = slices.Grow(r.probes[:0], len(keys))
	for index, key := range keys {
		r.probes = append(r.probes, probe{index: index, hash: s.hashKey(key)})
	}
	s.memoryMutex.RLock()
	s.active.markProbes(r.probes)
	if s.pending != nil {
		s.pending.table.markProbes(r.probes)
	}
	s.memoryMutex.RUnlock()
	return s.readTrie(func(current trie) (*run, error) {
		for _, rootRun := range current[root] {
			if err := rootRun.markProbes(r.probes); err != nil {
				return rootRun, err
			}
		}
		if !current.hasInnerNodes() {
			r.probes = slices.DeleteFunc(r.probes, func(p probe) bool { return !p.mayBeRecent })
		}
		return nil, nil
	})
}

// markProbes sets mayBeRecent of the probes that pass the filters of r, which is a run of the root.
func (r *run) markProbes(probes []probe) error {
	headers, err := r.loadHeaders()
	if err != nil {
		return err
	}
	var buffer [2 * prefetchedKeyCount]uintptr
	for chunk := range slices.Chunk(probes, prefetchedKeyCount) {
		addresses := buffer[:0]
		for _, current := range chunk {
			addresses = headers.getHeader(r.getBucket(current.hash)).appendProbedLines(addresses, current.hash)
		}
		memory.Prefetch(addresses)
		for index, current := range chunk {
			if headers.getHeader(r.getBucket(current.hash)).mayContain(current.hash) {
				chunk[index].mayBeRecent = true
			}
		}
	}
	return nil
}

// findRemaining starts up to helperCount goroutines, but only for free slots, so that waiting calls take no memory,
// and only few while the page cache answers.
func (s *search) findRemaining(reader *keyReader, helperCount int) error {
	reservedCount := max(0, helperCount-len(s.probes)/minCachedKeysPerReader)
	startTime, elapsed := time.Now(), time.Duration(0)
	for index := s.startedCount.Add(1) - 1; index < int64(len(s.probes)); index = s.startedCount.Add(1) - 1 {
		for ; helperCount > reservedCount && s.store.tryAcquireReadSlot(); helperCount-- {
			s.helpers.Go(s.runHelper)
		}
		if err := s.findKey(reader, s.probes[index]); err != nil {
			return err
		}
		if reservedCount == 0 {
			continue
		}
		previous := elapsed
		elapsed = time.Since(startTime)
		if elapsed-previous > maxCachedDuration {
			reservedCount = 0
		}
	}
	return nil
}

func (s *search) runHelper() error {
	reader := s.store.newKeyReader()
	defer keyReaderPool.Put(reader)
	defer reader.releaseSlot()
	return s.findRemaining(reader, 0)
}

func (s *Store) tryAcquireReadSlot() bool {
	select {
	case s.readSlots <- struct{}{}:
		return true
	default:
		return false
	}
}

// readTrie calls read with the current trie, and again if a merge has removed the run that read failed on. A merge does
// not wait for lookups, which may be downloading, before it closes and removes its inputs.
func (s *Store) readTrie(read func(trie) (failedRun *run, err error)) error {
	for {
		current := s.getTrie()
		if current == nil {
			return errClosed
		}
		failedRun, err := read(current)
		if failedRun == nil {
			return nil
		}
		if slices.Contains(s.getTrie()[failedRun.node], failedRun) {
			return classifyReadError(err, failedRun.file.GetName())
		}
	}
}

func (s *Store) getTrie() trie {
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	return s.trie
}

// findLocations returns the sorted locations of the entries with the hash of target. It reads memory before the trie,
// and the trie from the root down, because entries move in that direction.
func (r *keyReader) findLocations(target probe) (locations []location, err error) {
	s, firstDepth := r.store, uint8(1)
	if target.mayBeRecent {
		firstDepth = 0
		s.memoryMutex.RLock()
		locations = s.active.appendLocations(locations, target.hash)
		if s.pending != nil {
			locations = s.pending.table.appendLocations(locations, target.hash)
		}
		s.memoryMutex.RUnlock()
	}
	err = s.readTrie(func(current trie) (*run, error) {
		for depth := firstDepth; depth <= maxDepth; depth++ {
			for _, candidate := range current[getNode(target.hash, depth)] {
				extended, err := candidate.appendLocations(locations, target.hash, r)
				if err != nil {
					return candidate, err
				}
				locations = extended
			}
		}
		return nil, nil
	})
	slices.Sort(locations)
	return slices.Compact(locations), err
}

// visitValues reads the records at locations, which the index has for the hash of key, until visit returns true.
func (r *keyReader) visitValues(key string, hash uint64, locations []location, visit func(value []byte) (isLast bool)) error {
	s := r.store
	for _, start := range locations {
		value, err := r.readValue(start)
		// The partition may have been dropped, and its log deleted, during the lookup.
		if start.getPartition().isDropped(s.getContent().cutoff) {
			continue
		}
		if err != nil {
			return err
		}
		keys, err := s.options.ListKeys(value)
		hasKey := err == nil && slices.Contains(keys, key)
		if hasKey && visit(value) {
			break
		}
		hasHash := hasKey || err == nil && slices.ContainsFunc(keys, func(other string) bool { return s.hashKey(other) == hash })
		if !hasHash {
			return fmt.Errorf("%w: %s has another record at offset %d than the index", ErrDamaged, start.getSegmentName(), start.getFileOffset())
		}
	}
	return nil
}

// readValue returns a copy of the value at start.
func (r *keyReader) readValue(start location) ([]byte, error) {
	if r.segment == nil || !r.segment.moveTo(start) {
		r.closeSegment()
		segment, err := r.store.openSegment(start, typicalFrameSize)
		if err != nil {
			return nil, err
		}
		r.segment = segment
	}
	value, err := r.segment.readValue()
	return bytes.Clone(value), err
}
