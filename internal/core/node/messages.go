package node

import (
	"mirova.example/viewsync/internal/protocol"
)

// HandleMessage processes a decoded message that an authenticated peer sent in epoch.
func (n *Node) HandleMessage(from protocol.MemberID, epoch protocol.Epoch, message protocol.Message) {
	if from == n.identity.Self || n.verifier.IsDropping(from, message.Kind().Class()) {
		return
	}
	if int(from) < n.identity.Committee.MemberCount() && message.Kind().Class() == protocol.ClassControl {
		n.peers.RecordMessage(from)
	}
	n.routeMessage(from, epoch, message)
	n.advance()
}

func (n *Node) routeMessage(from protocol.MemberID, epoch protocol.Epoch, message protocol.Message) {
	committee := n.identity.Committee
	if proofs, isProofs := message.(*protocol.EpochProofs); isProofs {
		n.handleEpochProofs(from, proofs)
		return
	}
	isMember := int(from) < committee.MemberCount()
	switch {
	case isMember && n.routeMessageOfAnyEpoch(from, epoch, message):
	case epoch > committee.Epoch:
		n.earlyMessages.add(from, epoch, message)
	case isMember:
		n.routeMessageOfKnownEpoch(from, epoch, message)
	}
}

// routeMessageOfAnyEpoch handles the messages that need no key of their epoch, and reports whether
// message is one.
func (n *Node) routeMessageOfAnyEpoch(from protocol.MemberID, epoch protocol.Epoch, message protocol.Message) bool {
	switch m := message.(type) {
	case *protocol.Status:
		var loss protocol.LossRate
		if n.getLoss != nil {
			loss = n.getLoss(from)
		}
		n.peers.RecordStatus(from, m, loss)
		if epoch == n.identity.Committee.Epoch {
			n.detector.HandleStatus(from, m)
			n.stateSync.HandleStatus(from, m)
			n.peerCounters.RecordCounter(from, &m.Counter)
			n.instance.HandleMessage(from, m)
		}
	case *protocol.CertificateRequest:
		n.discovery.HandleCertificateRequest(from, m)
	case *protocol.Ping:
		n.placement.HandlePing(from, m)
	case *protocol.Probe:
		n.peerCounters.HandleProbe(from, m)
	case *protocol.LaneRequest:
		if epoch == n.identity.Committee.Epoch && n.identity.Committee.IsVoter(from) {
			return false
		}
		n.runtime.Send(from, &protocol.LaneResponse{})
	case *protocol.LaneResponse:
		n.scheduler.HandleLaneResponse(from)
		return false // Its batches belong to its epoch.
	case protocol.FetchMessage:
		if !n.server.HasService(m.Kind()) {
			n.scheduler.HandleResponse(from, m)
		} else {
			n.server.HandleRequest(from, m)
		}
	default:
		return false
	}
	return true
}

func (n *Node) routeMessageOfKnownEpoch(from protocol.MemberID, epoch protocol.Epoch, message protocol.Message) {
	if response, isResponse := message.(*protocol.ProbeResponse); isResponse {
		n.startup.HandleProbeResponse(from, response)
		return
	}
	if epoch != n.identity.Committee.Epoch {
		return
	}
	switch m := message.(type) {
	case *protocol.Batch:
		n.instance.HandleMessage(from, m)
		n.chain.HandleBatch(m)
	case *protocol.RelayRequest:
		n.instance.HandleMessage(from, m)
		n.chain.HandleBatch(m.Batch)
	case *protocol.CheckpointVote:
		n.stateSync.HandleVote(from, m)
	case *protocol.CheckpointCertificate:
		n.stateSync.HandleCertificate(from, m)
	default:
		n.instance.HandleMessage(from, message)
	}
}

// sendPeriodicMessages sends peer the status and whatever is outstanding. A retired member gets them only
// while it is heard.
func (n *Node) sendPeriodicMessages(peer protocol.MemberID) {
	if peer == n.identity.Self || !n.identity.Committee.IsActive(peer) && !n.peers.IsReachable(peer) {
		return
	}
	timing := n.peers.Timing()
	status := &protocol.Status{
		Progress: n.discovery.GetProgress(), LastCommitted: n.chain.Tip().Sequence, LastExecuted: n.GetLastExecuted(),
		ResultChain: n.pipeline.Executed().ResultChain, Demand: n.stateSync.GetDemand(), Offer: n.stateSync.GetOffer(peer),
		Voting: n.IsVoting(), Counter: n.startup.GetSignedCounter(), MaxVersion: n.getAnnouncedVersion(), AwaitedLanes: n.instance.ListAwaitedLanes(),
		FailedRelays: n.instance.ListFailedRelays(),
		History:      n.backfill.GetClaim(), WindowFactor: uint8(timing.GetOwnWindowFactor()), WriteDelay: timing.OwnWriteDelay(), QueueingDelay: timing.QueueingDelay(),
		ReceiverLossRate: n.peers.GetPeer(peer).Loss,
		WallClock:        n.getClaimedTime(), SentAt: n.runtime.Now(),
	}
	if observed := n.peers.GetPeer(peer); observed.Status != nil {
		status.Echo = observed.Status.SentAt + status.SentAt - observed.StatusAt
	}
	n.placement.FillStatus(status)
	n.instance.FillStatus(status)
	n.runtime.Send(peer, status)
	n.placement.SendPing(peer)
	n.startup.SendProbe(peer)
	n.instance.ResendStatements(peer)
}

func (n *Node) sendAllPeriodicMessages() {
	for peer := range n.identity.Committee.MemberCount() {
		n.sendPeriodicMessages(protocol.MemberID(peer))
	}
}
