package nodescript

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// peer is a member that the script plays. While it is connected, it sends statuses, responds to probes and fetches,
// and acknowledges the batches that the node acknowledges. It signs only what the script tells it to.
type peer struct {
	isConnected bool
	// progress, demand and writeDelay are the claims of its statuses.
	demand     protocol.TransferDemand
	progress   protocol.Progress
	writeDelay time.Duration
	// lacksBatches stops its acknowledgments.
	lacksBatches    bool
	fetchMode       fetchMode
	queuedResponses []protocol.FetchMessage
	batchCount      uint64
	// counter is the highest one in a status of the node, and target the checkpoint that the last status asked for.
	counter protocol.SignedCounter
	target  protocol.Sequence
}

func (s *script) listPeers() []protocol.MemberID {
	voters := slices.Clone(s.getCommittee().ListVoters())
	return slices.DeleteFunc(voters, func(voter protocol.MemberID) bool { return voter == s.self })
}

func (s *script) connectPeers(c command) {
	for _, member := range c.parseMembers(c.listOperands()) {
		s.peers[member].isConnected = true
		s.process.node.HandlePeerConnected(member)
	}
	s.configurePeers(c)
}

// disconnectPeers silences peers. With refused=true, the node also learns that they refuse connections.
func (s *script) disconnectPeers(c command) {
	var isRefused bool
	c.MaybeScanArgs(c.t, "refused", &isRefused)
	for _, member := range c.parseMembers(c.listOperands()) {
		s.peers[member].isConnected = false
		if isRefused {
			s.process.node.HandlePeerDown(member)
		}
	}
}

func (s *script) configurePeers(c command) {
	for _, member := range c.parseMembers(c.listOperands()) {
		p := &s.peers[member]
		c.MaybeScanArgs(c.t, "view", (*uint64)(&p.progress.InstalledView))
		c.MaybeScanArgs(c.t, "view", (*uint64)(&p.progress.EnteredView))
		c.MaybeScanArgs(c.t, "certified", (*uint64)(&p.progress.Certified))
		c.MaybeScanArgs(c.t, "checkpoint", (*uint64)(&p.progress.Checkpoint))
		c.MaybeScanArgs(c.t, "needs-checkpoint", &p.demand.NeedsCheckpoint)
		c.MaybeScanArgs(c.t, "write-delay", &p.writeDelay)
		c.MaybeScanArgs(c.t, "lacks-batches", &p.lacksBatches)
		c.MaybeScanArgs(c.t, "fetches", (*string)(&p.fetchMode))
		s.flushResponses(member)
		s.sendStatus(member)
	}
}

func (s *script) sendPeriodicStatuses() {
	s.process.After(s.getCommittee().StatusInterval, s.sendPeriodicStatuses)
	for _, member := range s.listPeers() {
		s.sendStatus(member)
	}
}

func (s *script) sendStatus(member protocol.MemberID) {
	p := &s.peers[member]
	if !p.isConnected {
		return
	}
	s.process.deliverMessage(member, &protocol.Status{
		Progress:      p.progress,
		LastCommitted: p.progress.Certified,
		History:       []protocol.SequenceRange{{First: 1, Last: p.progress.Certified}},
		Demand:        p.demand,
		Voting:        true,
		MaxVersion:    s.getCommittee().Version,
		WriteDelay:    p.writeDelay,
		Offer:         protocol.TransferOffer{Target: p.target, HoldsTarget: p.holdsSnapshot(p.target)},
		WallClock:     s.process.ReadWallClock(),
		SentAt:        s.now,
		Echo:          s.now,
	})
}

// handleAtPeer takes a message that the node has sent to member.
func (s *script) handleAtPeer(member protocol.MemberID, message protocol.Message) {
	p := &s.peers[member]
	if !p.isConnected {
		return
	}
	switch m := message.(type) {
	case *protocol.Status:
		p.target = m.Demand.Target
		if m.Counter.Counter.Compare(p.counter.Counter) > 0 {
			p.counter = m.Counter
		}
	case *protocol.Probe:
		s.process.deliverMessage(member, &protocol.ProbeResponse{Nonce: m.Nonce, Counter: p.counter})
	case *protocol.Inventory:
		if !p.lacksBatches {
			s.process.deliverMessage(member, m)
		}
	case *protocol.Proposal:
		s.blocks.addBlock(getProposalName(m.Block.ID()), m.Block)
	case *protocol.RecoveryRequest:
		s.blocks.recoveryRequests[m.Signer] = m
	case protocol.FetchMessage:
		s.serveFetch(member, m)
	}
}
