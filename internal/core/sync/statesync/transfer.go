package statesync

import (
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// phase is how far a transfer has come. A new target returns it to phaseFetchingManifest.
type phase uint8

const (
	phaseIdle phase = iota
	phaseAwaitingTarget
	phaseFetchingManifest
	// phaseAwaitingBase lasts until the replica's own state may be captured, or a stored snapshot stands for it.
	phaseAwaitingBase
	phasePlanning
	phaseFetchingChunks
	phaseInstalling
)

// typicalManifestSize is the size of a manifest of some hundred chunks, in bytes.
const typicalManifestSize = 16 << 10

const reasonOutdated = "target_outdated"

// transfer replaces the replicated state with a certified one when that needs fewer bytes than replay.
type transfer struct {
	Config
	capturer    *capturer
	lag         *lag
	onInstalled func(*protocol.Manifest)

	// newest is the highest certified checkpoint of this epoch, and newestTransient the highest in memory.
	newest, newestTransient protocol.Checkpoint
	// transientAt is when newestTransient was certified.
	transientAt time.Duration
	// recentTransients holds the latest certified transient checkpoints of this epoch, oldest first.
	recentTransients []protocol.Checkpoint
	// rejectedSize is the estimate for which replay was last preferred, until the replica catches up.
	rejectedSize uint64
	startedCount int

	phase phase
	// floor is the target or, before there is one, the head when the live chain was first seen.
	floor position
	// target is set from phaseFetchingManifest on, manifest from phaseAwaitingBase, and download from
	// phaseFetchingChunks. chunks is set at the first plan, and outlives changes of target and epoch.
	target   *protocol.Checkpoint
	manifest *protocol.Manifest
	download *download
	chunks   *chunkSet
	// targetEpoch is the epoch whose voters certified the target.
	targetEpoch protocol.Epoch
	// hasSkippedGap is set once a target has been replaced because the head jumped. That happens once in a transfer,
	// because the head jumps at every certificate while no proposal reaches this replica.
	hasSkippedGap bool
	holders       holderTally
	// candidate may replace the target once its manifest arrives. It is set only while download is.
	candidate *protocol.Checkpoint
	// candidateAt is when the last one was chosen. The next follows after candidateInterval, which grows with each timeout.
	candidateAt, candidateInterval time.Duration
	// reachedHolderCount is the most holders of a candidate in this transfer. The next needs more, which bounds their number.
	reachedHolderCount int
	// chosenAt is when the target was chosen or first awaited, and progressAt when data last arrived.
	chosenAt, progressAt time.Duration
	// replayDeadline is set once the replay of the log has waited for a target.
	replayDeadline    time.Duration
	hasUsedStoredBase bool
	// claimDeadline is when the first claim far above the log stops counting.
	claimDeadline time.Duration
}

func newTransfer(config Config, capturer *capturer, lastStored protocol.Sequence, onInstalled func(*protocol.Manifest)) *transfer {
	return &transfer{Config: config, capturer: capturer, lag: newLag(config, lastStored), onInstalled: onInstalled}
}

func (t *transfer) offerCheckpoint(certified protocol.Checkpoint) {
	if certified.Sequence > t.newest.Sequence {
		t.newest = certified
	}
}

func (t *transfer) offerTransient(certified protocol.Checkpoint) {
	t.newestTransient, t.transientAt = certified, t.Runtime.Now()
	t.recentTransients = append(t.recentTransients[max(len(t.recentTransients)+1-recentCheckpointCount, 0):], certified)
	t.offerCheckpoint(certified)
}

// enterEpoch continues a download, so that epoch changes cannot keep it from ending. The target's certificate no
// longer counts, so its chunks only become the base of a target of the current epoch.
func (t *transfer) enterEpoch() {
	t.newest, t.recentTransients, t.candidate, t.rejectedSize = protocol.Checkpoint{}, nil, nil, 0
	t.lag.forgetHead()
	t.lag.updateHead(t.newest)
	if t.phase != phaseIdle && t.phase != phaseInstalling && (t.target == nil || t.target.Sequence > t.lag.head.sequence) {
		t.setTarget(phaseAwaitingTarget, nil, t.lag.head)
	}
}

func (t *transfer) setTarget(next phase, target *protocol.Checkpoint, floor position) {
	if t.download != nil {
		t.download.cancel()
	}
	t.phase, t.target, t.floor, t.manifest, t.download, t.candidate = next, target, floor, nil, nil, nil
	t.chosenAt, t.progressAt = t.Runtime.Now(), t.Runtime.Now()
}

func (t *transfer) finish() {
	t.setTarget(phaseIdle, nil, position{})
	t.discardChunks()
	t.hasSkippedGap, t.reachedHolderCount, t.candidateInterval = false, 0, 0
}

// discardChunks returns a download to phaseAwaitingBase.
func (t *transfer) discardChunks() {
	if t.chunks != nil {
		t.chunks.release(t.capturer)
	}
	if t.download != nil {
		t.download.cancel()
	}
	t.phase, t.chunks, t.download, t.candidate = min(t.phase, phaseAwaitingBase), nil, nil, nil
}

func (t *transfer) advance() (floorBytes uint64) {
	t.lag.updateHead(t.newest)
	t.chooseTarget()
	if t.chunks != nil && t.chunks.isBaseStored() && !t.chunks.isReplacingBase && !t.Pipeline.IsLoading() && !t.capturer.isExclusive {
		t.replaceStoredBase()
	}
	switch {
	case t.capturer.isExclusive && t.phase != phaseFetchingChunks:
	case t.phase == phaseAwaitingBase && (!t.Pipeline.IsLoading() || t.selectStoredBase()):
		t.planDownload()
	case t.phase == phaseFetchingChunks:
		t.advanceDownload()
	}
	floor := t.floor
	if t.mayReplayCompete() {
		floor = position{}
	}
	if t.Pipeline.IsLoading() && floor.sequence < t.lag.stored.sequence {
		floor = t.lag.stored
	}
	t.Chain.SetFloor(floor.sequence)
	return floor.totalBytes
}

// mayReplayCompete holds while a short replay has no certified alternative, and while the transfer has stalled.
func (t *transfer) mayReplayCompete() bool {
	return t.phase == phaseAwaitingTarget && t.newest.Sequence <= t.lag.getTip().sequence && t.lag.getReplaySize() <= maxReplaySize ||
		t.phase != phaseInstalling && !t.Pipeline.IsLoading() && t.Peers.GetWait(t.progressAt) > t.getTargetTimeout()
}

// getTargetTimeout returns how long peers may take to offer a transient checkpoint.
func (t *transfer) getTargetTimeout() time.Duration {
	return t.Peers.Timing().NetworkTimeout() + 2*(getTransientInterval(t.capturer)-t.Peers.Timing().StatusInterval())
}

func (t *transfer) chooseTarget() {
	tip := t.lag.getTip()
	if t.phase != phaseIdle && t.phase != phaseInstalling && t.floor.sequence <= tip.sequence {
		t.Runtime.Mark("transfer_overtaken")
		t.finish()
	}
	if tip.sequence >= t.lag.head.sequence {
		t.rejectedSize = 0
	} else if t.phase == phaseIdle && (t.lag.isReplayStalled || t.lag.isReplayLong() && t.lag.getReplaySize() > t.rejectedSize) {
		t.setTarget(phaseAwaitingTarget, nil, t.lag.head)
	}
	if t.phase == phaseAwaitingTarget && t.floor.sequence < max(t.lag.gapEnd, t.newest.Sequence+1) {
		// The first certificate is usually that of an old checkpoint. The target will cover the blocks after it.
		t.floor = t.lag.head
	}
	if t.newest.Sequence > tip.sequence {
		if reason := t.getReasonForNewest(); reason != "" {
			if t.isTargetOutdatedByLoad() {
				// Differences from fetched chunks would keep a copy of the state in memory.
				t.discardChunks()
			}
			t.hasSkippedGap = t.hasSkippedGap || reason == reasonOutdated && !t.isFresh(*t.target)
			t.fetchManifest(reason)
		}
	}
	t.chooseCandidate()
}

// getReasonForNewest returns why the newest checkpoint should become the target, or "".
func (t *transfer) getReasonForNewest() string {
	switch {
	case t.phase == phaseIdle || t.phase == phaseInstalling:
	case t.phase == phaseAwaitingTarget && t.lag.isReplayStalled:
		return "replay_stalled"
	case t.phase == phaseAwaitingTarget:
		// A durable checkpoint is served without differences.
		mayUseDifferences := t.capturer.isIncremental || t.Pipeline.IsLoading()
		isTransient := t.newest == t.newestTransient
		isBest := t.isFresh(t.newest) && (isTransient || !mayUseDifferences) || isTransient && t.transientAt > t.chosenAt
		if isBest || !t.capturer.areCapturesShared() || t.Peers.GetWait(t.chosenAt) >= t.getTargetTimeout() {
			return "cheaper_than_replay"
		}
	case t.newest.Sequence <= t.target.Sequence:
	case t.isTargetUnavailable():
		return "target_unavailable"
	case t.isTargetOutdated() && t.floor.getDistance(getPosition(t.newest)) > t.getProgress().FetchedBytes:
		// At worst, every chunk that has been fetched has changed again.
		return reasonOutdated
	}
	return ""
}

// isFresh reports whether a later checkpoint would spare this replica no block.
func (t *transfer) isFresh(checkpoint protocol.Checkpoint) bool {
	return checkpoint.Sequence >= t.lag.gapEnd
}

// isTargetOutdated reports whether a later checkpoint would spare this replica fetching blocks or, while its
// state loads, executing many.
func (t *transfer) isTargetOutdated() bool {
	return !t.isFresh(*t.target) && !t.hasSkippedGap || t.isTargetOutdatedByLoad()
}

// isTargetUnavailable reports whether only faulty peers may hold the target. They could
// otherwise offer an old checkpoint and send it as slowly as they liked.
func (t *transfer) isTargetUnavailable() bool {
	committee, holderCount, refusalCount := t.Peers.Committee(), 0, 0
	if t.targetEpoch != committee.Epoch && t.mayReplayCompete() {
		return true // Offers name only a sequence, and retired keys may have certified another state for it.
	}
	for _, voter := range committee.ListVoters() {
		switch status := t.Peers.GetPeer(voter).Status; {
		case status == nil || status.Offer.Target != t.target.Sequence || !t.Peers.IsReachable(voter):
		case status.Offer.HoldsTarget:
			holderCount++
		default:
			refusalCount++
		}
	}
	// The holders get time to answer, unless every other correct voter may have.
	if refusalCount < committee.Quorum()-1 && t.Runtime.Now()-t.chosenAt < 2*(committee.StatusInterval+t.Peers.Timing().RoundTrip()) {
		return false
	}
	return holderCount <= committee.MaxFaulty() && (refusalCount > committee.MaxFaulty() || !t.Peers.IsQuorumReachable())
}

func (t *transfer) getDemand() protocol.TransferDemand {
	if t.target == nil {
		return protocol.TransferDemand{NeedsCheckpoint: t.phase == phaseAwaitingTarget || t.isTransferExpected()}
	}
	needsCheckpoint := t.isTargetOutdated() || t.isTargetUnavailable() || t.mayNeedMoreHolders() || t.needsMoreHolders()
	return protocol.TransferDemand{Target: t.target.Sequence, NeedsCheckpoint: needsCheckpoint}
}

func (t *transfer) getProgress() Progress {
	progress := Progress{StartedCount: t.startedCount}
	if t.target != nil {
		progress.Target = t.target.Sequence
	}
	if t.chunks != nil {
		progress.FetchedBytes = t.chunks.fetchedBytes
	}
	if progress.TotalBytes = progress.FetchedBytes; t.download != nil {
		progress.TotalBytes += t.download.estimateRemainingSize(typicalRatio)
	}
	return progress
}

func (t *transfer) startTarget(target *protocol.Checkpoint, reason string) {
	t.Runtime.Mark("transfer_" + reason)
	t.Runtime.Logger.Info("fetching a snapshot", "sequence", target.Sequence, "last_committed", t.lag.getTip().sequence, "reason", reason)
	t.startedCount, t.targetEpoch = t.startedCount+1, t.Peers.Committee().Epoch
	t.setTarget(phaseFetchingManifest, target, getPosition(*target))
}

func (t *transfer) fetchManifest(reason string) {
	target := new(t.newest)
	t.startTarget(target, reason)
	isNeeded := func() bool { return t.target == target && t.phase == phaseFetchingManifest }
	t.Scheduler.StartJob(t.newManifestJob(*target, isNeeded, t.acceptManifest))
}

func (t *transfer) acceptManifest(manifest *protocol.Manifest) {
	t.phase, t.manifest, t.progressAt = phaseAwaitingBase, manifest, t.Runtime.Now()
}

// newManifestJob returns a job that passes the verified manifest of target to onManifest, while isNeeded holds.
func (t *transfer) newManifestJob(target protocol.Checkpoint, isNeeded func() bool, onManifest func(*protocol.Manifest)) *fetch.Job {
	return &fetch.Job{
		Priority: fetch.PriorityLive, IsLikelyHolder: func(status *protocol.Status) bool { return mayHoldTarget(status, target.Sequence) },
		NewRequest: func() (protocol.FetchMessage, int) {
			if !isNeeded() {
				return nil, 0
			}
			return &protocol.ManifestRequest{Root: target.Root}, typicalManifestSize
		},
		HandleResponse: func(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			response, isExpected := message.(*protocol.ManifestResponse)
			if !isExpected || response.Manifest == nil {
				done(fetch.Outcome{})
				return
			}
			var outcome fetch.Outcome
			t.Runtime.Submit(environment.QueueVerify, func() {
				if response.Manifest.Checkpoint() == target {
					outcome.Size = len(protocol.Encode(response))
				}
			}, func() {
				if outcome.Size == 0 {
					t.Verifier.Quarantine(from, errors.New("manifest does not have the certified root"))
				} else if isNeeded() {
					onManifest(response.Manifest)
				}
				done(outcome)
			})
		},
	}
}

func mayHoldTarget(status *protocol.Status, target protocol.Sequence) bool {
	if status.Offer.Target == target {
		return status.Offer.HoldsTarget
	}
	return status.Voting
}

// planDownload lists the chunks that neither the replica's own state, its store nor an earlier target has.
func (t *transfer) planDownload() {
	t.phase, t.progressAt = phasePlanning, t.Runtime.Now()
	target, manifest := t.target, t.manifest
	if t.chunks == nil {
		t.capturer.captureState(forTransfer, func(base *snapshot) {
			if chunks := newChunkSet(t.Store.Snapshots(), base); t.target == target {
				t.phase, t.chunks = phaseAwaitingBase, chunks
			} else {
				chunks.release(t.capturer)
			}
		})
		return
	}
	chunks := t.chunks
	chunks.selectManifest(t.Config, manifest, func() {
		if t.target == target && t.chunks == chunks {
			t.phase, t.progressAt = phaseFetchingChunks, t.Runtime.Now()
			t.download = newDownload(t.Config, *target, manifest, t.chunks, func() { t.handleChunks(target) })
		}
	})
}

// handleChunks is called when chunks of target have arrived. That may be an earlier target, or one of an earlier transfer.
func (t *transfer) handleChunks(target *protocol.Checkpoint) {
	if t.progressAt = t.Runtime.Now(); t.target != target && t.download != nil {
		t.download.updateBases()
	}
}

func (t *transfer) advanceDownload() {
	switch size := t.download.estimateRemainingSize(lowestRatio); {
	case t.download.isComplete() && t.targetEpoch != t.Peers.Committee().Epoch:
		t.setTarget(phaseAwaitingTarget, nil, t.lag.head)
	case t.download.isComplete():
		if !t.capturer.isExclusive && !t.chunks.isBaseStored() {
			t.installSnapshot()
		}
	case size > t.lag.getReplaySize() && !t.lag.isReplayStalled:
		t.Runtime.Mark("transfer_larger_than_replay")
		t.rejectedSize = 2 * size
		t.finish()
	default:
		t.download.startJobs()
	}
}

func (t *transfer) installSnapshot() {
	t.phase = phaseInstalling
	manifest := t.manifest
	t.Pipeline.InstallSnapshot(manifest, t.chunks.newReader(), func(err error) {
		if err != nil {
			t.Runtime.Fail(fmt.Errorf("restore the certified snapshot at sequence %d: %w", manifest.Block.Sequence, err))
			return
		}
		t.Runtime.Mark("snapshot_installed")
		t.Runtime.Logger.Info("snapshot installed", "sequence", manifest.Block.Sequence, "fetched_bytes", t.chunks.fetchedBytes)
		t.rejectedSize = 0
		t.finish()
		t.onInstalled(manifest)
	})
}
