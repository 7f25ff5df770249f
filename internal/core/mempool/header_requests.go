package mempool

import (
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

type pendingRecovery struct {
	request    *protocol.RecoveryRequest
	receivedAt peers.QuorumTime
}

// HeaderRequests holds the verified requests that go into a header instead of a lane: one recovery
// request of each member, and one approved epoch change.
type HeaderRequests struct {
	clock     *peers.QuorumClock
	committee *protocol.Committee
	verifier  *peers.Verifier

	tip              *protocol.Block
	recoveries       []pendingRecovery
	change           *protocol.EpochChange
	changeReceivedAt peers.QuorumTime
}

// NewHeaderRequests returns an empty set. SetTip must be called next.
func NewHeaderRequests(clock *peers.QuorumClock, committee *protocol.Committee, verifier *peers.Verifier) *HeaderRequests {
	return &HeaderRequests{clock: clock, committee: committee, verifier: verifier, recoveries: make([]pendingRecovery, committee.MemberCount())}
}

// SetTip drops the recovery requests that the committed block tip makes obsolete.
func (h *HeaderRequests) SetTip(tip *protocol.Block) {
	h.tip = tip
	for _, entry := range tip.Recoveries {
		if !h.committee.IsActive(entry.Replica) {
			continue
		}
		if pending := &h.recoveries[entry.Replica]; pending.request != nil && pending.request.Previous != entry.Sequence {
			*pending = pendingRecovery{}
		}
	}
}

func (h *HeaderRequests) needsRecoveryRequest(request *protocol.RecoveryRequest) bool {
	return h.committee.IsActive(request.Signer) && h.recoveries[request.Signer].request == nil &&
		request.Previous == h.tip.GetRecovery(request.Signer).Sequence
}

// HandleRecoveryRequest keeps the first valid request of each member until any of its requests commits.
func (h *HeaderRequests) HandleRecoveryRequest(from protocol.MemberID, request *protocol.RecoveryRequest) {
	if !h.needsRecoveryRequest(request) {
		return
	}
	h.verifier.Verify(from, func() error { return h.committee.VerifySigned(request) }, func() {
		if h.needsRecoveryRequest(request) {
			h.recoveries[request.Signer] = pendingRecovery{request: request, receivedAt: h.clock.Now()}
		}
	})
}

// HandleOverdue keeps the requests that a peer reports as overdue.
func (h *HeaderRequests) HandleOverdue(from protocol.MemberID, message *protocol.Overdue) {
	for index := range message.Recoveries {
		h.HandleRecoveryRequest(from, &message.Recoveries[index])
	}
	if change := message.Change; change != nil && h.change == nil {
		h.verifier.Verify(from, func() error { return h.committee.VerifyChange(change) }, func() { h.AddChange(change) })
	}
}

// AddChange keeps the first verified change. Any other that is ordered ends the epoch too.
func (h *HeaderRequests) AddChange(change *protocol.EpochChange) {
	if h.change == nil {
		h.change, h.changeReceivedAt = change, h.clock.Now()
	}
}

// RemoveChange drops the change, once any has been ordered.
func (h *HeaderRequests) RemoveChange() { h.change, h.changeReceivedAt = nil, 0 }

// GetChange returns the change to order, or nil.
func (h *HeaderRequests) GetChange() *protocol.EpochChange { return h.change }

// SelectRecoveries returns the requests that a child of parent may order, by ascending member.
func (h *HeaderRequests) SelectRecoveries(parent *protocol.Block) []protocol.RecoveryRequest {
	var requests []protocol.RecoveryRequest
	for index := range h.recoveries {
		if request := h.recoveries[index].request; request != nil && request.Previous == parent.GetRecovery(request.Signer).Sequence {
			requests = append(requests, *request)
		}
	}
	return requests
}

// GetOldestPendingCommit returns when the oldest pending request arrived, or 0.
func (h *HeaderRequests) GetOldestPendingCommit() peers.QuorumTime {
	oldest := h.changeReceivedAt
	for _, pending := range h.recoveries {
		oldest = oldest.GetEarlier(pending.receivedAt)
	}
	return oldest
}

// NewOverdue returns the requests that have waited for a status interval, and so may not have reached the leader.
func (h *HeaderRequests) NewOverdue() *protocol.Overdue {
	message, threshold := &protocol.Overdue{}, h.clock.Now()-peers.QuorumTime(h.committee.StatusInterval)
	for _, pending := range h.recoveries {
		if pending.request != nil && pending.receivedAt <= threshold {
			message.Recoveries = append(message.Recoveries, *pending.request)
		}
	}
	if h.changeReceivedAt <= threshold {
		message.Change = h.change
	}
	return message
}
