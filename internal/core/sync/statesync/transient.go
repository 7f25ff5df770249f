package statesync

import (
	"math/bits"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// copiedBytesPerSecond lengthens the interval for a state that every capture copies.
	copiedBytesPerSecond = 16 << 20
	// maxCapturesPerInterval bounds the effect of a leader that varies the rate of blocks.
	maxCapturesPerInterval = 2
	// offerTimeouts is the number of timeouts that a peer has to pin a checkpoint.
	offerTimeouts = 2
	// maxPayloadAge is the payload after which even a pinned checkpoint is dropped. It bounds the memory that
	// the application needs for overwritten data.
	maxPayloadAge = 192 << 20
)

// transientCheckpoints captures and signs the state while a peer asks for it, and keeps it in memory. The rate
// is the same whoever asks, and however often.
type transientCheckpoints struct {
	Config
	capturer *capturer
	pins     *pinTable
	identity *protocol.Identity

	// snapshots is sorted by ascending sequence. vote is on the last one, or nil until it is needed.
	snapshots []*snapshot
	vote      *protocol.CheckpointVote

	// A checkpoint follows each multiple of stride, the number of blocks in the last interval rounded up to a
	// power of two. Replicas that count differently still share the multiples of the larger stride.
	stride           protocol.Sequence
	intervalSequence protocol.Sequence
	intervalAt       time.Duration

	budget      tokenbucket.Bucket
	isCapturing bool
	committedAt time.Duration
}

func (t *transientCheckpoints) enterEpoch(identity *protocol.Identity) {
	t.identity, t.vote = identity, nil
}

func getTransientInterval(c *capturer) time.Duration {
	interval := c.Peers.Timing().StatusInterval()
	if c.isIncremental {
		return interval
	}
	return max(interval, time.Duration(min(c.stateSize, maxCopiedSize))*time.Second/copiedBytesPerSecond)
}

func (t *transientCheckpoints) isDemandedBy(peer protocol.MemberID) bool {
	status := t.Peers.GetPeer(peer).Status
	return status != nil && status.Demand.NeedsCheckpoint && t.Peers.IsReachable(peer) && t.identity.Committee.IsActive(peer) && t.identity.IsVoter()
}

func (t *transientCheckpoints) isDemanded() bool {
	for peer := range t.Peers.Committee().MemberCount() {
		if t.isDemandedBy(protocol.MemberID(peer)) {
			return true
		}
	}
	return false
}

func (t *transientCheckpoints) handleCommit(block *protocol.Block) {
	stride := t.stride
	if len(t.snapshots) == 0 {
		stride = max(stride/2, 1) // A rejoiner waits for the first checkpoint.
	}
	if t.committedAt = t.Runtime.Now(); block.Sequence%stride == 0 && t.isDemanded() {
		t.takeCheckpoint()
	}
}

func (t *transientCheckpoints) tick() {
	now, tip, isDemanded := t.Runtime.Now(), t.Chain.Tip(), t.isDemanded()
	if now-t.intervalAt >= getTransientInterval(t.capturer) {
		t.stride = 1 << bits.Len64(uint64(max(tip.Sequence-t.intervalSequence, 1)-1))
		t.intervalSequence, t.intervalAt = tip.Sequence, now
	}
	isAtTip := func(s *snapshot) bool { return s.checkpoint.Sequence == tip.Sequence }
	// The replicas of an idle cluster have the same tip.
	if isDemanded && now-t.committedAt >= 2*t.Peers.Timing().TickInterval() && !slices.ContainsFunc(t.snapshots, isAtTip) {
		t.takeCheckpoint()
	}
	t.snapshots = slices.DeleteFunc(t.snapshots, func(s *snapshot) bool {
		isOffered := now < s.offeredUntil
		if (isOffered || t.pins.isPinned(s)) && tip.TotalBytes-s.checkpoint.TotalBytes < maxPayloadAge {
			return false
		}
		t.capturer.releaseCapture(s.capture)
		return true
	})
}

func (t *transientCheckpoints) takeCheckpoint() {
	now := t.Runtime.Now()
	limit := tokenbucket.Limit{Rate: maxCapturesPerInterval / getTransientInterval(t.capturer).Seconds(), Burst: maxCapturesPerInterval}
	if t.isCapturing || t.Pipeline.IsPaused() || t.Chain.IsBehind() || t.capturer.isExclusive || !t.capturer.areCapturesShared() || t.budget.GetTokens(now, limit) < 1 {
		return
	}
	t.budget.Take(now, limit, 1)
	t.isCapturing = true
	t.capturer.captureState(forServing, func(captured *snapshot) {
		if t.isCapturing = captured != nil; captured == nil {
			return
		}
		// A replica that installs the checkpoint relies on a signer for the blocks below it.
		t.Log.AfterSync(func() {
			t.Runtime.Mark("transient_checkpoint_taken")
			t.extendOffer(captured, 0)
			t.snapshots, t.isCapturing = append(t.snapshots, captured), false
			for peer := range t.Peers.Committee().MemberCount() {
				t.sendVote(protocol.MemberID(peer))
			}
		})
	})
}

// extendOffer keeps s for a peer at distance, which fetches its manifest from one holder before it pins it at the others.
func (t *transientCheckpoints) extendOffer(s *snapshot, distance time.Duration) {
	duration := offerTimeouts*t.Peers.Timing().NetworkTimeout() + 2*min(distance, t.Peers.Committee().BaseTimeout)
	s.offeredUntil = max(s.offeredUntil, t.Runtime.Now()+duration)
}

// sendVote sends the vote on the newest checkpoint to peer, if it asks for one.
func (t *transientCheckpoints) sendVote(peer protocol.MemberID) {
	if len(t.snapshots) == 0 || !t.isDemandedBy(peer) {
		return
	}
	newest := t.snapshots[len(t.snapshots)-1]
	if t.vote == nil || t.vote.Checkpoint != newest.checkpoint {
		t.vote = t.identity.NewTransientVote(newest.checkpoint)
	}
	t.extendOffer(newest, t.Peers.GetDistance(peer))
	t.Runtime.Send(peer, t.vote)
}
