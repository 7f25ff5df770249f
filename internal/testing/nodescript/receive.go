package nodescript

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// receiveMessages delivers one message from each member of the option from.
func (s *script) receiveMessages(c command) {
	senders := c.listMembers("from")
	if len(senders) == 0 {
		c.Fatalf(c.t, "receive lacks the option from")
	}
	for _, sender := range senders {
		s.process.deliverMessage(sender, s.newMessage(c, s.getIdentity(sender)))
		s.process.runTasks()
	}
}

func (s *script) newMessage(c command, sender *protocol.Identity) protocol.Message {
	getBlock := func() *protocol.Block { return s.blocks.getBlock(c, c.getOperand(1)) }
	switch c.getOperand(0) {
	case "PROPOSAL":
		return s.getLeader(getBlock().View).NewProposal(getBlock())
	case "PREPARE":
		return sender.NewVote(protocol.PhasePrepare, getBlock().ID())
	case "COMMIT":
		return sender.NewVote(protocol.PhaseCommit, getBlock().ID())
	case "PREPARE-CERTIFICATE":
		return s.newCertificate(protocol.PhasePrepare, getBlock(), s.listSigners(c))
	case "COMMIT-CERTIFICATE":
		return s.newCertificate(protocol.PhaseCommit, getBlock(), s.listSigners(c))
	case "SUSPECT":
		return sender.NewSuspect(c.getView())
	case "TIMEOUT-CERTIFICATE":
		return s.newTimeoutCertificate(c.getView(), s.listSigners(c))
	case "VIEW-CHANGE":
		return sender.NewViewChange(c.getView(), s.newCertifiedBlock(c, c.getText("highest"), s.listSigners(c)))
	case "NEW-VIEW":
		return s.newNewView(c, s.getLeader(c.getView()))
	case "DRAFT":
		return s.newNewView(c, sender)
	case "CHECKPOINT-VOTE":
		return sender.NewCheckpointVote(s.getCheckpoint(c))
	case "TRANSIENT-VOTE":
		return sender.NewTransientVote(s.getCheckpoint(c))
	case "CHECKPOINT-CERTIFICATE":
		return s.newCheckpointCertificate(c)
	case "MANIFEST-REQUEST":
		return &protocol.ManifestRequest{FetchID: protocol.FetchID{ID: 1}, Root: s.getCheckpoint(c).Root}
	case "CERTIFICATE-REQUEST":
		return &protocol.CertificateRequest{Progress: s.peers[sender.Self].progress}
	case "RECOVERY-REQUEST":
		request := sender.NewRecoveryRequest(s.process.NewNonce(), 0)
		s.blocks.recoveryRequests[sender.Self] = request
		return request
	case "BATCH":
		return s.newBatch(sender)
	}
	c.Fatalf(c.t, "unknown message %q", c.getOperand(0))
	return nil
}

func (s *script) getLeader(view protocol.View) *protocol.Identity {
	return s.getIdentity(s.getCommittee().Leader(view))
}

// listQuorum returns the lowest peers that form a quorum without the node.
func (s *script) listQuorum() []protocol.MemberID { return s.listPeers()[:s.getCommittee().Quorum()] }

// listSigners returns the members of the option signers, by default listQuorum.
func (s *script) listSigners(c command) []protocol.MemberID {
	if c.HasArg("signers") {
		return c.listMembers("signers")
	}
	return s.listQuorum()
}

func (s *script) newCertificate(phase protocol.Phase, block *protocol.Block, signers []protocol.MemberID) *protocol.Certificate {
	certificate := &protocol.Certificate{Phase: phase, Block: block.ID()}
	for _, signer := range signers {
		vote := s.getIdentity(signer).NewVote(phase, block.ID())
		certificate.Signatures = append(certificate.Signatures, vote.ReplicaSignature)
	}
	return certificate
}

// newCertifiedBlock returns the block with name and its prepare certificate. Genesis has no certificate.
func (s *script) newCertifiedBlock(c command, name string, signers []protocol.MemberID) protocol.CertifiedBlock {
	block := s.blocks.getBlock(c, name)
	if block.Sequence == 0 {
		return protocol.CertifiedBlock{}
	}
	return protocol.CertifiedBlock{Block: block, Certificate: s.newCertificate(protocol.PhasePrepare, block, signers)}
}

func (s *script) newTimeoutCertificate(view protocol.View, signers []protocol.MemberID) *protocol.TimeoutCertificate {
	certificate := &protocol.TimeoutCertificate{View: view}
	for _, signer := range signers {
		certificate.Suspects = append(certificate.Suspects, *s.getIdentity(signer).NewSuspect(view))
	}
	return certificate
}

// failViews ends each view up to the option through with a timeout certificate, after a quarter of its timeout.
func (s *script) failViews(c command) {
	for {
		status := s.process.node.GetStatus()
		if status.EnteredView > uint64(c.getNumber("through", 0)) {
			return
		}
		s.advanceTime(time.Duration(status.TimeoutMs/4) * time.Millisecond)
		certificate := s.newTimeoutCertificate(protocol.View(status.EnteredView), s.listQuorum())
		s.process.deliverMessage(s.listPeers()[0], certificate)
		s.process.runTasks()
	}
}

// newNewView returns a NEW-VIEW whose signers all claim the option claimed, by default the anchor.
func (s *script) newNewView(c command, builder *protocol.Identity) *protocol.NewView {
	anchor := s.newCertifiedBlock(c, c.getText("anchor"), s.listQuorum())
	claimed := anchor
	if c.HasArg("claimed") {
		claimed = s.newCertifiedBlock(c, c.getText("claimed"), s.listQuorum())
	}
	var claims []protocol.Claim
	for _, signer := range s.listSigners(c) {
		claims = append(claims, s.getIdentity(signer).NewViewChange(c.getView(), claimed).Claim)
	}
	return builder.NewNewView(c.getView(), claims, anchor)
}

// getCheckpoint returns the checkpoint after the block of the second operand. With root=wrong, it has another root.
func (s *script) getCheckpoint(c command) protocol.Checkpoint {
	manifest := s.history.GetStep(int(s.blocks.getBlock(c, c.getOperand(1)).Sequence)).Manifest
	if manifest == nil {
		c.Fatalf(c.t, "the history has no snapshot after %s", c.getOperand(1))
	}
	checkpoint := manifest.Checkpoint()
	if c.getText("root") == "wrong" {
		checkpoint.Root[0] ^= 1
	}
	return checkpoint
}

func (s *script) newCheckpointCertificate(c command) *protocol.CheckpointCertificate {
	certificate := &protocol.CheckpointCertificate{Checkpoint: s.getCheckpoint(c)}
	for _, signer := range s.listSigners(c) {
		vote := s.getIdentity(signer).NewCheckpointVote(certificate.Checkpoint)
		certificate.Signatures = append(certificate.Signatures, vote.ReplicaSignature)
	}
	return certificate
}

// newBatch returns the next batch in the lane of origin, with one valid request.
func (s *script) newBatch(origin *protocol.Identity) *protocol.Batch {
	s.peers[origin.Self].batchCount++
	position := protocol.Position{Incarnation: 1, Number: s.peers[origin.Self].batchCount}
	batch := origin.NewBatch(position, []*protocol.Request{s.history.NewRequest(int(origin.Self), 1)})
	s.blocks.batches[batch.Digest] = batch
	return batch
}
