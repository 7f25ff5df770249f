package statesync

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// The first f+1 peers that reconnect certify the target. The others have executed past it when they hear of it, and can
// serve only a later checkpoint. A long download therefore moves to a candidate with more holders, and runs meanwhile.
const (
	// A download is long if slow connections could stretch its remainder beyond maxDownloadTime, unless the measured
	// rate ends it within minDownloadTimeouts base timeouts.
	maxDownloadTime     = 10 * time.Second
	minDownloadTimeouts = 4
	// A candidate must add one in holderGainDivisor peers.
	holderGainDivisor = 6
	// maxDiscardedShare of a download may be untracked chunks that a move discards. More holders do not speed up a full
	// link, and the bound of a rejoin allows 1.2 times the missing bytes.
	maxDiscardedShare = 1.0 / 6
	// recentCheckpointCount covers the transient checkpoints that a peer offers at one time, with the default parameters.
	recentCheckpointCount = 16
)

// holderVote is an unverified hint that a peer holds the transient checkpoint at sequence.
type holderVote struct {
	sequence   protocol.Sequence
	receivedAt time.Duration
}

// holderTally holds each member's latest votes, newest first.
type holderTally [][recentCheckpointCount]holderVote

func (t *transfer) recordHolder(voter protocol.MemberID, sequence protocol.Sequence) {
	t.holders = peers.ExtendList(t.holders, t.Peers.Committee())
	votes := t.holders[voter][:]
	if votes[0].sequence != sequence {
		copy(votes[1:], votes)
	}
	votes[0] = holderVote{sequence, t.Runtime.Now()}
}

// isOfferedBy reports whether a pin of the transient checkpoint at sequence would reach voter while it keeps that one.
func (t *transfer) isOfferedBy(voter protocol.MemberID, sequence protocol.Sequence) bool {
	now := t.Runtime.Now()
	if t.candidate != nil && t.candidate.Sequence == sequence {
		now = t.candidateAt // The offer allows for the request of the manifest.
	}
	maxAge := offerTimeouts*t.Peers.Committee().BaseTimeout*3/4 - t.Peers.Timing().Distance()
	return int(voter) < len(t.holders) && slices.ContainsFunc(t.holders[voter][:], func(vote holderVote) bool {
		return vote.sequence == sequence && now-vote.receivedAt < maxAge
	})
}

// lacksCheckpoint reports whether the last status of peer says that it does not hold the checkpoint at sequence. That
// covers a peer whose pin has moved to a candidate, since only those that lack the target are asked for one.
func lacksCheckpoint(table *peers.Table, peer protocol.MemberID, sequence protocol.Sequence) bool {
	status := table.GetPeer(peer).Status
	return status != nil && (status.Offer.Target > sequence || status.Offer.Target == sequence && !status.Offer.HoldsTarget)
}

func (t *transfer) lacksTarget(peer protocol.MemberID) bool {
	return lacksCheckpoint(t.Peers, peer, t.target.Sequence)
}

// countSources returns how many reachable voters may hold the target, how many others offer the checkpoint at
// sequence, and how many offer it in all. With sequence 0, every one that votes counts as offering it.
func (t *transfer) countSources(sequence protocol.Sequence) (holderCount, addedCount, newHolderCount int) {
	for _, voter := range t.Peers.Committee().ListVoters() {
		status := t.Peers.GetPeer(voter).Status
		if status == nil || !t.Peers.IsReachable(voter) {
			continue
		}
		if !t.lacksTarget(voter) && mayHoldTarget(status, t.target.Sequence) {
			holderCount++
		}
		if sequence == 0 && status.Voting || sequence > 0 && t.isOfferedBy(voter, sequence) {
			if newHolderCount++; t.lacksTarget(voter) {
				addedCount++
			}
		}
	}
	return holderCount, addedCount, newHolderCount
}

// countUsefulHolders returns the holders of checkpoint if a move to it would shorten the download, and otherwise 0.
// changedSize is the encoded size of the untracked chunks in which it differs from the target. The zero checkpoint stands
// for one that the peers have yet to take.
func (t *transfer) countUsefulHolders(checkpoint protocol.Checkpoint, changedSize int) int {
	if t.download == nil {
		return 0
	}
	committee, remainingSize := t.Peers.Committee(), int(t.download.estimateRemainingSize(typicalRatio))
	holderCount, addedCount, newHolderCount := t.countSources(checkpoint.Sequence)
	addedCount = min(addedCount, newHolderCount-max(holderCount, t.reachedHolderCount))
	if holderCount == 0 || addedCount*holderGainDivisor < committee.VoterCount()-1 ||
		t.Scheduler.GetConnectionTime(remainingSize/holderCount) <= maxDownloadTime ||
		t.Scheduler.GetTransferTime(remainingSize) <= minDownloadTimeouts*committee.BaseTimeout {
		return 0
	}
	// The changes to the chunks that have been requested are fetched in addition.
	requestedSize := float64(t.chunks.fetchedBytes) + float64(t.Scheduler.GetInFlightSize(fetch.PriorityState))
	totalSize := float64(t.getProgress().TotalBytes)
	requestedShare := min(requestedSize/totalSize, 1)
	if requestedShare*float64(changedSize) > maxDiscardedShare*totalSize {
		return 0
	}
	if hasTrackedChunks(t.manifest) {
		changedSize += int(guessedPayloadShare * float64(t.floor.getDistance(t.lag.head)))
	}
	if int(min(requestedShare*float64(changedSize), requestedSize)) >= remainingSize/newHolderCount*addedCount {
		return 0
	}
	return newHolderCount
}

// mayNeedMoreHolders holds for the round trips in which the peers have yet to say whether they hold the target. A
// candidate that they took only afterwards would come too late for a state whose requested chunks a move discards.
func (t *transfer) mayNeedMoreHolders() bool {
	return !t.capturer.isIncremental && t.Runtime.Now()-t.chosenAt < 2*t.Peers.Timing().Distance()
}

// needsMoreHolders reports whether the peers should take transient checkpoints for a candidate.
func (t *transfer) needsMoreHolders() bool { return t.countUsefulHolders(protocol.Checkpoint{}, 0) > 0 }

// chooseCandidate fetches the manifest of the recent checkpoint with the most holders, if a move to it is worthwhile.
func (t *transfer) chooseCandidate() {
	wait, timeout := t.Runtime.Now()-t.candidateAt, t.Peers.Committee().BaseTimeout+t.Peers.Timing().Distance()
	if t.candidate != nil && wait > timeout {
		// Requests for manifests that are withheld take the window from the chunks.
		t.candidate, t.candidateInterval = nil, max(timeout, 4*t.candidateInterval)
	}
	if t.candidate != nil && t.countUsefulHolders(*t.candidate, 0) == 0 {
		t.candidate = nil
	}
	if t.candidate != nil || wait < t.candidateInterval || !t.needsMoreHolders() {
		return
	}
	mostHolders := 1
	for _, checkpoint := range t.recentTransients {
		if count := t.countUsefulHolders(checkpoint, 0); count >= mostHolders && checkpoint.Sequence > t.target.Sequence {
			t.candidate, t.candidateAt, mostHolders = &checkpoint, t.Runtime.Now(), count
		}
	}
	if t.candidate == nil {
		return
	}
	candidate := t.candidate
	job := t.newManifestJob(*candidate, func() bool { return t.candidate == candidate }, t.handleCandidateManifest)
	// A holder of the target would answer behind its chunks, and move its pin.
	job.IsExcluded = func(peer protocol.MemberID) bool {
		return !t.lacksTarget(peer) || !t.isOfferedBy(peer, candidate.Sequence)
	}
	t.Scheduler.StartJob(job)
}

func (t *transfer) handleCandidateManifest(manifest *protocol.Manifest) {
	candidate, isListed := t.candidate, map[protocol.Hash]bool{}
	for _, ref := range t.manifest.Chunks {
		isListed[ref.Hash] = true
	}
	changedSize := 0
	for _, ref := range manifest.Chunks {
		if !ref.IsTracked && !isListed[ref.Hash] {
			changedSize += t.download.estimateSize(missingChunk{ref: ref})
		}
	}
	holderCount, isWorthwhile := t.countUsefulHolders(*candidate, 0), t.countUsefulHolders(*candidate, changedSize) > 0
	// A later candidate with no more holders would differ in more chunks.
	t.candidate, t.reachedHolderCount = nil, max(t.reachedHolderCount, holderCount)
	if isWorthwhile {
		t.startTarget(candidate, "target_has_few_holders")
		t.acceptManifest(manifest)
	}
}
