package statesync

import (
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/protocol"
)

// A transfer overlaps the start of the process. It fetches differences from the stored snapshot while that is being loaded, and
// the log after the snapshot is not replayed.
const (
	// The replay waits for a target only if the missing blocks are minGapFactor times the log that it would replay, so that
	// the differences grow little without it.
	minGapFactor = 3
	// maxBacklogWhileLoading is the size of the blocks after the target from which a new download is quicker than executing them.
	maxBacklogWhileLoading = 4 * maxReplaySize
	// minClaimedGap is the number of missing blocks from which one peer's claim makes a starting replica ask for a checkpoint.
	minClaimedGap = 4 * chain.Window
)

// handleClaim asks for a checkpoint some round trips before a certificate shows the need. The claim is unverified, but a
// faulty peer gains only what it can ask for itself, and only once. It reports whether the demand has changed.
func (t *transfer) handleClaim(lastCommitted protocol.Sequence) bool {
	if t.claimDeadline > 0 || t.phase != phaseIdle || !t.Pipeline.IsLoading() || lastCommitted <= t.lag.stored.sequence+minClaimedGap {
		return false
	}
	t.Runtime.Mark("checkpoint_demanded_on_claim")
	t.claimDeadline = t.Runtime.Now() + t.Peers.Timing().NetworkTimeout()
	return true
}

// isTransferExpected holds from a claim until a transfer begins, the tip passes the log or one timeout has passed.
func (t *transfer) isTransferExpected() bool {
	return t.phase == phaseIdle && t.startedCount == 0 && t.Runtime.Now() < t.claimDeadline && t.lag.getTip().sequence <= t.lag.stored.sequence
}

func (t *transfer) getReplayAction(base *protocol.Manifest) commit.ReplayAction {
	switch {
	case t.chunks != nil || t.phase == phaseAwaitingBase && hasTrackedChunks(t.manifest):
		return commit.ReplayStop
	case !hasTrackedChunks(base) || !t.isLogSuperfluous(position{base.Block.Sequence, base.Block.TotalBytes}):
		return commit.ReplayContinue
	case t.replayDeadline == 0:
		t.replayDeadline = t.Runtime.Now() + t.getTargetTimeout()
	}
	if t.Runtime.Now() < t.replayDeadline {
		return commit.ReplayWait
	}
	return commit.ReplayContinue
}

// isLogSuperfluous reports whether a transfer is about to replace the log after base, and that log is short beside the missing blocks.
func (t *transfer) isLogSuperfluous(base position) bool {
	stored := t.lag.stored
	return (t.phase == phaseAwaitingTarget || t.phase == phaseFetchingManifest) && stored.sequence > base.sequence &&
		minGapFactor*base.getDistance(stored) <= t.lag.getReplaySize()
}

// selectStoredBase makes the snapshot that is being loaded the base of the first download, and reports whether there is a base.
func (t *transfer) selectStoredBase() bool {
	stored := t.Pipeline.GetLoadingSnapshot()
	if !t.hasUsedStoredBase && stored != nil && hasTrackedChunks(stored) && hasTrackedChunks(t.manifest) {
		t.Runtime.Mark("transfer_from_stored_snapshot")
		t.chunks, t.hasUsedStoredBase = newChunkSet(t.Store.Snapshots(), &snapshot{manifest: stored, checkpoint: stored.Checkpoint()}), true
	}
	return t.chunks != nil
}

// replaceStoredBase reads the base from the loaded state from now on, so that no read error can fail the installation.
// If the load ended in another state, the download begins again.
func (t *transfer) replaceStoredBase() {
	chunks := t.chunks
	chunks.isReplacingBase = true
	t.capturer.captureState(forTransfer, func(loaded *snapshot) {
		if loaded != nil && t.chunks == chunks && loaded.checkpoint == chunks.base.checkpoint {
			chunks.capture.Store(loaded.capture)
			return
		}
		if loaded != nil {
			t.capturer.releaseCapture(loaded.capture)
		}
		if t.chunks == chunks {
			t.Runtime.Mark("stored_base_not_loaded")
			t.discardChunks()
		}
	})
}

// isTargetOutdatedByLoad reports whether the load has lasted so long that a later target is quicker than the blocks after this one.
func (t *transfer) isTargetOutdatedByLoad() bool {
	backlog := t.floor.getDistance(t.lag.head)
	return t.Pipeline.IsLoading() && t.newest == t.newestTransient &&
		(t.phase == phaseAwaitingBase && backlog > maxReplaySize || t.phase == phaseFetchingChunks && backlog > maxBacklogWhileLoading)
}
