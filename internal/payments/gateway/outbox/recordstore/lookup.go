package recordstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentReads bounds the threads that wait for the disk. One call uses at most half of them.
	maxConcurrentReads = 128
	// minKeysPerReader is the least work for which starting a goroutine pays.
	minKeysPerReader = 4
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
	if err := s.failures.getPermanent(); err != nil {
		return nil, err
	}
	values := make([][][]byte, len(keys))
	var startedCount atomic.Int64
	findRemaining := func() (err error) {
		s.readSlots <- struct{}{}
		defer func() { <-s.readSlots }()
		var header bucketHeader
		for index := startedCount.Add(1) - 1; index < int64(len(keys)) && err == nil; index = startedCount.Add(1) - 1 {
			values[index], err = s.findValues(keys[index], &header)
		}
		return s.failures.keepIfPermanent(err)
	}
	var group errgroup.Group
	for range min(len(keys)/minKeysPerReader, maxConcurrentReads/2) - 1 {
		group.Go(findRemaining)
	}
	if err := cmp.Or(findRemaining(), group.Wait()); err != nil {
		return nil, err
	}
	return values, nil
}

func (s *Store) findValues(key string, header *bucketHeader) (values [][]byte, err error) {
	hash := s.hashKey(key)
	locations, err := s.findLocations(hash, header)
	if err != nil {
		return nil, err
	}
	for _, start := range locations {
		value, err := s.readValue(start)
		// The partition may have been dropped, and its log deleted, during the lookup.
		if start.getPartition().isDropped(s.getContent().cutoff) {
			continue
		}
		if err != nil {
			return nil, err
		}
		keys, err := s.options.ListKeys(value)
		if err != nil || !slices.ContainsFunc(keys, func(other string) bool { return s.hashKey(other) == hash }) {
			return nil, fmt.Errorf("%w: %s has another record at offset %d than the index", ErrDamaged, s.getSegmentPath(start), start.getFileOffset())
		}
		if slices.Contains(keys, key) {
			values = append(values, value)
		}
	}
	return values, nil
}

// findLocations reads memory before the trie, because entries move in that direction.
func (s *Store) findLocations(hash uint64, header *bucketHeader) (locations []location, err error) {
	s.memoryMutex.RLock()
	locations = s.active.appendLocations(locations, hash)
	if s.pending != nil {
		locations = s.pending.table.appendLocations(locations, hash)
	}
	s.memoryMutex.RUnlock()

	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	if s.trie == nil {
		return nil, errClosed
	}
	for depth := range uint8(maxDepth + 1) {
		for _, r := range s.trie[getNode(hash, depth)] {
			if locations, err = r.appendLocations(locations, hash, header); err != nil {
				return nil, err
			}
		}
	}
	slices.Sort(locations)
	return slices.Compact(locations), nil
}
