package ordering

import (
	"mirova.example/viewsync/internal/protocol"
)

// HandleMessage processes a message that a member sent in this epoch.
func (i *Instance) HandleMessage(from protocol.MemberID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Proposal:
		i.HandleProposal(from, m)
	case *protocol.NextProposal:
		i.HandleNextProposal(from, m)
	case *protocol.Certificate:
		i.HandleCertificate(from, m)
	case *protocol.CertificateRelay:
		i.HandleCertificateRelay(from, m)
	case *protocol.TimeoutCertificate:
		i.HandleTimeoutCertificate(from, m)
	case *protocol.NewView:
		i.HandleNewView(from, m)
	case *protocol.RecoveryRequest:
		i.requests.HandleRecoveryRequest(from, m)
	case *protocol.ChangeApproval:
		i.approvals.handleApproval(from, m)
	case *protocol.Inventory:
		i.availability.HandleInventory(from, m)
	default:
		if i.identity.Committee.IsVoter(from) {
			i.handleVoterMessage(from, message)
		}
	}
}

func (i *Instance) handleVoterMessage(from protocol.MemberID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Batch:
		i.lanes.HandleBatch(from, m)
	case *protocol.RelayRequest:
		i.lanes.HandleRelayRequest(from, m)
	case *protocol.MissedBatch:
		i.disseminator.HandleMissedBatch(from, m.Position)
	case *protocol.Status:
		i.disseminator.HandleStatus(from, m)
	case *protocol.LateBatch:
		if i.selector != nil && i.identity.Committee.IsVoter(m.Origin) {
			i.selector.HandleLateBatch(from, m.LanePosition)
		}
	case *protocol.Vote:
		i.HandleVote(from, m)
	case *protocol.ViewChange:
		i.HandleViewChange(from, m)
	case *protocol.ClockReading:
		i.HandleClockReading(from, m)
	case *protocol.Suspect:
		i.pacemaker.HandleSuspect(from, m)
	case *protocol.LaneRequest:
		i.availability.HandleLaneRequest(from, m)
		if missed := m.After.Position; m.After.Origin == i.identity.Self {
			missed.Number++
			i.disseminator.HandleMissedBatch(from, missed)
		}
	case *protocol.LaneResponse:
		i.lanes.HandleLaneResponse(from, m)
	case *protocol.Overdue:
		if i.selector != nil {
			i.requests.HandleOverdue(from, m)
		}
	}
}
