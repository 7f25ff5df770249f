package recordstore

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func newKeyGetter(seed byte) func() ed25519.PrivateKey {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	return func() ed25519.PrivateKey { return key }
}

func newSignedOptions(fileSystem storage.FileSystem, source pagefile.Source) Options {
	options := newTestOptions(time.Hour)
	options.FileSystem, options.Source, options.GetKey, options.MaxNodeEntries = fileSystem, source, newKeyGetter(1), 60
	options.ReadErrorTimeout = 0
	return options
}

// memorySource holds extents by hash.
type memorySource map[protocol.Hash][]byte

func (m memorySource) ReadExtent(_ context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	if m[hash] == nil {
		return pagefile.ErrDamaged
	}
	copy(buffer, m[hash][offset:])
	return nil
}

func (memorySource) ReportDamage(protocol.Hash) {}

func (m memorySource) addExtents(snapshot *Snapshot) error {
	for _, extent := range snapshot.ListExtents() {
		var exported bytes.Buffer
		if err := snapshot.ExportExtent(extent, &exported); err != nil {
			return err
		}
		m[extent.Hash] = exported.Bytes()
	}
	return nil
}

func (m memorySource) publishStore(s *Store) (*Snapshot, error) {
	snapshot, err := s.TakeSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	decoded := &Snapshot{}
	return decoded, errors.Join(m.addExtents(snapshot), protocol.Decode(protocol.Encode(snapshot), decoded))
}

const sweptRecordCount = 45

// newSweptStore returns a closed store with runs at two depths, and its published snapshot.
func newSweptStore(t *testing.T) (*memoryfs.FileSystem, memorySource, *Snapshot) {
	fileSystem, source := memoryfs.New(), memorySource{}
	s, err := Open(t.Context(), "", newSignedOptions(fileSystem, nil))
	require.NoError(t, err)
	require.NoError(t, errors.Join(appendNumbers(s, sweptRecordCount-5), compactAll(t, s), appendNumbers(s, 5), s.Sync()))
	snapshot, err := source.publishStore(s)
	require.NoError(t, errors.Join(err, s.Close()))
	return fileSystem, source, snapshot
}

// checkUndropped is checkState for a store that may have dropped partitions.
func checkUndropped(s *Store) error {
	count, cutoff := getCount(s), s.getContent().cutoff
	return checkNumbers(s, 0, count+3, func(number int) bool { return number < count && !Partition(number%3).isDropped(cutoff) })
}

// runEveryOperation continues after errors, as a gateway does. It returns the number of records that were synced.
func runEveryOperation(t *testing.T, options Options) (syncedCount int, failure error) {
	s, err := openStore(t.Context(), "", options)
	if err != nil {
		return 0, err
	}
	syncStore := func() error {
		err := s.Sync()
		if err == nil {
			syncedCount = getCount(s)
		}
		return err
	}
	failure = errors.Join(checkNumbers(s, 0, 2, func(int) bool { return true }), appendNumbers(s, 30), syncStore(), s.loader.loadRemaining(t.Context()),
		compactAll(t, s), s.DropPartitionsBefore(2, s.GetState()), syncStore())
	_, err = memorySource{}.publishStore(s)
	if failure = errors.Join(failure, err, s.Close()); errors.Is(failure, errWrongAnswer) {
		t.Fatal(failure)
	}
	return syncedCount, failure
}

// requireIntact opens fileSystem without a repair, after a kill and after power losses.
func requireIntact(t *testing.T, fileSystem *memoryfs.FileSystem, source pagefile.Source, minCount, seed int) {
	t.Helper()
	for crashCount := range 3 {
		survivor := fileSystem.Clone()
		if crashCount == 2 {
			// A restart deletes unlisted files before the power fails.
			s, err := openStore(t.Context(), "", newSignedOptions(survivor, source))
			require.NoError(t, err)
			require.NoError(t, s.Close())
		}
		if crashCount > 0 {
			survivor.Crash(uint64(2*seed + crashCount))
		}
		s, err := openStore(t.Context(), "", newSignedOptions(survivor, source))
		require.NoError(t, err)
		if getCount(s) < minCount || !s.IsTrusted() {
			t.Fatalf("the store has %d records and is trusted: %t, expected at least %d and true", getCount(s), s.IsTrusted(), minCount)
		}
		require.NoError(t, errors.Join(checkUndropped(s), s.loader.loadRemaining(t.Context()), s.Close()))
	}
}

func TestNoFailedCallOrPowerLossLosesASyncedRecord(t *testing.T) {
	t.Parallel()
	original, _, _ := newSweptStore(t)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		fileSystem, failedCount := original.Clone(), 0
		syncedCount, err := runEveryOperation(t, newSignedOptions(faultfs.Wrap(fileSystem, fault.CountFailures(&failedCount)), nil))
		if failedCount == 0 && err != nil || failedCount == 1 && (errors.Is(err, ErrDamaged) || errors.Is(err, ErrIndexDamaged)) {
			t.Fatalf("%d failed calls have caused %v", failedCount, err)
		}
		requireIntact(t, fileSystem, nil, max(syncedCount, sweptRecordCount), fault.CallIndex)
	})
}

func TestNoFailedCallOrPowerLossDuringARestoreLosesARecord(t *testing.T) {
	t.Parallel()
	_, source, snapshot := newSweptStore(t)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		fileSystem, minCount := memoryfs.New(), 0
		if options := newSignedOptions(faultfs.Wrap(fileSystem, fault.FailCall), source); Restore("", options, snapshot) == nil {
			syncedCount, _ := runEveryOperation(t, options)
			minCount = max(syncedCount, sweptRecordCount)
		}
		requireIntact(t, fileSystem, source, minCount, fault.CallIndex)
	})
}

func TestDiscardingIsAtomic(t *testing.T) {
	t.Parallel()
	original, _, _ := newSweptStore(t)
	for minCount, discard := range map[int]func(string, Options) error{0: DiscardRecords, sweptRecordCount: DiscardIndex} {
		faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
			fileSystem := original.Clone()
			if options := newSignedOptions(faultfs.Wrap(fileSystem, fault.FailCall), nil); discard("", options) == nil {
				if s, err := Open(t.Context(), "", options); err == nil {
					_ = s.Close()
				}
			}
			requireIntact(t, fileSystem, nil, minCount, fault.CallIndex)
		})
	}
}

func TestLoadedStoreNeedsNoSourceAfterAPowerLoss(t *testing.T) {
	_, source, snapshot := newSweptStore(t)
	for seed := range 20 {
		fileSystem := memoryfs.New()
		require.NoError(t, Restore("", newSignedOptions(fileSystem, source), snapshot))
		s, err := Open(t.Context(), "", newSignedOptions(fileSystem, source))
		require.NoError(t, err)
		require.NoError(t, errors.Join(s.loader.loadRemaining(t.Context()), s.Close()))
		requireIntact(t, fileSystem, nil, sweptRecordCount, seed)
	}
}

func TestSnapshotKeepsItsFilesUntilItIsReleased(t *testing.T) {
	fileSystem, _, _ := newSweptStore(t)
	s, err := Open(t.Context(), "", newSignedOptions(fileSystem, nil))
	require.NoError(t, err)
	defer s.Close()
	snapshot, err := s.TakeSnapshot()
	require.NoError(t, errors.Join(err, appendNumbers(s, 30), s.DropPartitionsBefore(2, s.GetState()), compactAll(t, s), memorySource{}.addExtents(snapshot)))
	snapshot.Release()
	require.Equal(t, len(fileSystem.ListAll()), 1+2*len(s.manifest.descriptions))
}

func TestOnlyTheCurrentKeyIsTrustedAndARotationIsFollowed(t *testing.T) {
	fileSystem, _, _ := newSweptStore(t)
	isTrusted := func(keySeed, nextKeySeed byte, purpose string) bool {
		options, getKey := newSignedOptions(fileSystem, nil), newKeyGetter(keySeed)
		options.GetKey, options.Purpose = func() ed25519.PrivateKey { return getKey() }, purpose
		s, err := Open(t.Context(), "", options)
		require.NoError(t, err)
		getKey = newKeyGetter(nextKeySeed)
		require.NoError(t, s.Close())
		return s.IsTrusted()
	}
	require.Equal(t, isTrusted(1, 1, "other"), false)
	require.Equal(t, isTrusted(2, 2, ""), false)
	require.Equal(t, isTrusted(1, 2, ""), true)
	require.Equal(t, isTrusted(2, 2, ""), true)
	require.Equal(t, isTrusted(1, 1, ""), false)
}

func TestBothFiltersPassFewAbsentHashes(t *testing.T) {
	random, passedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100 {
		var first, second bucketHeader
		for range getMeanBucketEntries(maxDepth) {
			hash := random.Uint64() >> 24
			first.addHash(hash)
			second.addHash(getSecondHash(hash))
		}
		for range 1000 {
			if hash := random.Uint64() >> 24; first.mayContain(hash) && second.mayContain(getSecondHash(hash)) {
				passedCount++
			}
		}
	}
	if passedCount > 1500 {
		t.Errorf("%d of 100000 absent hashes passed, expected at most 1500", passedCount)
	}
}

func TestStoreThatProvesAfterAKeyChangeGivesTheNewKeyNothing(t *testing.T) {
	fileSystem, _, _ := newSweptStore(t)
	options, getKey := newSignedOptions(fileSystem, nil), newKeyGetter(1)
	options.GetKey = func() ed25519.PrivateKey { return getKey() }
	options.ProvesAfterKeyChange = true
	openStore := func() *Store {
		s, err := Open(t.Context(), "", options)
		require.NoError(t, err)
		return s
	}
	require.NoError(t, openStore().Close())
	s := openStore()
	require.Equal(t, s.IsTrusted(), true)
	getKey = newKeyGetter(2)
	require.Equal(t, errors.Is(s.GetFailure(), ErrUnusable), true)
	_ = s.Close() // It repeats the failure.
	s = openStore()
	require.Equal(t, s.IsTrusted(), false)
	// Content that the owner has proved itself passes to the next key.
	s.MarkTrusted()
	getKey = newKeyGetter(3)
	require.NoError(t, s.Close())
	s = openStore()
	require.Equal(t, s.IsTrusted(), true)
	require.NoError(t, s.Close())
}
