package recordstore

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	// recordsPerHasher is the number of records whose keys Append hashes on one goroutine.
	recordsPerHasher = 4096
	// An Append of more than maxBufferedRecords frees its buffers.
	maxBufferedRecords = 16 << 10
)

// appendBuffers are reused by the calls of Append.
type appendBuffers struct {
	// starts has the location of each record.
	starts []location
	// frames backs the first logWrite.
	frames  []byte
	entries []entry
}

// Append atomically adds records, which it does not retain, and replaces the caller's state, which it retains. Both
// become durable at the next Sync. After an error nothing has changed.
func (s *Store) Append(records []Record, state []byte) error {
	return s.applyChange(func(next *content) ([]entry, error) {
		buffers := &s.appendBuffers
		if len(records) > maxBufferedRecords {
			buffers = new(appendBuffers)
		}
		next.state = state
		if err := buffers.assignLocations(records, next); err != nil {
			return nil, err
		}
		return s.writeRecords(records, buffers)
	})
}

// assignLocations sets b.starts, and extends the logs of next.
func (b *appendBuffers) assignLocations(records []Record, next *content) error {
	b.starts = slices.Grow(b.starts[:0], len(records))
	var end location
	for index, record := range records {
		if record.Partition.isDropped(next.cutoff) || len(record.Value) > MaxValueSize {
			return fmt.Errorf("record has partition %d and %d bytes, expected partition 0 or at least %d, and at most %d bytes",
				record.Partition, len(record.Value), next.cutoff, MaxValueSize)
		}
		if index == 0 || records[index-1].Partition != record.Partition {
			end = newLocation(record.Partition, next.logs[record.Partition].size)
		}
		b.starts = append(b.starts, end)
		end = end.skipFrame(record.Value)
		if index+1 == len(records) || records[index+1].Partition != record.Partition {
			next.logs[record.Partition] = logSizes{size: end.getOffset(), indexedSize: end.getOffset()}
		}
	}
	return nil
}

// writeRecords writes records at buffers.starts, and returns their index entries.
func (s *Store) writeRecords(records []Record, buffers *appendBuffers) ([]entry, error) {
	ownCount := min(len(records), recordsPerHasher)
	var hashers errgroup.Group
	parts := make([][]entry, max(len(records)-1, 0)/recordsPerHasher)
	for part := range parts {
		first := (part + 1) * recordsPerHasher
		end := min(first+recordsPerHasher, len(records))
		hashers.Go(func() (err error) {
			parts[part], err = s.appendRecordEntries(make([]entry, 0, end-first), records[first:end], buffers.starts[first:end])
			return err
		})
	}
	writes := s.encodeFrames(records, buffers)
	writeErr := s.writeLogs(writes)
	entries, hashErr := s.appendRecordEntries(buffers.entries[:0], records[:ownCount], buffers.starts)
	if err := cmp.Or(writeErr, hashErr, hashers.Wait()); err != nil {
		return nil, err
	}
	s.recordWrites(writes)
	for _, part := range parts {
		entries = append(entries, part...)
	}
	buffers.entries = entries
	return entries, nil
}

// appendRecordEntries appends the index entries of records, which begin at starts.
func (s *Store) appendRecordEntries(entries []entry, records []Record, starts []location) (_ []entry, err error) {
	for index := 0; index < len(records) && err == nil; index++ {
		entries, err = s.appendEntries(entries, records[index], starts[index])
	}
	return entries, err
}

// appendEntries appends the index entries of record, which begins at start.
func (s *Store) appendEntries(entries []entry, record Record, start location) (_ []entry, err error) {
	if record.Keys == nil {
		record.Keys, err = s.options.ListKeys(record.Value)
	}
	for _, key := range record.Keys {
		entries = append(entries, entry{s.hashKey(key), start})
	}
	return entries, err
}
