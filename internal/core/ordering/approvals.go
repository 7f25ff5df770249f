package ordering

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/mempool"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxEarlyApprovals bounds the approvals of one member that match no candidate yet. Senders repeat the rest.
const maxEarlyApprovals = 4

// minEpochTimeouts is the age, in base timeouts, from which an epoch may end by a change that needed no vote. It lets
// a distant origin or a rejoiner complete a step within one epoch.
const minEpochTimeouts = 3

// maxDeferralTimeouts bounds the time for which late commits defer such a change. A slow cluster must still be able to replace a leaked key.
const maxDeferralTimeouts = 30

// joinerRoundTripAllowance is added to the network timeout in the age limit of an approval. That timeout follows
// the nearest quorum of voters, and a joiner may be far more distant.
const joinerRoundTripAllowance = time.Second

// approvals collects the members' approvals of each candidate, until one has enough for an epoch change.
type approvals struct {
	runtime  environment.Runtime
	identity *protocol.Identity
	peers    *peers.Table
	verifier *peers.Verifier
	requests *mempool.HeaderRequests

	tallies   []*tally
	early     [][]timedApproval
	createdAt time.Duration
	// timelyAt is when no pending commit was last late.
	timelyAt time.Duration
	// availableAt is when this replica last met the conditions for sending approvals.
	availableAt time.Duration
	// resendIndexes holds, by member, the tally at which the next resend starts.
	resendIndexes []int
}

type timedApproval struct {
	*protocol.ChangeApproval
	// sentAfter is the echo in the status that preceded the approval. It is unused for this replica's own.
	sentAfter time.Duration
}

type tally struct {
	*protocol.Candidate
	digest protocol.Hash
	// own is nil until this replica has signed.
	own       *protocol.ChangeApproval
	collector *protocol.Collector[timedApproval]
	// awaitedJoiners lists the other members whose approval must precede own.
	awaitedJoiners   []protocol.MemberID
	isDeferralLogged bool
	// relayIndexes holds, by receiver, the signer at which the search for the next approval to relay starts.
	relayIndexes []int
}

func (t *tally) removeAwaitedJoiner(member protocol.MemberID) {
	t.awaitedJoiners = slices.DeleteFunc(t.awaitedJoiners, func(joiner protocol.MemberID) bool { return joiner == member })
}

func (t *tally) resetAwaitedJoiners(self protocol.MemberID) {
	t.awaitedJoiners = slices.Clone(t.Joiners)
	t.removeAwaitedJoiner(self)
}

func newApprovals(runtime environment.Runtime, identity *protocol.Identity, table *peers.Table, verifier *peers.Verifier, requests *mempool.HeaderRequests) *approvals {
	return &approvals{
		runtime: runtime, identity: identity, peers: table, verifier: verifier, requests: requests, createdAt: runtime.Now(), timelyAt: runtime.Now(),
		early: make([][]timedApproval, identity.Committee.MemberCount()), resendIndexes: make([]int, identity.Committee.MemberCount()),
	}
}

func (a *approvals) findTally(digest protocol.Hash) *tally {
	for _, t := range a.tallies {
		if t.digest == digest {
			return t
		}
	}
	return nil
}

func (a *approvals) setCandidates(candidates []*protocol.Candidate) {
	if slices.EqualFunc(a.tallies, candidates, func(t *tally, candidate *protocol.Candidate) bool { return t.Candidate == candidate }) {
		return
	}
	var tallies []*tally
	for _, candidate := range candidates {
		digest := candidate.Next.Digest()
		t := a.findTally(digest)
		if t == nil {
			t = &tally{Candidate: candidate, digest: digest, collector: protocol.NewCollector[timedApproval](a.identity.Committee)}
			t.relayIndexes = make([]int, a.identity.Committee.MemberCount())
			t.resetAwaitedJoiners(a.identity.Self)
		}
		t.Candidate = candidate
		tallies = append(tallies, t)
	}
	a.tallies = tallies
	for member, early := range a.early {
		a.early[member] = nil
		for _, approval := range early {
			a.addApproval(approval)
		}
	}
	// An early approval may be as old as this replica's execution lag.
	a.expireJoinerApprovals()
}

// expireJoinerApprovals makes a replica that has not signed yet wait for the joiners' next resend. It may sign hours
// after their first approval, which then no longer shows that they are running.
func (a *approvals) expireJoinerApprovals() {
	for _, t := range a.tallies {
		t.resetAwaitedJoiners(a.identity.Self)
	}
}

// signApprovals defers the approval of a change that needed no vote while isLate, since each epoch restarts dissemination.
// It defers the removal of a voter, whose copies leave with it, while isFetchingScarceHistory.
func (a *approvals) signApprovals(isLate bool, isFetchingScarceHistory func() bool) {
	committee := a.identity.Committee
	now := a.runtime.Now()
	a.availableAt = now
	if !isLate {
		a.timelyAt = now
	}
	mayEndEpoch := !isLate && (committee.Epoch == 0 || now-a.createdAt >= minEpochTimeouts*committee.BaseTimeout) ||
		now-a.timelyAt >= maxDeferralTimeouts*committee.BaseTimeout
	for _, t := range a.tallies {
		if t.own == nil && len(t.awaitedJoiners) == 0 && a.identity.IsActive() && (mayEndEpoch || !t.IsUnilateral) {
			isRemoved := func(voter protocol.MemberID) bool { return !t.Next.IsVoter(voter) }
			if slices.ContainsFunc(committee.ListVoters(), isRemoved) && isFetchingScarceHistory() {
				if !t.isDeferralLogged {
					a.runtime.Logger.Warn("deferring the removal of a voter until scarce history is backfilled", "epoch", t.Next.Epoch)
					t.isDeferralLogged = true
				}
				continue
			}
			a.runtime.Logger.Info("approving the next epoch", "epoch", t.Next.Epoch, "protocol_version", t.Next.Version)
			t.own = a.identity.NewChangeApproval(&t.Next)
			a.runtime.Broadcast(t.own)
			a.addApproval(timedApproval{ChangeApproval: t.own})
		}
	}
}

// resendApprovals sends peer the next approvals in turn, as many as it keeps if it lacks their candidates.
func (a *approvals) resendApprovals(peer protocol.MemberID) {
	for offset, sentCount, first := 0, 0, a.resendIndexes[peer]; offset < len(a.tallies) && sentCount < maxEarlyApprovals; offset++ {
		index := (first + offset) % len(a.tallies)
		if own := a.tallies[index].own; own != nil {
			a.runtime.Send(peer, own)
			a.relayApproval(peer, a.tallies[index])
			a.resendIndexes[peer], sentCount = index+1, sentCount+1
		}
	}
}

func (a *approvals) handleApproval(from protocol.MemberID, approval *protocol.ChangeApproval) {
	// An approval has no timestamp and may have waited in a socket buffer, but each resend follows a status.
	if !a.identity.Committee.IsActive(from) || !a.peers.IsStatusSentWithin(from, a.getMaxStatusAge()) {
		return
	}
	sentAfter := a.peers.GetStatus(from).Echo
	if approval.Signer == from {
		a.addApproval(timedApproval{ChangeApproval: approval, sentAfter: sentAfter})
	} else {
		a.handleRelayedApproval(timedApproval{ChangeApproval: approval, sentAfter: sentAfter - a.getMaxRelayAge()})
	}
}

func (a *approvals) getMaxStatusAge() time.Duration {
	return a.peers.Timing().NetworkTimeout() + joinerRoundTripAllowance
}

// isApprovalCurrent reports whether approval still shows that its signer is available for the next epoch.
func (a *approvals) isApprovalCurrent(approval timedApproval) bool {
	availableAt := approval.sentAfter
	if approval.Signer == a.identity.Self {
		availableAt = a.availableAt
	}
	resendPeriod := time.Duration(len(a.tallies)/maxEarlyApprovals+1) * a.identity.Committee.StatusInterval
	return a.runtime.Now()-availableAt <= a.getMaxStatusAge()+resendPeriod
}

func (a *approvals) addApproval(approval timedApproval) {
	from, t := approval.Signer, a.findTally(approval.Digest)
	if t == nil {
		a.early[from] = append(a.early[from][max(0, len(a.early[from])+1-maxEarlyApprovals):], approval)
		return
	}
	t.removeAwaitedJoiner(from)
	t.collector.Put(approval)
	a.certifyChange(t)
}

func (a *approvals) certifyChange(t *tally) {
	if t.own == nil || a.requests.GetChange() != nil {
		return
	}
	committee, change := a.identity.Committee, &protocol.EpochChange{Next: t.Next}
	selected := t.collector.Select(committee.Quorum(), a.isApprovalCurrent)
	for _, approval := range selected {
		change.Approvals = append(change.Approvals, approval.ReplicaSignature)
	}
	if selected == nil || !committee.IsApproved(change) {
		return
	}
	peers.VerifySelection(a.verifier, t.collector, selected, func(areValid bool) {
		if areValid {
			a.requests.AddChange(change)
		}
		a.certifyChange(t)
	})
}
