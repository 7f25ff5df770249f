package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTransferToTheTipStoresItsCertificate(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) {
		s.ReplaceDisk(3, s.GetDisk(3).Clone())
		for saveRequests(s, 1, 40); s.GetLastExecuted()%8 != 0; {
			saveRequests(s, 1, 1)
		}
		s.RunFor(time.Second)
		tip := s.GetLastExecuted()
		s.Start(3)
		s.WaitUntil("the certificate of the tip is stored", 10*time.Second, func() bool {
			if !s.IsRunning(3) {
				return false
			}
			_, err := s.GetNode(3).Store().ReadCertificate(tip)
			return err == nil
		})
		require.Equal(t, s.GetStatus(3).StateTransfers > 0, true)
	})
}

func TestGapBeforeAPrunedRangeIsBackfilled(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) {
		const damagedSequence protocol.Sequence = 10
		saveRequests(s, 1, 60)
		s.RunFor(time.Second)
		store := s.GetNode(3).Store()
		_, err := store.PruneRanges(storage.NewRange(damagedSequence+1, 20))
		require.NoError(t, err)
		results, err := store.ReadResults(damagedSequence)
		require.NoError(t, err)
		s.DamageDisk(3, 0)
		chaintest.FlipBitIn(t, s.GetDisk(3), results.PreviousChain[:])
		_, err = store.ReadResults(damagedSequence)
		require.ErrorIs(t, err, storage.ErrDamaged)
		s.WaitUntil("the gap is backfilled", 10*time.Second, func() bool { return store.ListStoredRanges().Contains(damagedSequence) })
	})
}

// hasIntactSnapshots reports whether a start from disk would find a snapshot, and no damaged one.
func hasIntactSnapshots(t *testing.T, disk *memoryfs.FileSystem, identity storage.Identity) bool {
	store, _, err := storage.OpenReadOnly(disk.Clone(), identity)
	require.NoError(t, err)
	manifests := store.Snapshots().ListManifests()
	for _, manifest := range manifests {
		for _, chunk := range manifest.Chunks {
			if _, err := store.Snapshots().ReadChunk(chunk.Hash); err != nil {
				return false
			}
		}
	}
	return len(manifests) > 0
}

func TestIdleReplicaReplacesDamagedSnapshots(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) {
		saveRequests(s, 1, 20)
		s.RunFor(time.Second)
		s.Kill(3)
		s.DamageDisk(3, 0)
		require.NoError(t, s.GetDisk(3).Truncate("snapshots/chunks", 0))
		s.Start(3)
		s.RunFor(10 * time.Second)
		require.Equal(t, hasIntactSnapshots(t, s.GetDisk(3), s.processes[3].getStorageIdentity()), true)
	})
}

func TestLowestScrubRateFindsDamage(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) {
		saveRequests(s, 1, 20)
		s.RunFor(time.Second)
		s.Kill(3)
		s.Tuning.ScrubBytesPerSecond = 1
		s.Start(3)
		s.WaitUntil("the replica runs", time.Second, func() bool { return s.IsRunning(3) })
		store := s.GetNode(3).Store()
		results, err := store.ReadResults(10)
		require.NoError(t, err)
		s.DamageDisk(3, 0)
		chaintest.FlipBitIn(t, s.GetDisk(3), results.PreviousChain[:])
		s.RunFor(20 * time.Second)
		_, err = store.ReadResults(10)
		require.NoError(t, err)
	})
}

func TestRestartReplaysTheWholeLogAfterTheCheckpointIntervalIsLowered(t *testing.T) {
	runSchedule(t, Config{Size: 4, CheckpointBlocks: 1 << 12, CheckpointBytes: 1 << 30}, func(s *Simulation) {
		const loweredInterval = 64
		for s.GetLastExecuted() < 5*loweredInterval {
			saveRequests(s, 1, 1)
		}
		next := s.NewSuccessor()
		next.CheckpointBlocks = loweredInterval
		s.RequestChange(next)
		s.WaitForChange(10 * time.Second)
		s.RunFor(time.Second)
		expected := s.GetStatus(3).LastExecuted
		s.Kill(3)
		s.Isolate(3)
		s.Start(3)
		s.RunFor(time.Second)
		require.Equal(t, s.GetStatus(3).LastExecuted, expected)
	})
}
