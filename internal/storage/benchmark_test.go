package storage_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

// BenchmarkSync runs 31 stores on one disk for 4 s, open loop, and times each Sync from when it was due.
// With checkpoints, every store also saves 24 MiB of chunks at the same moment, every 2 s.
func BenchmarkSync(b *testing.B) {
	for _, load := range []syncLoad{
		{batchSize: 10_000, interval: 5 * time.Millisecond},
		{batchSize: 10_000, interval: 5 * time.Millisecond, hasCheckpoints: true},
		{batchSize: 200_000, interval: 10 * time.Millisecond},
	} {
		b.Run(fmt.Sprintf("bytes=%d/interval=%v/checkpoints=%t", 2*load.batchSize, load.interval, load.hasCheckpoints), load.runBenchmark)
	}
}

type syncLoad struct {
	batchSize      int
	interval       time.Duration
	hasCheckpoints bool
}

const syncLoadDuration = 4 * time.Second

func (l syncLoad) runBenchmark(b *testing.B) {
	stores := make([]*storage.Store, 31)
	for id := range stores {
		store, _, err := storage.Open(storage.NewDirectory(b.TempDir()), storage.Identity{Replica: protocol.MemberID(id)}, storage.Options{})
		require.NoError(b, err)
		defer store.Close()
		stores[id] = store
	}
	latencies, saveDurations := make([][]time.Duration, len(stores)), make([][]time.Duration, len(stores))
	var writers sync.WaitGroup
	start := time.Now().Add(100 * time.Millisecond)
	for id, store := range stores {
		writers.Go(func() { latencies[id] = l.appendBlocks(b, store, start) })
		if l.hasCheckpoints {
			writers.Go(func() { saveDurations[id] = saveCheckpoints(b, store.Snapshots(), start) })
		}
	}
	writers.Wait()
	reportQuantiles(b, "sync", slices.Concat(latencies...), 0.5, 0.99, 1)
	if l.hasCheckpoints {
		reportQuantiles(b, "save", slices.Concat(saveDurations...), 1)
	}
}

func reportQuantiles(b *testing.B, name string, samples []time.Duration, quantiles ...float64) {
	slices.Sort(samples)
	for _, quantile := range quantiles {
		b.ReportMetric(samples[int(quantile*float64(len(samples)-1))].Seconds()*1000, fmt.Sprintf("%s-p%g-ms", name, 100*quantile))
	}
}

// appendBlocks catches up as a replica does: one Sync covers every block that is due.
func (l syncLoad) appendBlocks(b *testing.B, store *storage.Store, start time.Time) (latencies []time.Duration) {
	block := newBlock(1, 0, l.batchSize, l.batchSize)
	getDueTime := func(index int) time.Time { return start.Add(time.Duration(index) * l.interval) }
	for next := 0; next < int(syncLoadDuration/l.interval); {
		time.Sleep(time.Until(getDueTime(next)))
		for ; time.Since(getDueTime(next)) >= 0; next++ {
			block.Block.Sequence++
			store.Commit(block, nil)
		}
		if err := store.Sync(); err != nil {
			b.Error(err)
		}
		for len(latencies) < next {
			latencies = append(latencies, time.Since(getDueTime(len(latencies))))
		}
	}
	return latencies
}

func saveCheckpoints(b *testing.B, snapshots *storage.Snapshots, start time.Time) (durations []time.Duration) {
	chunk := newRandomBytes(0, protocol.MaxChunkSize)
	for due := start; due.Sub(start) < syncLoadDuration; due = due.Add(2 * time.Second) {
		time.Sleep(time.Until(due))
		manifest := &protocol.Manifest{Block: &protocol.Block{}}
		var err error
		for ; len(manifest.Chunks) < 24 && err == nil; chunk[0]++ {
			hash := sha256.Sum256(chunk)
			manifest.Chunks = append(manifest.Chunks, protocol.ChunkRef{Hash: hash, Size: uint32(len(chunk))})
			err = snapshots.WriteChunk(manifest.Chunks[len(manifest.Chunks)-1], chunk)
		}
		if err = errors.Join(err, snapshots.SaveManifest(manifest), snapshots.Retain([]*protocol.Manifest{manifest})); err != nil {
			b.Error(err)
		}
		durations = append(durations, time.Since(due))
	}
	return durations
}

func BenchmarkOpen(b *testing.B) {
	for _, blockCount := range []int{5_000, 50_000} {
		b.Run(fmt.Sprint("blocks=", blockCount), func(b *testing.B) {
			directory, block := storage.NewDirectory(b.TempDir()), newBlock(1, 0, 10_000, 10_000)
			for index := 0; b.Loop(); index++ {
				store, _, err := storage.Open(directory, testIdentity, storage.Options{})
				require.NoError(b, err)
				b.StopTimer()
				for index == 0 && int(block.Block.Sequence) < blockCount {
					block.Block.Sequence++
					store.Commit(block, nil)
					require.NoError(b, store.Flush())
				}
				require.NoError(b, store.Close())
				b.StartTimer()
			}
		})
	}
}

func BenchmarkOpenInMemory(b *testing.B) {
	disk := newFormattedDisk(b)
	store, _ := openStore(b, disk)
	commitRange(b, store, 1, 100)
	for b.Loop() {
		disk.Crash(0)
		openStore(b, disk)
	}
}
