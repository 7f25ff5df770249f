package statesync

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// A download that slow connections could stretch beyond maxDownloadTime waits up to holderWaitTimeouts base timeouts
	// for a target that more peers hold. Half of that time must pass before it accepts one that still has few.
	maxDownloadTime    = 10 * time.Second
	holderWaitTimeouts = 3
	// A checkpoint has few holders if one in missingHolderDivisor peers lacks it.
	missingHolderDivisor = 6
)

// holderTally holds, by member, the sequences of its latest transient votes, newest first. They are unverified hints.
type holderTally [][keptVoteCount]protocol.Sequence

func (h holderTally) countHolders(sequence protocol.Sequence) (count int) {
	for _, sequences := range h {
		if slices.Contains(sequences[:], sequence) {
			count++
		}
	}
	return count
}

func (t *transfer) recordHolder(voter protocol.MemberID, sequence protocol.Sequence) {
	t.holders = peers.ExtendList(t.holders, t.Peers.Committee())
	if sequences := t.holders[voter][:]; t.Peers.Committee().IsVoter(voter) && sequences[0] != sequence {
		copy(sequences[1:], sequences)
		sequences[0] = sequence
	}
}

func (t *transfer) areHoldersFew(holderCount int) bool {
	peerCount := t.Peers.Committee().VoterCount() - 1
	return (peerCount-holderCount)*missingHolderDivisor >= peerCount
}

func (t *transfer) getHolderWait() time.Duration {
	return holderWaitTimeouts * t.Peers.Committee().BaseTimeout
}

// isAwaitingHolders reports whether the download has yet to begin for lack of holders. The first f+1 peers that reconnect
// certify a checkpoint, and only their connections could serve it.
func (t *transfer) isAwaitingHolders() bool {
	if t.download == nil || t.Runtime.Now() >= t.holderDeadline {
		return false
	}
	holderCount := t.holders.countHolders(t.target.Sequence)
	return holderCount > 0 && t.areHoldersFew(holderCount) &&
		t.Scheduler.GetConnectionTime(int(t.download.estimateRemainingSize(typicalRatio))/holderCount) > maxDownloadTime
}

// hasTargetWithMoreHolders reports whether the newest checkpoint ends that wait.
func (t *transfer) hasTargetWithMoreHolders() bool {
	if !t.isAwaitingHolders() {
		return false
	}
	holderCount := t.holders.countHolders(t.newest.Sequence)
	return !t.areHoldersFew(holderCount) || holderCount > t.holders.countHolders(t.target.Sequence) && t.holderDeadline-t.Runtime.Now() < t.getHolderWait()/2
}
