package ordering

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// An approval counts only while it is recent, which one that crosses a slow or cut link never is. Approvers therefore
// relay recent approvals around such links. A faulty relay can pass off an old approval as recent, but it could as
// well assemble the change from old approvals itself. See journal/bugs/r925-two-delayed-links-defer-a-suspension.md.

// getMaxRelayAge returns the age up to which an approval is relayed. Its receiver assumes that age.
func (a *approvals) getMaxRelayAge() time.Duration { return a.identity.Committee.BaseTimeout }

// relayApproval sends peer at most one approval of t, of the next member in turn to which peer reports no fast link.
func (a *approvals) relayApproval(peer protocol.MemberID, t *tally) {
	status := a.peers.GetStatus(peer)
	// Release v0.4.0 quarantines the sender of another member's approval.
	acceptsRelays := status != nil && status.MaxVersion > protocol.Version4
	isApprover := t.collector.Get(peer).ChangeApproval != nil
	if !acceptsRelays || !isApprover {
		return
	}
	memberCount := min(a.identity.Committee.MemberCount(), len(status.Distances))
	for offset := range memberCount {
		signer := protocol.MemberID((t.relayIndexes[peer] + offset) % memberCount)
		approval := t.collector.Get(signer)
		lacksFastLink := signer != peer && signer != a.identity.Self && status.Distances[signer] >= protocol.DistanceUnknown
		isRecent := approval.ChangeApproval != nil && a.runtime.Now()-approval.sentAfter < a.getMaxRelayAge()
		if lacksFastLink && isRecent {
			a.runtime.Send(peer, approval.ChangeApproval)
			t.relayIndexes[peer] = int(signer) + 1
			return
		}
	}
}

// handleRelayedApproval verifies approval before it may replace the one that its signer sent. An invalid one is only
// dropped, because a correct relay has not checked its signature.
func (a *approvals) handleRelayedApproval(approval timedApproval) {
	committee := a.identity.Committee
	t := a.findTally(approval.Digest)
	if t == nil || approval.Signer == a.identity.Self || !committee.IsActive(approval.Signer) {
		return
	}
	isNewer := func() bool {
		held := t.collector.Get(approval.Signer)
		return held.ChangeApproval == nil || held.sentAfter < approval.sentAfter
	}
	if !isNewer() {
		return
	}
	var err error
	a.runtime.Submit(environment.QueueVerify, func() { err = committee.VerifySigned(approval) }, func() {
		if err == nil && isNewer() && a.findTally(approval.Digest) == t {
			a.runtime.Mark("approval_relayed")
			t.collector.Put(approval)
			a.certifyChange(t)
		}
	})
}
