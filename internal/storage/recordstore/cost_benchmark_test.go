package recordstore

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

var (
	costRecordCount = flag.Int("records", 2_000_000, "number of records that BenchmarkCost appends")
	isReadRarely    = flag.Bool("read-rarely", false, "give BenchmarkCost the options of the incoming index")
)

const (
	costKeySize, costValueSize = 36, 110
	costBatchSize              = 100
	// costRecordsPerSync is one second of the standard load.
	costRecordsPerSync = 40_000
	costLookupCount    = 200_000
)

func newCostValue(number int) []byte {
	value := make([]byte, costValueSize)
	binary.LittleEndian.PutUint64(value, uint64(number))
	return value
}

// reportCPUTime reports the CPU time of the process during run, divided by itemCount.
func reportCPUTime(b *testing.B, unit string, itemCount int, run func()) {
	readCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	startTime := readCPUTime()
	run()
	b.ReportMetric(float64(readCPUTime()-startTime)/float64(itemCount), unit)
}

func fillCostStore(b *testing.B, s *Store) {
	records := make([]Record, costBatchSize)
	for index := range records {
		records[index] = Record{Partition: 1, Value: newCostValue(0)}
	}
	for first := 0; first < *costRecordCount; first += costBatchSize {
		for index := range records {
			binary.LittleEndian.PutUint64(records[index].Value, uint64(first+index))
		}
		require.NoError(b, s.Append(records, nil))
		if first%costRecordsPerSync == 0 {
			require.NoError(b, errors.Join(s.Sync(), s.compactNodes(b.Context(), func(node) bool { return true })))
		}
	}
}

// reportLookupCost looks up the keys of random records among the rangeSize from first on, or of consecutive ones if rangeSize is 0.
func reportLookupCost(b *testing.B, s *Store, unit string, first, rangeSize int) {
	keys := make([]string, costLookupCount)
	for index := range keys {
		offset := index
		if rangeSize > 0 {
			offset = rand.IntN(rangeSize)
		}
		keys[index] = string(newCostValue(first + offset)[:costKeySize])
	}
	reportCPUTime(b, unit, len(keys), func() {
		for rest := keys; len(rest) > 0; rest = rest[costBatchSize:] {
			found, err := s.Find(rest[:costBatchSize])
			require.NoError(b, err)
			for index, values := range found {
				if isPresent := first < *costRecordCount; isPresent != (len(values) == 1) {
					b.Fatalf("key %x has %d values", rest[index], len(values))
				}
			}
		}
	})
}

// BenchmarkCost reports the CPU time of an append, with its share of syncs and merges, and of lookups.
func BenchmarkCost(b *testing.B) {
	options := NewOptions(func(value []byte) ([]string, error) { return []string{string(value[:costKeySize])}, nil }, 1000)
	options.SyncInterval = time.Hour
	options.IsReadRarely = *isReadRarely
	for b.Loop() {
		s, err := Open(b.Context(), b.TempDir(), options)
		require.NoError(b, err)
		reportCPUTime(b, "ns/append", *costRecordCount, func() { fillCostStore(b, s) })
		recentCount := min(*costRecordCount, 10*costRecordsPerSync)
		reportLookupCost(b, s, "ns/absent", *costRecordCount, 1<<40)
		reportLookupCost(b, s, "ns/recent", *costRecordCount-recentCount, recentCount)
		reportLookupCost(b, s, "ns/repeated", max(0, *costRecordCount-costLookupCount), 0)
		reportLookupCost(b, s, "ns/random", 0, *costRecordCount)
		require.NoError(b, s.Close())
	}
}

// BenchmarkAbsentKey is the lookup of BenchmarkCost for absent keys, in an index without records, which fills in seconds.
func BenchmarkAbsentKey(b *testing.B) {
	for b.Loop() {
		s, err := Open(b.Context(), b.TempDir(), NewOptions(nil, 1000))
		require.NoError(b, err)
		require.NoError(b, s.AddRandomEntries(b.Context(), uint64(*costRecordCount)))
		reportLookupCost(b, s, "ns/absent", *costRecordCount, 1<<40)
		require.NoError(b, s.Close())
	}
}
