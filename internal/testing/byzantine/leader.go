package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// withoutHandover wraps the send hook of a faulty leader, so that the node does not give up its
// view when it notices that nothing commits.
func (l *Liar) withoutHandover(inner behavior) behavior {
	send := inner.send
	inner.send = func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if suspect, ok := message.(*protocol.Suspect); ok && l.Committee.Leader(suspect.View) == l.Self {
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
func newMuteLeader(l *Liar) behavior {
	return l.withoutHandover(dropKinds(isAnyReplica, protocol.KindProposal))
}

// newSlowLeader delays each proposal by four fifths of the timeout.
func newSlowLeader(l *Liar) behavior {
	// The first proposal of a view has a shorter deadline, so it is not delayed.
	var first protocol.BlockID
	return l.withoutHandover(behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		proposal, isProposal := message.(*protocol.Proposal)
		if isProposal && proposal.Block.View != first.View {
			first = proposal.Block.ID()
		}
		if !isProposal || proposal.Block.ID() == first {
			forward(to, message)
			return
		}
		l.After(l.config.Timeout*4/5, func() { forward(to, message) })
	}})
}

// newReplicaExcluder sends f correct replicas heartbeats but no block, certificate or NEW-VIEW.
func newReplicaExcluder(l *Liar) behavior {
	isExcluded := func(replica protocol.MemberID) bool { return l.isAmongFirst(l.Committee.MaxFaulty(), replica) }
	return l.withoutHandover(dropKinds(isExcluded,
		protocol.KindProposal, protocol.KindCertificate, protocol.KindNewView, protocol.KindHeaderResponse, protocol.KindBatchResponse))
}

// newCensor hides from the node every recovery request and every batch with a request of
// Config.CensoredMember, so that as a leader it orders everything else.
func newCensor(l *Liar) behavior {
	isCensored := func(batch *protocol.Batch) bool {
		return slices.ContainsFunc(batch.Requests, func(request protocol.Request) bool {
			return int(request.Key) < len(l.Committee.ClientKeys) && l.Committee.ClientKeys[request.Key].Member == l.config.CensoredMember
		})
	}
	return l.withoutHandover(behavior{accept: func(_ protocol.MemberID, message protocol.Message) bool {
		switch typed := message.(type) {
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
