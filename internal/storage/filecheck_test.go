package storage_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const checkedBlockCount = 60

// checkedStore is a running store in a real directory, with several segments and a snapshot.
type checkedStore struct {
	*storage.Store
	path    string
	disk    storage.FileSystem
	checker *storage.FileChecker
}

func newCheckedStore(t *testing.T) *checkedStore {
	path := filepath.Join(t.TempDir(), "store")
	s := &checkedStore{path: path, disk: storage.NewDirectory(path)}
	require.NoError(t, storage.Format(s.disk, testIdentity))
	s.Store, _ = openStore(t, s.disk)
	t.Cleanup(func() { _ = s.Close() })
	s.checker = storage.NewFileChecker(s.Store)
	commitRange(t, s.Store, 1, checkedBlockCount)
	require.NoError(t, saveSnapshot(s.Snapshots(), 50))
	require.Equal(t, s.checkFiles(t).Count(), 0)
	require.Equal(t, s.Snapshots().TakeRepairRequest(), false)
	return s
}

func (s *checkedStore) checkFiles(t *testing.T) storage.Ranges {
	t.Helper()
	lost, err := s.checker.CheckFiles(t.Context())
	require.NoError(t, err)
	return lost
}

func (s *checkedStore) restartStore(t *testing.T) (recovery *storage.Recovery) {
	require.NoError(t, s.Close())
	s.Store, recovery = openStore(t, s.disk)
	s.checker = storage.NewFileChecker(s.Store)
	return recovery
}

// findLastPath returns the last path in the store that matches pattern.
func (s *checkedStore) findLastPath(t *testing.T, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(s.path, pattern))
	require.NoError(t, err)
	return paths[len(paths)-1]
}

// requireGapsAreComplete fails if lost is empty, or if a full scrub finds other gaps.
func (s *checkedStore) requireGapsAreComplete(t *testing.T, lost storage.Ranges) {
	t.Helper()
	s.Scrub(1, 1<<30)
	if gaps := s.ListGaps(checkedBlockCount); len(lost) == 0 || !slices.Equal(gaps, lost) {
		t.Fatalf("CheckFiles has reported %v as lost, expected the gaps %v", lost, gaps)
	}
}

var fileLosses = map[string]func(path string) error{
	"deleted":   os.Remove,
	"renamed":   func(path string) error { return os.Rename(path, path+".1") },
	"truncated": func(path string) error { return os.Truncate(path, 10) },
	"replaced": func(path string) error {
		return errors.Join(os.WriteFile(path+".new", make([]byte, 1<<20), 0o600), os.Rename(path+".new", path))
	},
}

func TestNoVoteIsSyncedToALostSegment(t *testing.T) {
	for lossName, loseFile := range fileLosses {
		for methodName, syncStore := range map[string]func(*storage.Store) error{"Sync": (*storage.Store).Sync, "ProbeDisk": (*storage.Store).ProbeDisk} {
			t.Run(lossName+" "+methodName, func(t *testing.T) {
				s := newCheckedStore(t)
				require.NoError(t, syncStore(s.Store))
				require.NoError(t, loseFile(s.findLastPath(t, "log/*.log")))
				s.SetRegister(1, []byte("vote"))
				require.ErrorIs(t, syncStore(s.Store), storage.ErrFileLost)
				// The descriptor of a deleted or renamed segment still holds the votes.
				recovery := s.restartStore(t)
				isRestored := lossName == "deleted" || lossName == "renamed"
				require.Equal(t, recovery.Intact, isRestored)
				if isRestored {
					require.Equal(t, string(recovery.Registers[1]), "vote")
				}
			})
		}
	}
}

func TestNoVoteIsSyncedAfterABackupHasOverwrittenTheSegment(t *testing.T) {
	path := t.TempDir()
	store, _, err := storage.Open(storage.NewDirectory(path), testIdentity, storage.Options{SegmentSize: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	commitRange(t, store, 1, 5)
	segmentPath := filepath.Join(path, "log/0000000001.log")
	backup, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	commitRange(t, store, 6, 6)
	require.NoError(t, os.WriteFile(segmentPath, backup, 0o600))
	store.SetRegister(1, []byte("vote"))
	require.ErrorIs(t, store.Sync(), storage.ErrFileLost)
}

func TestDamagedBitInTheActiveSegmentStopsNoSync(t *testing.T) {
	disk := memoryfs.New()
	store, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	segment, err := disk.OpenWriter("log/0000000001.log")
	require.NoError(t, err)
	defer segment.Close()
	content := make([]byte, 64<<10)
	// The distances cover each byte of the records of one sync.
	for distance := 1; distance <= 80; distance++ {
		store.SetRegister(1, []byte("vote"))
		require.NoError(t, store.Sync())
		_, err := segment.ReadAt(content, 0)
		require.NoError(t, err)
		offset := len(bytes.TrimRight(content, "\x00")) - distance
		_, err = segment.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
		require.NoError(t, err)
	}
}

func TestTwoDamagedBitsInTheActiveSegmentStopNoSync(t *testing.T) {
	disk := memoryfs.New()
	store, _, err := storage.Open(disk, testIdentity, storage.Options{SegmentSize: 1 << 20})
	require.NoError(t, err)
	defer store.Close()
	segment, err := disk.OpenWriter("log/0000000001.log")
	require.NoError(t, err)
	defer segment.Close()
	content := make([]byte, 64<<10)
	var syncErr error
	for distance := 1; distance <= 80 && syncErr == nil; distance++ {
		store.SetRegister(1, []byte("vote"))
		syncErr = store.Sync()
		_, err := segment.ReadAt(content, 0)
		require.NoError(t, err)
		offset := len(bytes.TrimRight(content, "\x00")) - distance - 1
		_, err = segment.WriteAt([]byte{content[offset] ^ 1, content[offset+1] ^ 1}, int64(offset))
		require.NoError(t, err)
	}
	require.NoError(t, syncErr)
}

func TestStoreWritesNothingToAReplacedDirectory(t *testing.T) {
	s := newCheckedStore(t)
	require.NoError(t, os.Rename(s.path, s.path+".hidden"))
	require.NoError(t, s.disk.MakeDirectory("log"))
	s.AppendBlock(newBlock(1, checkedBlockCount+1, 2*testSegmentSize))
	require.ErrorIs(t, s.Sync(), storage.ErrFileLost)
	require.Equal(t, len(listSegments(t, s.disk)), 0)
}

func TestLostHistoryFileBecomesAGapAtTheNextCheck(t *testing.T) {
	for lossName, loseFile := range fileLosses {
		for _, pattern := range []string{"log/*05.log", "index/*.index"} {
			t.Run(lossName+" "+filepath.Dir(pattern), func(t *testing.T) {
				s := newCheckedStore(t)
				require.NoError(t, loseFile(s.findLastPath(t, pattern)))
				lost := s.checkFiles(t)
				s.requireGapsAreComplete(t, lost)
				for sequence := lost.Min(); sequence <= lost.Max(); sequence++ {
					s.AppendHistory(getChainBlock(sequence), getResults(sequence))
					require.NoError(t, s.Sync())
				}
				require.Equal(t, s.restartStore(t).Intact, true)
				require.Equal(t, s.checkFiles(t).Count(), 0)
				requireHistory(t, s.Store, 1, checkedBlockCount)
			})
		}
	}
}

func TestFirstCheckFindsASegmentThatWasDeletedBeforeTheStart(t *testing.T) {
	s := newCheckedStore(t)
	require.NoError(t, os.Remove(s.findLastPath(t, "log/*05.log")))
	s.restartStore(t)
	s.requireGapsAreComplete(t, s.checkFiles(t))
}

func TestStartUsesASegmentThatWasPutBack(t *testing.T) {
	s := newCheckedStore(t)
	path := s.findLastPath(t, "log/*05.log")
	require.NoError(t, os.Rename(path, path+".1"))
	s.requireGapsAreComplete(t, s.checkFiles(t))
	commitRange(t, s.Store, checkedBlockCount+1, checkedBlockCount+20)
	require.NoError(t, os.Rename(path+".1", path))
	s.restartStore(t)
	require.Equal(t, s.checkFiles(t).Count(), 0)
	requireHistory(t, s.Store, 1, checkedBlockCount+20)
}

func TestLossOfAnUncommittedBlockIsFatal(t *testing.T) {
	s := newCheckedStore(t)
	s.AppendBlock(newBlock(1, 500, 10))
	require.NoError(t, s.Sync())
	path := s.findLastPath(t, "log/*.log")
	commitRange(t, s.Store, checkedBlockCount+1, checkedBlockCount+20)
	require.Equal(t, s.checkFiles(t).Count(), 0)
	require.NoError(t, os.Remove(path))
	_, err := s.checker.CheckFiles(t.Context())
	require.ErrorIs(t, err, storage.ErrFileLost)
}

func TestLostHeadIsWrittenAgain(t *testing.T) {
	for lossName, loseFile := range fileLosses {
		t.Run(lossName, func(t *testing.T) {
			s := newCheckedStore(t)
			require.NoError(t, loseFile(s.findLastPath(t, "head")))
			s.checkFiles(t)
			require.NoError(t, s.ProbeDisk())
			require.Equal(t, s.restartStore(t).Intact, true)
		})
	}
}

func TestLostSnapshotFileRequestsOneRepair(t *testing.T) {
	for lossName, loseFile := range fileLosses {
		for _, pattern := range []string{"chunks", "table", "*.manifest"} {
			t.Run(lossName+" "+pattern, func(t *testing.T) {
				s := newCheckedStore(t)
				require.NoError(t, loseFile(s.findLastPath(t, "snapshots/"+pattern)))
				s.checkFiles(t)
				require.Equal(t, s.Snapshots().TakeRepairRequest(), true)
				require.NoError(t, saveSnapshot(s.Snapshots(), 50))
				s.checkFiles(t)
				require.Equal(t, s.Snapshots().TakeRepairRequest(), false)
				s.restartStore(t)
				requireChunks(t, s.Snapshots(), 50)
			})
		}
	}
}

func TestPruningByAnotherProcessIsNoLoss(t *testing.T) {
	s := newCheckedStore(t)
	pruner, _, err := storage.OpenReadOnly(s.disk, testIdentity)
	require.NoError(t, err)
	removedCount, err := pruner.Prune(40)
	require.NoError(t, err)
	require.Equal(t, removedCount > 0, true)
	require.Equal(t, s.checkFiles(t).Count(), 0)
	requireGap(t, s.Store, checkedBlockCount, 0, 0)
	require.NoError(t, s.Sync())
}

func TestTransientErrorsNeitherCauseNorHideALoss(t *testing.T) {
	disk := newFormattedDisk(t)
	var failingOperation faultfs.Operation
	store, _ := openStore(t, faultfs.Wrap(disk, func(operation faultfs.Operation, _ string) error {
		if operation == failingOperation {
			return syscall.ENOMEM
		}
		return nil
	}))
	commitRange(t, store, 1, checkedBlockCount)
	s := &checkedStore{Store: store, checker: storage.NewFileChecker(store)}
	s.checkFiles(t)
	require.NoError(t, disk.Remove(listSegments(t, disk)[4]))
	for _, failingOperation = range []faultfs.Operation{faultfs.Stat, faultfs.Open} {
		lost, _ := s.checker.CheckFiles(t.Context())
		require.Equal(t, lost.Count(), 0)
		require.NoError(t, store.ProbeDisk())
	}
	failingOperation = ""
	s.requireGapsAreComplete(t, s.checkFiles(t))
}
