package recordstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/testing/require"
)

// newTestOptions gives a trie of three levels for a few thousand records, whose keys are their words.
func newTestOptions(syncInterval time.Duration) Options {
	listWords := func(value []byte) ([]string, error) { return strings.Fields(string(value)), nil }
	return Options{ListKeys: listWords, SyncInterval: syncInterval, MaxMemoryEntries: 500, MaxNodeEntries: 200, MaxOpenFiles: 1000}
}

// openManualStore returns a store whose background tasks do not run.
func openManualStore(t *testing.T, directory string) *Store {
	t.Helper()
	s, err := Open(t.Context(), directory, newTestOptions(time.Hour))
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *Store) getSegmentPath(l location) string {
	return filepath.Join(s.directory, l.getSegmentName())
}

func (s *Store) getRunPath(r *run) string { return filepath.Join(s.directory, r.getFileName()) }

func formatValue(number int) string { return fmt.Sprintf("id-%d alias-%d", number, number) }

// getCount returns the state that appendNumbers stores.
func getCount(s *Store) int {
	count, _ := strconv.Atoi(string(s.GetState()))
	return count
}

// appendNumbers appends the next count records. Record i is in partition i%3.
func appendNumbers(s *Store, count int) error {
	first, records := getCount(s), make([]Record, count)
	for index := range records {
		records[index] = Record{Partition: Partition((first + index) % 3), Value: []byte(formatValue(first + index))}
	}
	return s.Append(records, []byte(strconv.Itoa(first+count)))
}

var errWrongAnswer = errors.New("wrong answer")

// checkNumbers looks up both keys of the records from first to end-1.
func checkNumbers(s *Store, first, end int, isPresent func(number int) bool) error {
	var keys []string
	for number := first; number < end; number++ {
		keys = append(keys, strings.Fields(formatValue(number))...)
	}
	found, err := s.Find(keys)
	for index, values := range found {
		expected := "[]"
		if number := first + index/2; isPresent(number) {
			expected = "[" + formatValue(number) + "]"
		}
		if actual := fmt.Sprintf("%s", values); actual != expected {
			return fmt.Errorf("%w: key %s has %s, expected %s", errWrongAnswer, keys[index], actual, expected)
		}
	}
	return err
}

// checkState requires exactly the records that the state counts.
func checkState(s *Store) error {
	count := getCount(s)
	return checkNumbers(s, 0, count+50, func(number int) bool { return number < count })
}

func compactAll(t *testing.T, s *Store) error {
	return errors.Join(s.Sync(), s.compactNodes(t.Context(), func(node) bool { return true }))
}

func copyDirectory(t *testing.T, source string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

func TestLookupsSeeEveryRecordDuringMerges(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	s, err := Open(t.Context(), directory, newTestOptions(time.Millisecond))
	require.NoError(t, err)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); !isDone.Load(); {
			count := getCount(s)
			first := random.IntN(count + 1)
			if err := checkNumbers(s, first, min(count, first+20), func(int) bool { return true }); err != nil {
				t.Error(err)
				return
			}
		}
	})
	require.WaitUntil(t, time.Minute, "the trie has three levels", func() bool {
		require.NoError(t, appendNumbers(s, 70))
		s.trieMutex.RLock()
		defer s.trieMutex.RUnlock()
		return len(s.trie) > 4*childCount
	})
	isDone.Store(true)
	readers.Wait()
	count := getCount(s)
	require.NoError(t, s.Close())

	s = openManualStore(t, directory)
	require.Equal(t, getCount(s), count)
	require.Equal(t, s.GetStatistics().KeyCount, uint64(2*count))
	require.NoError(t, checkState(s))
}

// All entries have one hash, so they sink to the deepest level, whose files are not kept open.
func TestOneKeyFindsAllItsRecords(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	for range 300 {
		require.NoError(t, s.Append([]Record{{Value: []byte("key")}}, nil))
	}
	for range 2 {
		values, err := s.Find([]string{"key"})
		require.NoError(t, errors.Join(err, compactAll(t, s)))
		require.Equal(t, len(values[0]), 300)
	}
	require.Equal(t, countEntries(s.trie[getNode(s.hashKey("key"), maxDepth)]), 300)
}

func TestRecordsCrossSegmentBoundaries(t *testing.T) {
	t.Parallel()
	s, start := openManualStore(t, t.TempDir()), newLocation(0, segmentSize-100)
	s.content.logs[0] = logSizes{start.getOffset(), start.getOffset()}
	require.NoError(t, errors.Join(appendNumbers(s, 60), s.Sync(), checkState(s)))
	scannedCount := 0
	require.NoError(t, s.scanLog(t.Context(), start, s.content.logs[0].size, func(_, _ location, value []byte) error {
		require.Equal(t, string(value), formatValue(3*scannedCount))
		scannedCount++
		return nil
	}))
	require.Equal(t, scannedCount, 20)
}

func TestCrashRestoresTheLastSync(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(s, 100), s.Sync(), appendNumbers(s, 30)))
	s = openManualStore(t, copyDirectory(t, s.directory))
	require.Equal(t, getCount(s), 100)
	require.NoError(t, errors.Join(checkState(s), appendNumbers(s, 10), checkState(s)))
}

func TestDroppedPartitionsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	s, isKept := openManualStore(t, t.TempDir()), func(number int) bool { return number%3 != 1 }
	require.NoError(t, errors.Join(appendNumbers(s, 300), s.Sync(), s.DropPartitionsBefore(2, s.GetState()), checkNumbers(s, 0, 300, isKept)))
	require.ErrorContains(t, appendNumbers(s, 3), "has partition 1")
	require.NoError(t, errors.Join(compactAll(t, s), s.Close()))
	_, err := os.Stat(s.getSegmentPath(newLocation(1, 0)))
	require.ErrorIs(t, err, fs.ErrNotExist)
	s = openManualStore(t, s.directory)
	require.NoError(t, checkNumbers(s, 0, 300, isKept))
	require.Equal(t, s.GetStatistics().KeyCount, 400)
}

func TestDamageNeverHidesARecord(t *testing.T) {
	t.Parallel()
	const recordCount = 330
	original := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(original, 300), compactAll(t, original), appendNumbers(original, 30), original.Close()))
	random := rand.New(rand.NewPCG(1, 2))
	flipBit := func(data []byte) []byte { data[random.IntN(len(data))] ^= 1 << random.IntN(8); return data }
	clearBlock := func(data []byte) []byte { clear(data[:min(len(data), diskBlockSize)]); return data }
	truncate := func(data []byte) []byte { return data[:len(data)-1] }
	runs := original.manifest.runs
	for path, expected := range map[string]error{
		filepath.Join(original.directory, manifestFileName): nil, original.getSegmentPath(0): ErrDamaged,
		original.getRunPath(runs[0]): ErrIndexDamaged, original.getRunPath(runs[len(runs)-1]): ErrIndexDamaged,
	} {
		damages := append(slices.Repeat([]func([]byte) []byte{flipBit}, 10), clearBlock)
		if expected != nil {
			damages = append(damages, truncate)
		}
		for _, damage := range damages {
			directory := copyDirectory(t, original.directory)
			content, err := os.ReadFile(path)
			require.NoError(t, errors.Join(err, os.WriteFile(directory+strings.TrimPrefix(path, original.directory), damage(content), 0o600)))
			s := openManualStore(t, directory)
			require.Equal(t, getCount(s), recordCount)
			require.ErrorIs(t, checkState(s), expected)
			require.ErrorIs(t, appendNumbers(s, 1), expected)
			require.ErrorIs(t, s.Close(), expected)
		}
	}
}

func TestMergeDoesNotCopyDamage(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(s, 300), s.Sync()))
	damaged := s.trie[root][0]
	content, err := os.ReadFile(s.getRunPath(damaged))
	require.NoError(t, err)
	content[damaged.getEntryOffset(400)] ^= 1
	require.NoError(t, os.WriteFile(s.getRunPath(damaged), content, 0o600))
	require.ErrorIs(t, compactAll(t, s), ErrIndexDamaged)
}

// A file-by-file copy of a running store can hold an old manifest without the runs that it names.
func TestMissingRunsAreRebuiltFromTheRecords(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	require.NoError(t, errors.Join(appendNumbers(s, 50), s.Sync()))
	oldManifest := s.manifest
	require.NoError(t, errors.Join(appendNumbers(s, 300), compactAll(t, s), s.Close(), writeManifest(&s.options, &oldManifest, signer{})))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Open(cancelled, s.directory, s.options)
	require.ErrorIs(t, err, context.Canceled)
	s = openManualStore(t, s.directory)
	require.Equal(t, getCount(s), 50)
	require.NoError(t, checkState(s))
}

func TestAppendToAFullDiskChangesNothing(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	require.NoError(t, os.Symlink("/dev/full", s.getSegmentPath(newLocation(2, 0))))
	require.ErrorIs(t, appendNumbers(s, 3), syscall.ENOSPC)
	require.NoError(t, s.Sync())
	require.ErrorIs(t, s.GetFailure(), syscall.ENOSPC)
	require.Equal(t, getCount(s), 0)
	require.NoError(t, errors.Join(checkState(s), appendNumbers(s, 2), checkState(s), s.GetFailure()))
}

func TestFailedSyncBoundsMemoryAndIsRepeated(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	unwritablePath := filepath.Join(s.directory, manifestFileName+durablefile.PartialSuffix)
	require.NoError(t, errors.Join(os.Mkdir(unwritablePath, 0o700), appendNumbers(s, 10)))
	require.ErrorIs(t, s.Sync(), syscall.EISDIR)
	require.ErrorIs(t, s.GetFailure(), syscall.EISDIR)
	require.NoError(t, appendNumbers(s, s.options.MaxMemoryEntries))
	require.ErrorIs(t, appendNumbers(s, 1), syscall.EISDIR)
	require.NoError(t, errors.Join(checkState(s), os.Remove(unwritablePath), appendNumbers(s, 1), s.GetFailure(), s.Close()))
	s = openManualStore(t, s.directory)
	require.Equal(t, getCount(s), 11+s.options.MaxMemoryEntries)
	require.NoError(t, checkState(s))
}

func TestFilterPassesFewAbsentHashes(t *testing.T) {
	random, passedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100 {
		// The hashes of one bucket share their upper bits.
		var header bucketHeader
		for range getMeanBucketEntries(0) {
			header.addHash(random.Uint64() >> 24)
		}
		for range 1000 {
			if header.mayContain(random.Uint64() >> 24) {
				passedCount++
			}
		}
	}
	if passedCount > 800 {
		t.Errorf("%d of 100000 absent hashes passed, expected at most 800", passedCount)
	}
}

func TestChildrenOfANodeShareOneFileUntilAllAreReplaced(t *testing.T) {
	t.Parallel()
	s := openManualStore(t, t.TempDir())
	for round := range 12 {
		require.NoError(t, errors.Join(appendNumbers(s, 200), compactAll(t, s), checkState(s)))
		files, err := os.ReadDir(filepath.Join(s.directory, runDirectoryName))
		require.NoError(t, err)
		parents := make(map[node]bool)
		for child := range s.trie {
			parents[node{child.depth - 1, child.prefix >> levelBits}] = true
		}
		require.Equal(t, len(files), len(parents))
		require.Equal(t, round < 11 || len(parents) > 1, true)
	}
}
