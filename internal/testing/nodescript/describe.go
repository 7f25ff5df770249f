package nodescript

import (
	"cmp"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// getProposalName returns the name of a block that the node has proposed.
func getProposalName(id protocol.BlockID) string { return fmt.Sprintf("V%dS%d", id.View, id.Sequence) }

func (s *script) describeBlock(id protocol.BlockID) string {
	return cmp.Or(s.blocks.names[id.Hash], getProposalName(id))
}

func (s *script) describeCheckpoint(checkpoint protocol.Checkpoint) string {
	if s.findManifest(checkpoint.Root) == nil {
		return fmt.Sprintf("H%d root=wrong", checkpoint.Sequence)
	}
	return fmt.Sprintf("H%d", checkpoint.Sequence)
}

func describePhase(phase protocol.Phase) string {
	if phase == protocol.PhasePrepare {
		return "PREPARE"
	}
	return "COMMIT"
}

// describeMessage returns message in the syntax of the command receive, or "" for a kind that no script prints.
func (s *script) describeMessage(message protocol.Message) string {
	switch m := message.(type) {
	case *protocol.Proposal:
		return fmt.Sprintf("PROPOSAL %s parent=%s", s.describeBlock(m.Block.ID()), s.blocks.names[m.Block.Parent])
	case *protocol.Vote:
		return describePhase(m.Phase) + " " + s.describeBlock(m.Block)
	case *protocol.Certificate:
		return describePhase(m.Phase) + "-CERTIFICATE " + s.describeBlock(m.Block)
	case *protocol.Suspect:
		return fmt.Sprintf("SUSPECT view=%d", m.View)
	case *protocol.TimeoutCertificate:
		return fmt.Sprintf("TIMEOUT-CERTIFICATE view=%d", m.View)
	case *protocol.ViewChange:
		return fmt.Sprintf("VIEW-CHANGE view=%d highest=%s", m.Claim.View, s.describeBlock(m.Claim.Highest))
	case *protocol.NewView:
		if m.Signer != s.getCommittee().Leader(m.View) {
			return fmt.Sprintf("DRAFT view=%d anchor=%s", m.View, s.describeBlock(m.Anchor.ID()))
		}
		return fmt.Sprintf("NEW-VIEW view=%d anchor=%s", m.View, s.describeBlock(m.Anchor.ID()))
	case *protocol.CheckpointVote:
		if m.IsTransient {
			return "TRANSIENT-VOTE " + s.describeCheckpoint(m.Checkpoint)
		}
		return "CHECKPOINT-VOTE " + s.describeCheckpoint(m.Checkpoint)
	case *protocol.CheckpointCertificate:
		return "CHECKPOINT-CERTIFICATE " + s.describeCheckpoint(m.Checkpoint)
	case *protocol.ManifestResponse:
		if m.Manifest == nil {
			return "MANIFEST-RESPONSE refused"
		}
		return "MANIFEST-RESPONSE " + s.describeCheckpoint(m.Manifest.Checkpoint())
	case *protocol.Status:
		return fmt.Sprintf("STATUS needs-checkpoint=%t target=%d", m.Demand.NeedsCheckpoint, m.Demand.Target)
	case *protocol.CertificateRequest:
		return "CERTIFICATE-REQUEST"
	case *protocol.RecoveryRequest:
		return "RECOVERY-REQUEST"
	case *protocol.Probe:
		return "PROBE"
	}
	return ""
}
