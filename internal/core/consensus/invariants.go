package consensus

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

// CheckInvariants returns an error if the local state is inconsistent. No input from peers can cause that.
func (e *Engine) CheckInvariants() error {
	entered := e.votes.EnteredView()
	hasStartedView := e.view.lastProposed != nil
	switch {
	case e.GetInstalledView() > entered:
		return fmt.Errorf("installed view %d is above entered view %d", e.GetInstalledView(), entered)
	case e.timeoutCertificate != nil && e.timeoutCertificate.View >= entered:
		return fmt.Errorf("entered view %d is not above the timeout certificate for view %d", entered, e.timeoutCertificate.View)
	case e.highest.ID().Compare(e.getHighestCertifiedID()) > 0:
		return fmt.Errorf("claimable block %v is above the highest certificate %v", e.highest.ID().Rank(), e.getHighestCertifiedID().Rank())
	case hasStartedView && !e.IsLeader():
		return fmt.Errorf("replica %d proposes in view %d, whose leader is replica %d", e.identity.Self, entered, e.GetLeader())
	case hasStartedView && !e.IsViewInstalled():
		return fmt.Errorf("replica %d proposes in view %d without its NEW-VIEW", e.identity.Self, entered)
	case e.view.viewChange != nil && !e.view.isDurable:
		return fmt.Errorf("VIEW-CHANGE for view %d was sent before the promise to leave earlier views was durable", entered)
	}
	return nil
}

// checkVote returns an error if this replica must not sign a vote of phase for id. It repeats, at the point of
// signing, the rules on which agreement rests.
func (e *Engine) checkVote(phase protocol.Phase, id protocol.BlockID) error {
	switch {
	case !e.mayVote():
		return fmt.Errorf("vote for block %v by a replica that may not vote", id.Rank())
	case id.View != e.votes.EnteredView() || !e.IsViewInstalled():
		return fmt.Errorf("vote for block %v with entered view %d and installed view %d", id.Rank(), e.votes.EnteredView(), e.GetInstalledView())
	case phase == protocol.PhasePrepare && !e.votes.IsPrepareDurable(id):
		return fmt.Errorf("PREPARE for block %v before its record is durable", id.Rank())
	case phase == protocol.PhaseCommit && id.Compare(e.highest.ID()) > 0:
		return fmt.Errorf("COMMIT for block %v, but a VIEW-CHANGE would claim only block %v", id.Rank(), e.highest.ID().Rank())
	}
	return nil
}
