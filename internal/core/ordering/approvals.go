package ordering

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/ordering/mempool"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// approvals collects the members' approvals of the next configuration into an epoch change.
type approvals struct {
	runtime  environment.Runtime
	identity *protocol.Identity
	verifier *peers.Verifier
	requests *mempool.HeaderRequests

	// next is what this replica approves, and own its approval once that is signed. Both may be nil.
	next      *protocol.Configuration
	own       *protocol.ChangeApproval
	collector *protocol.Collector[*protocol.ChangeApproval]
}

func newApprovals(runtime environment.Runtime, identity *protocol.Identity, verifier *peers.Verifier, requests *mempool.HeaderRequests) *approvals {
	return &approvals{
		runtime: runtime, identity: identity, verifier: verifier, requests: requests,
		collector: protocol.NewCollector[*protocol.ChangeApproval](identity.Committee),
	}
}

func (a *approvals) setNext(next *protocol.Configuration) {
	if a.own == nil || a.own.Digest != next.Digest() {
		a.next, a.own = next, nil
	}
}

func (a *approvals) signApproval() {
	if a.next == nil || a.own != nil || !a.identity.IsActive() {
		return
	}
	a.runtime.Logger.Info("approving the next epoch", "epoch", a.next.Epoch, "protocol_version", a.next.Version)
	a.own = a.identity.NewChangeApproval(a.next)
	a.runtime.Broadcast(a.own)
	a.handleApproval(a.identity.Self, a.own)
}

func (a *approvals) handleApproval(from protocol.MemberID, approval *protocol.ChangeApproval) {
	if a.identity.Committee.IsActive(from) && a.verifier.IsSignedBySender(from, approval) {
		a.collector.Put(approval)
		a.certifyChange()
	}
}

func (a *approvals) certifyChange() {
	if a.own == nil || a.requests.GetChange() != nil {
		return
	}
	committee, change := a.identity.Committee, &protocol.EpochChange{Next: *a.next}
	matching := a.collector.Select(committee.Quorum(), func(approval *protocol.ChangeApproval) bool { return approval.Digest == a.own.Digest })
	for _, approval := range matching {
		change.Approvals = append(change.Approvals, approval.ReplicaSignature)
	}
	if matching == nil || !committee.IsApproved(change) {
		return
	}
	peers.VerifySelection(a.verifier, a.collector, matching, func(areValid bool) {
		if areValid {
			a.requests.AddChange(change)
		}
		a.certifyChange()
	})
}
