package recordstore

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func countOpenRunFiles(s *Store) int {
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	fileIDs := map[uint64]bool{}
	for _, runs := range s.trie {
		for _, r := range runs {
			if r.reader != nil {
				fileIDs[r.fileID] = true
			}
		}
	}
	return len(fileIDs)
}

// The index has the days of the soak hour, and a window that fills the second level of its trie.
func TestOpenFilesOfAnIndexStopGrowingWithItsWindow(t *testing.T) {
	const dayCount, windowDayCount, syncsPerDay, recordsPerSync = 24, 8, 3, 80
	options := newTestOptions(time.Hour)
	options.FileSystem = memoryfs.New()
	options.IsReadRarely = true
	s, err := Open(t.Context(), "", options)
	require.NoError(t, err)
	defer s.Close()
	var fileCounts []int
	for day := range dayCount {
		for syncIndex := range syncsPerDay {
			records := make([]Record, recordsPerSync)
			for index := range records {
				number := (day*syncsPerDay+syncIndex)*recordsPerSync + index
				records[index] = Record{Partition: Partition(day + 1), Value: []byte(formatValue(number))}
			}
			require.NoError(t, s.Append(records, nil))
			require.NoError(t, compactAll(t, s))
		}
		require.NoError(t, s.DropPartitionsBefore(Partition(max(day+2-windowDayCount, 0)), nil))
		fileCounts = append(fileCounts, countOpenRunFiles(s))
	}
	// This is the soak test's bound for the open files of a gateway.
	requireFlat := func(t testing.TB, baselineDay int) {
		if baseline, last := fileCounts[baselineDay], fileCounts[dayCount-1]; last > baseline*5/4+10 {
			t.Errorf("the open files by day are %v, expected no growth after day %d", fileCounts, baselineDay)
		}
	}
	requireFlat(t, windowDayCount+2)
	knownbug.ExpectFailure(t, "H2030", func(t testing.TB) { requireFlat(t, 1) })
}
