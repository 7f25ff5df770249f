package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// requestWait is how long a request has waited for a block.
type requestWait struct {
	receivedAt time.Duration
	// reportedAt is 0 unless the current leader has been told that the request is overdue.
	reportedAt time.Duration
}

type pendingRecovery struct {
	request *protocol.RecoveryRequest
	requestWait
}

// HeaderRequests holds the verified requests that go into a header instead of a lane: one recovery
// request of each member, and one approved epoch change.
type HeaderRequests struct {
	clock     environment.Clock
	committee *protocol.Committee
	verifier  *peers.Verifier

	tip        *protocol.Block
	recoveries []pendingRecovery
	change     *protocol.EpochChange
	changeWait requestWait
}

// NewHeaderRequests returns an empty set. SetTip must be called next.
func NewHeaderRequests(clock environment.Clock, committee *protocol.Committee, verifier *peers.Verifier) *HeaderRequests {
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
			h.recoveries[request.Signer] = pendingRecovery{request: request, requestWait: requestWait{receivedAt: h.clock.Now()}}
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
		h.change, h.changeWait = change, requestWait{receivedAt: h.clock.Now()}
	}
}

// RemoveChange drops the change, once any has been ordered.
func (h *HeaderRequests) RemoveChange() { h.change, h.changeWait = nil, requestWait{} }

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

// listWaits iterates over the waits of the pending requests.
func (h *HeaderRequests) listWaits(yield func(*requestWait) bool) {
	for index := range h.recoveries {
		if pending := &h.recoveries[index]; pending.request != nil && !yield(&pending.requestWait) {
			return
		}
	}
	if h.change != nil {
		yield(&h.changeWait)
	}
}

func (h *HeaderRequests) withdrawReports() {
	for wait := range h.listWaits {
		wait.reportedAt = 0
	}
}

// reportOverdue adds the requests that arrived by threshold to message, and reports whether any is new.
func (h *HeaderRequests) reportOverdue(message *protocol.Overdue, threshold, now time.Duration) (hasChanged bool) {
	for wait := range h.listWaits {
		if wait.reportedAt == 0 && wait.receivedAt <= threshold {
			wait.reportedAt, hasChanged = now, true
		}
	}
	for index := range h.recoveries {
		if pending := &h.recoveries[index]; pending.reportedAt > 0 {
			message.Recoveries = append(message.Recoveries, *pending.request)
		}
	}
	if h.changeWait.reportedAt > 0 {
		message.Change = h.change
	}
	return hasChanged
}
