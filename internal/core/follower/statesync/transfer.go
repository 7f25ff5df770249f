// Package statesync brings a replica's state up to date from its peers, and serves theirs. Everything that
// it fetches is checked against a certified hash. It is deterministic; disk access runs on the environment's queues.
package statesync

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/follower/commit"
	"mirova.example/viewsync/internal/core/follower/fetch"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// minReusedChunkSize excludes headers, which a restore reads even if they are unchanged.
	minReusedChunkSize = 64 << 10
	// stallTimeouts is the number of timeouts without progress after which replay gives way to a
	// snapshot, or a snapshot to a newer one.
	stallTimeouts = 2
	// maxStallShift bounds how often the wait for a stalled snapshot doubles.
	maxStallShift = 4
)

// Transfer replaces the replicated state with a certified snapshot when that is cheaper than replay.
type Transfer struct {
	runtime     environment.Runtime
	peers       *peers.Table
	timing      *peers.Timing
	verifier    *peers.Verifier
	chain       *chain.Chain
	pipeline    *commit.Pipeline
	checkpoints *Checkpoints
	scheduler   *fetch.Scheduler

	// StartedCount is the number of transfers that this process has begun.
	StartedCount int
	current      *download
	// lastTip is the tip at the last tick, and replayedAt when replay last moved or was not expected to.
	lastTip    protocol.Sequence
	replayedAt time.Duration
}

// download is one transfer.
type download struct {
	checkpoint protocol.Checkpoint
	manifest   *protocol.Manifest
	// missing lists the chunks to fetch, and unrequested those that belong to no job yet. They are valid
	// if isPlanned is set.
	missing      []protocol.ChunkRef
	unrequested  []protocol.ChunkRef
	isPlanned    bool
	jobCount     int
	isInstalling bool
	progressAt   time.Duration
	fetchedBytes uint64
	missingBytes uint64
	// stallShift counts the stalled transfers that this one follows. Each doubles the wait for progress,
	// so that a slow link is not asked for a newer snapshot for ever.
	stallShift int
	// refusers holds the peers whose last response had no manifest or no chunk.
	refusers map[protocol.MemberID]bool
}

// NewTransfer returns the snapshot transfer of pipeline's state.
func NewTransfer(runtime environment.Runtime, table *peers.Table, blocks *chain.Chain, pipeline *commit.Pipeline, checkpoints *Checkpoints,
	verifier *peers.Verifier, scheduler *fetch.Scheduler) *Transfer {
	return &Transfer{runtime: runtime, peers: table, timing: table.Timing(), verifier: verifier,
		chain: blocks, pipeline: pipeline, checkpoints: checkpoints, scheduler: scheduler}
}

// GetProgress returns the checkpoint being fetched and the bytes fetched and to fetch in all.
func (t *Transfer) GetProgress() (checkpoint protocol.Checkpoint, fetchedBytes, totalBytes uint64, isActive bool) {
	if t.current == nil {
		return protocol.Checkpoint{}, 0, 0, false
	}
	return t.current.checkpoint, t.current.fetchedBytes, t.current.missingBytes, true
}

// EnterEpoch abandons a transfer that is not being installed yet, since its certificate no longer counts.
func (t *Transfer) EnterEpoch() {
	if d := t.current; d != nil && !t.pipeline.IsPaused() {
		t.current, t.checkpoints.transferring = nil, nil
	}
}

// Tick notes whether replay is moving.
func (t *Transfer) Tick(isQuorumReachable bool) {
	tip := t.chain.Tip().Sequence
	if tip != t.lastTip || tip >= t.checkpoints.getCertifiedSequence() || !isQuorumReachable || t.pipeline.IsFull() {
		t.lastTip, t.replayedAt = tip, t.runtime.Now()
	}
}

// Advance starts, continues or abandons a transfer. It returns the TotalBytes of the chain's floor.
func (t *Transfer) Advance() (floorBytes uint64) {
	d := t.current
	if d != nil && !d.isInstalling && d.checkpoint.Sequence <= t.chain.Tip().Sequence {
		t.runtime.Mark("transfer_overtaken")
		t.current, t.checkpoints.transferring, d = nil, nil, nil
	}
	if reason := t.getStartReason(); reason != "" {
		d = t.startTransfer(t.checkpoints.Certificate.Checkpoint, reason)
	}
	t.chain.SetFloor(0)
	if d == nil {
		return 0
	}
	for d.isPlanned && len(d.unrequested) > 0 && t.scheduler.HasRoom(fetch.PriorityState) {
		t.fetchChunks(d)
	}
	if d.isPlanned && len(d.unrequested) == 0 && d.jobCount == 0 && !d.isInstalling {
		t.installSnapshot(d)
	}
	if t.runtime.Now()-d.progressAt > t.timing.NetworkTimeout() && !t.pipeline.IsPaused() {
		// Replay competes with a transfer that has stalled.
		return 0
	}
	t.chain.SetFloor(d.checkpoint.Sequence)
	return d.checkpoint.TotalBytes
}

func (t *Transfer) getStartReason() string {
	tip := t.chain.Tip()
	if t.checkpoints.getCertifiedSequence() <= tip.Sequence {
		return ""
	}
	checkpoint := t.checkpoints.Certificate.Checkpoint
	switch d := t.current; {
	case d != nil:
		if !d.isInstalling && checkpoint.Sequence > d.checkpoint.Sequence && t.runtime.Now()-d.progressAt > stallTimeouts*t.timing.NetworkTimeout()<<d.stallShift {
			return "transfer_stalled"
		}
	case checkpoint.TotalBytes-tip.TotalBytes > t.getBreakEvenBytes() || uint64(checkpoint.Sequence-tip.Sequence) > t.peers.Committee().CheckpointBlocks:
		return "cheaper_than_replay"
	case t.replayedAt > 0 && t.runtime.Now()-t.replayedAt > stallTimeouts*t.timing.NetworkTimeout():
		return "replay_stalled"
	}
	return ""
}

// getBreakEvenBytes returns the payload above which a snapshot costs less than replay. It assumes that
// a quarter of the state has changed, as with balances beside account IDs.
func (t *Transfer) getBreakEvenBytes() uint64 {
	const fixedCostBytes = 8 << 20
	return min(fixedCostBytes+t.checkpoints.getStateSize()/4, t.peers.Committee().CheckpointBytes*3/4)
}

func (t *Transfer) startTransfer(checkpoint protocol.Checkpoint, reason string) *download {
	t.runtime.Mark("transfer_" + reason)
	t.runtime.Logger.Info("fetching a snapshot", "sequence", checkpoint.Sequence, "last_committed", t.chain.Tip().Sequence, "reason", reason)
	t.StartedCount++
	t.checkpoints.isUrgent.Store(true)
	d := &download{checkpoint: checkpoint, progressAt: t.runtime.Now(), refusers: map[protocol.MemberID]bool{}}
	if t.current != nil {
		d.stallShift = min(t.current.stallShift+1, maxStallShift)
	}
	t.current = d
	t.scheduler.StartJob(&fetch.Job{
		Priority: fetch.PriorityLive, IsLikelyHolder: fetch.HasCommitted(checkpoint.Sequence),
		NewRequest: func() (protocol.FetchMessage, int) {
			if t.current != d || d.manifest != nil {
				return nil, 0
			}
			return &protocol.ManifestRequest{Root: checkpoint.Root}, getManifestSize(t.checkpoints.baseline)
		},
		HandleResponse: func(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			response, isExpected := message.(*protocol.ManifestResponse)
			if !isExpected || response.Manifest == nil {
				d.refusers[from] = true
				done(fetch.Outcome{})
				return
			}
			var isValid bool
			t.runtime.Submit(environment.QueueVerify, func() { isValid = response.Manifest.Checkpoint() == checkpoint }, func() {
				if !isValid {
					t.verifier.Quarantine(from, errors.New("manifest does not have the certified root"))
					done(fetch.Outcome{})
					return
				}
				if t.current == d && d.manifest == nil {
					d.manifest, t.checkpoints.transferring = response.Manifest, response.Manifest
					t.planChunks(d, nil)
				}
				done(fetch.Outcome{Size: getManifestSize(response.Manifest)})
			})
		},
	})
	return d
}

func getManifestSize(manifest *protocol.Manifest) int { return 1024 + 36*len(manifest.Chunks) }

// planChunks lists the chunks that the local store lacks. It runs on the snapshot queue, after any
// deletion that did not know of this transfer. The first attempt leaves out the large chunks of the baseline,
// which the executor probably still holds. If none is missing after restoreErr, the replica stops.
func (t *Transfer) planChunks(d *download, restoreErr error) {
	d.isPlanned, d.progressAt = false, t.runtime.Now()
	var missing []protocol.ChunkRef
	baseline := t.checkpoints.baseline.Chunks
	if restoreErr != nil || t.pipeline.IsPaused() {
		baseline = nil
	}
	t.runtime.Submit(environment.QueueSnapshot, func() {
		isListed := map[protocol.Hash]bool{}
		for _, chunk := range baseline {
			isListed[chunk.Hash] = chunk.Size >= minReusedChunkSize
		}
		for _, chunk := range d.manifest.Chunks {
			if !isListed[chunk.Hash] && !t.checkpoints.store.HasChunk(chunk.Hash) {
				isListed[chunk.Hash], missing = true, append(missing, chunk)
			}
		}
	}, func() {
		if restoreErr != nil && len(missing) == 0 {
			t.runtime.Fail(fmt.Errorf("restore the snapshot at sequence %d: %w", d.checkpoint.Sequence, restoreErr))
			return
		}
		d.missing, d.unrequested, d.isPlanned, d.progressAt = append(d.missing, missing...), missing, true, t.runtime.Now()
		for _, chunk := range missing {
			d.missingBytes += uint64(chunk.Size)
		}
	})
}

func (t *Transfer) fetchChunks(d *download) {
	var hashes []protocol.Hash
	requestSize := 0
	for ; len(d.unrequested) > 0 && requestSize < t.scheduler.GetRequestSize() && len(hashes) < protocol.MaxFetchItems; d.unrequested = d.unrequested[1:] {
		hashes = append(hashes, d.unrequested[0].Hash)
		requestSize += int(d.unrequested[0].Size)
	}
	d.jobCount++
	t.scheduler.StartJob(&fetch.Job{
		Priority: fetch.PriorityState, IsLikelyHolder: fetch.HasCommitted(d.checkpoint.Sequence),
		NewRequest: func() (protocol.FetchMessage, int) {
			if t.current != d || len(hashes) == 0 {
				return nil, 0
			}
			return &protocol.ChunkRequest{Root: d.checkpoint.Root, Hashes: hashes}, requestSize
		},
		HandleResponse: func(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			response, isExpected := message.(*protocol.ChunkResponse)
			if !isExpected || t.current != d || len(hashes) == 0 {
				done(fetch.Outcome{})
				return
			}
			t.storeChunks(hashes, response.Chunks, func(stored []protocol.Hash, size uint64) {
				wasPending := len(hashes) > 0
				t.recordChunkResponse(d, from, len(stored) > 0)
				hashes = slices.DeleteFunc(slices.Clone(hashes), func(hash protocol.Hash) bool { return slices.Contains(stored, hash) })
				if wasPending && len(stored) > 0 {
					d.fetchedBytes = min(d.fetchedBytes+size, d.missingBytes)
					if len(hashes) == 0 {
						d.jobCount--
					}
				}
				done(fetch.Outcome{Size: int(size), IsPartial: len(hashes) > 0})
			})
		},
	})
}

// recordChunkResponse counts a chunk as progress unless so many peers lack the snapshot that only liars
// may hold it. They could otherwise offer an old checkpoint and trickle it for as long as they liked.
func (t *Transfer) recordChunkResponse(d *download, from protocol.MemberID, hasChunk bool) {
	if !hasChunk {
		d.refusers[from] = true
		return
	}
	delete(d.refusers, from)
	if len(d.refusers) < t.peers.Committee().Quorum()-1 {
		d.progressAt = t.runtime.Now()
	}
}

// storeChunks hashes and writes, off the loop, the chunks that are among expected.
func (t *Transfer) storeChunks(expected []protocol.Hash, chunks [][]byte, done func(stored []protocol.Hash, size uint64)) {
	var stored []protocol.Hash
	var size uint64
	var err error
	t.runtime.Submit(environment.QueueVerify, func() {
		for _, chunk := range chunks {
			hash := protocol.Hash(sha256.Sum256(chunk))
			if !slices.Contains(expected, hash) {
				continue
			}
			if err = t.checkpoints.store.BufferChunk(hash, chunk); err != nil {
				return
			}
			stored, size = append(stored, hash), size+uint64(len(chunk))
		}
	}, func() {
		if err != nil {
			t.runtime.Fail(fmt.Errorf("write a snapshot chunk: %w", err))
			return
		}
		done(stored, size)
	})
}

// installSnapshot stops committing and restores the executor. After a failed restore the pipeline
// stays paused, since the executor's state is undefined, and the damaged chunks are fetched again.
func (t *Transfer) installSnapshot(d *download) {
	t.pipeline.Pause()
	d.progressAt = t.runtime.Now()
	if t.checkpoints.isSaving {
		t.checkpoints.isUrgent.Store(true)
		return
	}
	d.isInstalling = true
	t.pipeline.InstallSnapshot(d.manifest, t.checkpoints.store, func(err error) {
		if err != nil {
			t.runtime.Mark("restore_failed")
			d.isInstalling = false
			t.planChunks(d, err)
			return
		}
		t.runtime.Mark("snapshot_installed")
		t.runtime.Logger.Info("snapshot installed", "sequence", d.checkpoint.Sequence, "fetched_bytes", d.fetchedBytes)
		t.current, t.replayedAt = nil, t.runtime.Now()
		t.checkpoints.saveInstalled(d)
	})
}
