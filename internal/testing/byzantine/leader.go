package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// withoutHandover wraps the send hook of a faulty leader, so that the node does not give up its
// view when it notices that nothing commits.
func (b *Replica) withoutHandover(inner behavior) behavior {
	send := inner.send
	inner.send = func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if suspect, ok := message.(*protocol.Suspect); ok && b.Committee.Leader(suspect.View) == b.Self {
			return
		}
		if send == nil {
			forward(to, message)
			return
		}
		send(to, message, forward)
	}
	return inner
}

// newMuteLeader sends heartbeats and NEW-VIEW but no proposal.
func newMuteLeader(b *Replica) behavior {
	return b.withoutHandover(dropKinds(isAnyReplica, protocol.KindProposal))
}

// newSlowLeader delays each proposal by four fifths of the timeout.
func newSlowLeader(b *Replica) behavior {
	// The first proposal of a view has a shorter deadline, so it is not delayed.
	var first protocol.BlockID
	return b.withoutHandover(behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		proposal, isProposal := message.(*protocol.Proposal)
		if isProposal && proposal.Block.View != first.View {
			first = proposal.Block.ID()
		}
		if !isProposal || proposal.Block.ID() == first {
			forward(to, message)
			return
		}
		b.After(b.config.Timeout*4/5, func() { forward(to, message) })
	}})
}

// newReplicaExcluder sends f correct replicas heartbeats but no block, certificate or NEW-VIEW.
func newReplicaExcluder(b *Replica) behavior {
	isExcluded := func(replica protocol.MemberID) bool { return b.isAmongFirst(b.Committee.MaxFaulty(), replica) }
	return b.withoutHandover(dropKinds(isExcluded,
		protocol.KindProposal, protocol.KindCertificate, protocol.KindNewView, protocol.KindHeaderResponse, protocol.KindBatchResponse))
}

// newCensor hides from the node every recovery request and every batch with a request of
// Config.CensoredMember, so that as a leader it orders everything else.
func newCensor(b *Replica) behavior {
	isCensored := func(batch *protocol.Batch) bool {
		return slices.ContainsFunc(batch.Requests, func(request protocol.Request) bool {
			return int(request.Key) < len(b.Committee.ClientKeys) && b.Committee.ClientKeys[request.Key].Member == b.config.CensoredMember
		})
	}
	return b.withoutHandover(behavior{accept: func(_ protocol.MemberID, message protocol.Message) bool {
		switch typed := message.(type) {
		case *protocol.RelayRequest:
			return !isCensored(typed.Batch)
		case *protocol.Batch:
			return !isCensored(typed)
		case *protocol.LaneResponse:
			return !slices.ContainsFunc(typed.Batches, isCensored)
		case *protocol.RecoveryRequest, *protocol.Overdue:
			return false
		}
		return true
	}})
}
