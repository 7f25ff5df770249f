package recordstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentReads bounds the threads that wait for the disk. One call uses at most half of them.
	maxConcurrentReads = 128
	// Starting a goroutine pays for minKeysPerReader keys that need the disk, or minCachedKeysPerReader others.
	minKeysPerReader       = 4
	minCachedKeysPerReader = 128
	// A lookup that takes longer than maxCachedDuration has probably read the disk.
	maxCachedDuration = 50 * time.Microsecond
	// Reading fewer than minSeriesLength values costs less than the probe that tells which of them to skip.
	minSeriesLength = 4
)

func (s *Store) hashKey(key string) uint64 {
	var buffer [64]byte
	digest := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], s.salt), key...))
	return binary.LittleEndian.Uint64(digest[:])
}

func (s *Store) appendEntries(entries []entry, value []byte, start location) ([]entry, error) {
	keys, err := s.options.ListKeys(value)
	for _, key := range keys {
		entries = append(entries, entry{s.hashKey(key), start})
	}
	return entries, err
}

// Find returns for each key the values that have it, in any order.
func (s *Store) Find(keys []string) ([][][]byte, error) {
	return s.FindSelected(keys, func(int, []byte) (isSelected, isLast bool) { return true, false })
}

// ValueFilter sees a value of the key at index. isLast ends the search for that key. Calls for different keys are concurrent.
type ValueFilter func(index int, value []byte) (isSelected, isLast bool)

// FindSelected is Find for the values that filter selects, so a key with many values takes little memory.
func (s *Store) FindSelected(keys []string, filter ValueFilter) ([][][]byte, error) {
	values := make([][][]byte, len(keys))
	err := s.runSearch(len(keys), func(index int, header *bucketHeader) error {
		hash := s.hashKey(keys[index])
		locations, err := s.findLocations(hash, header)
		if err != nil {
			return err
		}
		return s.visitValues(keys[index], hash, locations, func(value []byte) bool {
			isSelected, isLast := filter(index, value)
			if isSelected {
				values[index] = append(values[index], value)
			}
			return isLast
		})
	})
	if err != nil {
		return nil, err
	}
	return values, nil
}

// FindWithSeries visits the values of each key, for keys that may have a long series of values of which only the
// newest matter. The series of a key is its values that also have the key getSeriesKey(key). If visit returns true
// for one, the older ones in its partition may be skipped without a read. No other value is skipped. Calls of
// visit for different keys are concurrent.
func (s *Store) FindWithSeries(keys []string, getSeriesKey func(string) string, visit func(index int, value []byte) (endsSeries bool)) error {
	return s.runSearch(len(keys), func(index int, header *bucketHeader) error {
		key := keys[index]
		hash := s.hashKey(key)
		locations, err := s.findLocations(hash, header)
		if err != nil || len(locations) == 0 {
			return err
		}
		var series []location
		if len(locations) >= minSeriesLength {
			if series, err = s.findLocations(s.hashKey(getSeriesKey(key)), header); err != nil {
				return err
			}
		}
		err = s.visitValues(key, hash, removeLocations(locations, series), func(value []byte) bool {
			visit(index, value)
			return false
		})
		for len(series) > 0 && err == nil {
			var newestFirst []location
			series, newestFirst = cutLastPartition(series)
			slices.Reverse(newestFirst)
			err = s.visitValues(key, hash, newestFirst, func(value []byte) bool { return visit(index, value) })
		}
		return err
	})
}

// removeLocations returns locations without those in the sorted list removed.
func removeLocations(locations, removed []location) []location {
	return slices.DeleteFunc(locations, func(candidate location) bool {
		_, isRemoved := slices.BinarySearch(removed, candidate)
		return isRemoved
	})
}

// cutLastPartition splits sorted locations before the first one in the partition of the last.
func cutLastPartition(locations []location) (before, last []location) {
	partitionStart := newLocation(locations[len(locations)-1].getPartition(), 0)
	index, _ := slices.BinarySearch(locations, partitionStart)
	return locations[:index], locations[index:]
}

// runSearch calls findKey for each index below keyCount, on as many goroutines as the reads need.
func (s *Store) runSearch(keyCount int, findKey func(index int, header *bucketHeader) error) error {
	if err := s.checkUsable(); err != nil || keyCount == 0 {
		return err
	}
	search := &search{store: s, keyCount: keyCount, findKey: findKey}
	s.readSlots <- struct{}{}
	if err := cmp.Or(search.findRemaining(min(keyCount/minKeysPerReader, cap(s.readSlots)/2)-1), search.helpers.Wait()); err != nil {
		// The failure of another task cancels downloads.
		return cmp.Or(s.failures.getPermanent(), s.failures.keepIfPermanent(err))
	}
	return nil
}

var headerPool = sync.Pool{New: func() any { return new(bucketHeader) }}

// search is one call of Find.
type search struct {
	store        *Store
	keyCount     int
	findKey      func(index int, header *bucketHeader) error
	startedCount atomic.Int64
	helpers      errgroup.Group
}

// findRemaining releases a read slot when it returns. It starts up to helperCount goroutines, but only
// for free slots, so that waiting calls take no memory, and only few while the page cache answers.
func (s *search) findRemaining(helperCount int) (err error) {
	defer func() { <-s.store.readSlots }()
	header := headerPool.Get().(*bucketHeader)
	defer headerPool.Put(header)
	reservedCount := max(0, helperCount-s.keyCount/minCachedKeysPerReader)
	for index := s.startedCount.Add(1) - 1; index < int64(s.keyCount) && err == nil; index = s.startedCount.Add(1) - 1 {
		for ; helperCount > reservedCount && s.store.tryAcquireReadSlot(); helperCount-- {
			s.helpers.Go(func() error { return s.findRemaining(0) })
		}
		startTime := time.Now()
		err = s.findKey(int(index), header)
		if time.Since(startTime) > maxCachedDuration {
			reservedCount = 0
		}
	}
	return err
}

func (s *Store) tryAcquireReadSlot() bool {
	select {
	case s.readSlots <- struct{}{}:
		return true
	default:
		return false
	}
}

// visitValues reads the records at locations, which the index has for the hash of key, until visit returns true.
func (s *Store) visitValues(key string, hash uint64, locations []location, visit func(value []byte) (isLast bool)) error {
	for _, start := range locations {
		value, err := s.readValue(start)
		// The partition may have been dropped, and its log deleted, during the lookup.
		if start.getPartition().isDropped(s.getContent().cutoff) {
			continue
		}
		if err != nil {
			return err
		}
		keys, err := s.options.ListKeys(value)
		if err != nil || !slices.ContainsFunc(keys, func(other string) bool { return s.hashKey(other) == hash }) {
			return fmt.Errorf("%w: %s has another record at offset %d than the index", ErrDamaged, start.getSegmentName(), start.getFileOffset())
		}
		if !slices.Contains(keys, key) {
			continue
		}
		isLast := visit(value)
		if isLast {
			break
		}
	}
	return nil
}

// findLocations reads memory before the trie, because entries move in that direction.
func (s *Store) findLocations(hash uint64, header *bucketHeader) (locations []location, err error) {
	s.memoryMutex.RLock()
	locations = s.active.appendLocations(locations, hash)
	if s.pending != nil {
		locations = s.pending.table.appendLocations(locations, hash)
	}
	s.memoryMutex.RUnlock()

	for {
		found, failedRun, err := s.getTrie().appendLocations(locations, hash, header)
		// A merge does not wait for lookups, which may be downloading, before it closes and removes its inputs.
		if failedRun == nil || slices.Contains(s.getTrie()[failedRun.node], failedRun) {
			return found, err
		}
	}
}

func (s *Store) getTrie() trie {
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	return s.trie
}

func (t trie) appendLocations(locations []location, hash uint64, header *bucketHeader) (_ []location, failedRun *run, err error) {
	if t == nil {
		return nil, nil, errClosed
	}
	for depth := range uint8(maxDepth + 1) {
		for _, r := range t[getNode(hash, depth)] {
			if locations, err = r.appendLocations(locations, hash, header); err != nil {
				return nil, r, err
			}
		}
	}
	slices.Sort(locations)
	return slices.Compact(locations), nil, nil
}
