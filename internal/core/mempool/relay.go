package mempool

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// maxCombinedRequests is the number of client signatures up to which a forwarded batch is checked in one group
// with its origin's signature. A larger one is not worth that work before its lane has accepted it.
const maxCombinedRequests = 16

// HandleRelayRequest stores a batch that its origin, a voter, sends through a relay, and forwards it if this
// replica is that relay.
func (l *Lanes) HandleRelayRequest(from protocol.MemberID, request *protocol.RelayRequest) {
	batch, lane := request.Batch, &l.lanes[from]
	if l.HandleBatch(from, batch); batch.Origin != from {
		return
	}
	if request.Relay != l.peers.Self() || lane.forwardedBytes > 2*protocol.MaxBatchWeight {
		return
	}
	lane.forwardedBytes += int(batch.Size)
	l.verifier.Verify(from, func() error { return l.committee.VerifyOriginSignature(batch) }, func() {
		l.pushBatch(batch, append(slices.Clip(request.Direct), from)...)
	})
}

// handleForwardedBatch stores a batch that was relayed or fetched. Its origin's signature makes it the
// origin's responsibility.
func (l *Lanes) handleForwardedBatch(relay protocol.MemberID, item *Item) {
	batch := item.Batch
	if !l.committee.IsVoter(batch.Origin) {
		l.verifier.Quarantine(relay, fmt.Errorf("origin %d of a forwarded batch is not a voter", batch.Origin))
		return
	}
	lane := &l.lanes[batch.Origin]
	if held := lane.find(batch.Position); batch.Position.Compare(lane.committed) <= 0 || lane.arriving[batch.BatchRef] != nil ||
		held != nil && (held.Digest == batch.Digest || held.isConflicting) {
		// The relay is not charged, because a faulty origin can make a correct one send duplicates.
		return
	}
	if !l.chargeForwarder(relay, batch) {
		return
	}
	if lane.arriving == nil {
		lane.arriving = map[protocol.BatchRef]*Item{}
	}
	lane.arriving[batch.BatchRef] = item
	isValid, isCombined := false, len(batch.Requests) <= maxCombinedRequests && l.isVerifier(item)
	if isCombined {
		item.verification = verifying
	}
	var err error
	l.runtime.Submit(environment.QueueVerify, func() {
		// The full check covers the origin's signature, which is checked alone only to attribute a failure.
		if isValid = isCombined && l.committee.VerifyBatch(batch) == nil; !isValid {
			err = l.committee.VerifyOriginSignature(batch)
		}
	}, func() {
		if isValid {
			item.verification = verified
		} else if isCombined {
			item.verification = unverified
		}
		if delete(lane.arriving, batch.BatchRef); err != nil {
			l.verifier.Quarantine(relay, err)
		} else if l.findItem(&batch.BatchRef) == nil && item.verification != invalid {
			// A replica that is behind cannot tell a new batch from a replayed one.
			if l.state == protocol.ReceiverCurrent {
				l.chargeBatch(batch.Origin, int(batch.Weight))
			}
			l.receiveItem(item)
		}
	})
}
