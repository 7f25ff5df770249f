package mempool

import (
	"fmt"
	"slices"
	"time"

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
	lane.relayedAt = l.runtime.Now()
	if request.Relay != l.peers.Self() || lane.forwardedBytes > 2*protocol.MaxBatchWeight {
		return
	}
	lane.forwardedBytes += int(batch.Size)
	l.verifier.Verify(from, func() error { return l.committee.VerifyOriginSignature(batch) }, func() {
		l.runtime.Broadcast(batch, append(slices.Clip(request.Direct), from)...)
	})
}

// handleForwardedBatch stores a batch of another origin than its sender. That origin's signature makes it the
// origin's responsibility.
func (l *Lanes) handleForwardedBatch(relay protocol.MemberID, batch *protocol.Batch) {
	if !l.committee.IsVoter(batch.Origin) {
		l.verifier.Quarantine(relay, fmt.Errorf("origin %d of a forwarded batch is not a voter", batch.Origin))
		return
	}
	lane := &l.lanes[batch.Origin]
	if !lane.lacksPosition(batch.Position) {
		// The relay is not charged, because a faulty origin can make a correct one send duplicates.
		l.recordArrival(lane, batch.Position)
		return
	}
	if !l.chargeForwarder(relay, batch, relayShareFactor/float64(l.committee.Quorum()-2)) {
		return
	}
	item := &Item{Batch: batch, receivedAt: l.runtime.Now()}
	lane.arriving = append(lane.arriving, item)
	isValid, isCombined := false, len(batch.Requests) <= maxCombinedRequests && l.isVerifier(item)
	if isCombined {
		item.verification = verifying
	}
	var err error
	l.runtime.Submit(environment.QueueVerify, func() {
		// The full check covers the origin's signature, which is checked alone only to assign the blame.
		if isValid = isCombined && l.committee.VerifyBatch(batch) == nil; !isValid {
			err = l.committee.VerifyOriginSignature(batch)
		}
	}, func() {
		if isValid {
			item.verification = verified
		} else if isCombined {
			item.verification = unverified
		}
		if lane.arriving = slices.DeleteFunc(lane.arriving, func(other *Item) bool { return other == item }); err != nil {
			l.verifier.Quarantine(relay, err)
		} else if lane.find(batch.Position) == nil && item.verification != invalid {
			lane.relayedAt = l.runtime.Now()
			// A replica that is behind cannot tell a new batch from a replayed one.
			if !l.isBehind {
				l.chargeBatch(batch.Origin, int(batch.Weight))
			}
			l.receiveItem(item)
		}
	})
}

// isRelayed reports whether the lane's origin has used a relay recently, so that its batches arrive in any order.
func (l *Lanes) isRelayed(lane *lane) bool {
	return lane.relayedAt > 0 && l.runtime.Now()-lane.relayedAt < relayMemoryTimeouts*l.timing.NetworkTimeout()
}

// relayMemoryTimeouts is for how many timeouts a lane counts as relayed after its last relayed batch.
const relayMemoryTimeouts = 10

// isPending reports whether the batch at position can still be on its way.
func (l *Lanes) isPending(lane *lane, position protocol.Position) bool {
	return lane.endsBefore(position) || l.isRelayed(lane) && position.Compare(lane.runStart) > 0 && lane.find(position) == nil
}

// getOvertakenTime returns for how long the next held batch after position has been here, or 0.
func (l *Lanes) getOvertakenTime(lane *lane, position protocol.Position) time.Duration {
	if index, _ := lane.search(position); index < len(lane.items) {
		return l.runtime.Now() - lane.items[index].receivedAt
	}
	return 0
}

// recordArrival notes if the batch at position comes so late that its connection must have a queue.
func (l *Lanes) recordArrival(lane *lane, position protocol.Position) {
	if position.Compare(lane.committed) <= 0 || l.getOvertakenTime(lane, position) > l.timing.StatusInterval()/2+l.timing.BaseRoundTrip() {
		lane.lateArrivalAt = l.runtime.Now()
	}
}

// isLost reports whether the batch at position has long been overtaken, with no sign of a queue that holds it.
func (l *Lanes) isLost(lane *lane, position protocol.Position) bool {
	return min(l.getOvertakenTime(lane, position), l.runtime.Now()-lane.lateArrivalAt) > l.timing.StatusInterval()+l.timing.RoundTrip()
}
