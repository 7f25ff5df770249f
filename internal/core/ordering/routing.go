package ordering

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// HandleMessage processes a message that a member sent in this epoch.
func (i *Instance) HandleMessage(from protocol.MemberID, message protocol.Message) {
	switch m := message.(type) {
	case *protocol.Proposal:
		i.HandleProposal(from, m)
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
		i.disseminator.HandleMissedBatch(from, m)
	case *protocol.LateBatch:
		i.RecordFetch(from, m.LanePosition)
	case *protocol.Vote:
		i.HandleVote(from, m)
	case *protocol.ViewChange:
		i.HandleViewChange(from, m)
	case *protocol.ClockReading:
		i.HandleClockReading(from, m)
	case *protocol.Suspect:
		i.pacemaker.HandleSuspect(from, m)
	case *protocol.Status:
		i.acknowledger.HandleStatus(from, m)
		i.disseminator.HandleStatus(m)
	case *protocol.LaneRequest:
		i.reporter.HandleLaneRequest(from, m)
	case *protocol.LaneResponse:
		if i.selector != nil {
			i.selector.HandleLaneResponse(from, m)
		} else if from == i.GetLeader() {
			i.verifyOverdueBatches(from, m)
		}
	case *protocol.Acknowledgment:
		if i.selector != nil {
			i.selector.HandleAcknowledgment(from, m)
		}
	case *protocol.Overdue:
		if i.selector != nil {
			i.selector.HandleOverdue(from, m)
			i.requests.HandleOverdue(from, m)
		}
	}
}

// verifyOverdueBatches checks the origins' signatures first, because a batch that enters a lane may evict others.
func (i *Instance) verifyOverdueBatches(leader protocol.MemberID, relay *protocol.LaneResponse) {
	relay = &protocol.LaneResponse{Batches: slices.DeleteFunc(slices.Clone(relay.Batches), func(batch *protocol.Batch) bool {
		return !i.lanes.LacksPosition(batch.LanePosition)
	})}
	i.config.Verifier.Verify(leader, func() error {
		for _, batch := range relay.Batches {
			if err := i.identity.Committee.VerifyOriginSignature(batch); err != nil {
				return err
			}
		}
		return nil
	}, func() { i.lanes.HandleOverdueBatches(leader, relay) })
}
