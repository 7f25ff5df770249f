package statesync

import (
	"time"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxReplaySize is the size of the missing blocks above which a transfer is quicker on any link.
	maxReplaySize = 8 << 20
	// blockOverhead is what replay fetches for each block besides its payload, in bytes.
	blockOverhead = 512
	// stallTimeouts is the number of timeouts without progress after which replay gives way to a transfer.
	stallTimeouts = 2
)

// position is a block's distance from genesis.
type position struct {
	sequence   protocol.Sequence
	totalBytes uint64
}

func getPosition(checkpoint protocol.Checkpoint) position {
	return position{checkpoint.Sequence, checkpoint.TotalBytes}
}

// getDistance returns the bytes that a replay from p to later fetches.
func (p position) getDistance(later position) uint64 {
	return max(later.totalBytes, p.totalBytes) - p.totalBytes + blockOverhead*uint64(max(later.sequence, p.sequence)-p.sequence)
}

// lag measures how far this replica is behind, from certificates alone.
type lag struct {
	Config
	// stored is the end of the log at the start of the process.
	stored position
	// head is the newest block that is known to be committed. Its totalBytes may be that of an earlier one.
	head position
	// gapEnd is the head at its last jump. The blocks after it have arrived as they were proposed.
	gapEnd protocol.Sequence

	// lastTip is the tip at the last tick. replayedAt is when replay last moved or was not expected to, and
	// currentAt when the replica last had no replay to do.
	lastTip               protocol.Sequence
	replayedAt, currentAt time.Duration
	// isReplayStalled lasts until the tip moves or the quorum is lost.
	isReplayStalled bool
}

func newLag(config Config, lastStored protocol.Sequence) *lag {
	l := &lag{Config: config, replayedAt: config.Runtime.Now(), currentAt: config.Runtime.Now()}
	if header, err := config.Store.ReadHeader(lastStored); err == nil {
		l.stored = position{header.Sequence, header.TotalBytes}
	}
	if manifests := config.Store.Snapshots().ListManifests(); len(manifests) > 0 && manifests[0].Block.Sequence > l.stored.sequence {
		l.stored = position{manifests[0].Block.Sequence, manifests[0].Block.TotalBytes}
	}
	return l
}

// getTip returns the tip, or what it will probably be once the state has loaded.
func (l *lag) getTip() position {
	if l.Pipeline.IsLoading() {
		return l.stored
	}
	return position{l.Chain.Tip().Sequence, l.Chain.Tip().TotalBytes}
}

// forgetHead discards what the certificates of an earlier epoch said.
func (l *lag) forgetHead() { l.head, l.gapEnd = position{}, 0 }

func (l *lag) updateHead(certified protocol.Checkpoint) {
	decided := l.Chain.GetDecidedID()
	sequence := max(l.head.sequence, decided.Sequence, certified.Sequence)
	if sequence > l.head.sequence+chain.Window {
		l.gapEnd = sequence
	}
	l.head = position{sequence, max(l.head.totalBytes, certified.TotalBytes, l.Chain.GetDecidedBytes())}
	if header := l.Chain.GetHeader(decided.Hash); header != nil {
		l.head.totalBytes = max(l.head.totalBytes, header.TotalBytes)
	}
}

// getReplaySize estimates the bytes that a replay up to the head has yet to fetch.
func (l *lag) getReplaySize() uint64 {
	distance := l.getTip().getDistance(l.head)
	return distance - min(distance, uint64(l.Chain.GetRetainedSize()))
}

func (l *lag) tick() {
	now, tip := l.Runtime.Now(), l.getTip().sequence
	isReplaying := l.Peers.IsQuorumReachable() && !l.Pipeline.IsPaused() && !l.Pipeline.IsFull() && l.Chain.Floor() <= tip
	l.isReplayStalled = tip == l.lastTip && l.Peers.IsQuorumReachable() && tip < l.head.sequence &&
		(l.isReplayStalled || l.Peers.GetWait(l.replayedAt) > stallTimeouts*l.Peers.Timing().NetworkTimeout())
	if !isReplaying || tip != l.lastTip || tip >= l.head.sequence {
		l.lastTip, l.replayedAt = tip, now
	}
	if !isReplaying || !l.Chain.IsBehind() {
		l.currentAt = now
	}
}

// isFollowingLiveBlocks reports whether the block after the tip was proposed within a timeout. A transfer takes
// several round trips, so it would leave this replica at least as far behind, and with blocks to backfill.
func (l *lag) isFollowingLiveBlocks() bool {
	next := l.Chain.GetDecidedEntry(l.getTip().sequence + 1)
	return next != nil && next.ProposedAt > 0 && l.Runtime.Now()-next.ProposedAt < l.Peers.Timing().NetworkTimeout()
}

// isReplayLong reports whether a transfer may be quicker than replay. The scheduler needs some time to measure the link.
func (l *lag) isReplayLong() bool {
	committee, size := l.Peers.Committee(), l.getReplaySize()
	lacksInterval := size > committee.CheckpointBytes || l.head.sequence > l.getTip().sequence+protocol.Sequence(committee.CheckpointBlocks)
	return size > maxReplaySize || lacksInterval && !l.isFollowingLiveBlocks() ||
		l.Peers.GetWait(l.currentAt) > 2*committee.StatusInterval && l.Scheduler.GetTransferTime(int(size)) > l.Peers.Timing().NetworkTimeout()
}
