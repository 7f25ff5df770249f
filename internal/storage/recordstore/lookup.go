package recordstore

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Reading fewer than minSeriesLength values costs less than the probe that tells which of them to skip.
const minSeriesLength = 4

func (s *Store) hashKey(key string) uint64 {
	var buffer [64]byte
	digest := sha256.Sum256(append(binary.LittleEndian.AppendUint64(buffer[:0], s.salt), key...))
	return binary.LittleEndian.Uint64(digest[:])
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
	err := s.runSearch(keys, func(reader *keyReader, target probe) error {
		index := target.index
		locations, err := reader.findLocations(target)
		if err != nil {
			return err
		}
		return reader.visitValues(keys[index], target.hash, locations, func(value []byte) bool {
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
	return s.runSearch(keys, func(reader *keyReader, target probe) error {
		index := target.index
		key := keys[index]
		locations, err := reader.findLocations(target)
		if err != nil || len(locations) == 0 {
			return err
		}
		var series []location
		if len(locations) >= minSeriesLength {
			if series, err = reader.findLocations(probe{hash: s.hashKey(getSeriesKey(key)), mayBeRecent: true}); err != nil {
				return err
			}
		}
		err = reader.visitValues(key, target.hash, removeLocations(locations, series), func(value []byte) bool {
			visit(index, value)
			return false
		})
		for len(series) > 0 && err == nil {
			var newestFirst []location
			series, newestFirst = cutLastPartition(series)
			slices.Reverse(newestFirst)
			err = reader.visitValues(key, target.hash, newestFirst, func(value []byte) bool { return visit(index, value) })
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
