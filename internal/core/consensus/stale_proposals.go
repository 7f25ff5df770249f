package consensus

import "mirova.example/viewsync/internal/protocol"

// A proposal is stale once a restarted voter would refuse it for its time. Nobody then waits for a slow quorum, so a
// leader that proposes an old time shortens that wait by as much. See journal/bugs/r1201-extension-after-an-absence.md.

// HasStaleProposal reports whether a halt has outlasted the time of a block that this replica has proposed,
// so that voters may refuse it.
func (e *Engine) HasStaleProposal() bool {
	return e.view.lastProposed != nil && e.hasStaleProposalUpTo(e.view.lastProposed.Sequence)
}

// hasStaleProposalUpTo reports whether voters may refuse an uncertified proposal up to lastSequence for its time.
func (e *Engine) hasStaleProposalUpTo(lastSequence protocol.Sequence) bool {
	proposed := e.findStaleProposal(lastSequence)
	// The early proposals of f+1 leaders include a correct one's, so wall clocks are wrong and must not end the wait.
	return proposed != nil && (len(e.earlyStaleLeaders) < e.committee.WeakQuorum() || !e.mayPrepareFollow(proposed))
}

// findStaleProposal returns the lowest uncertified proposal up to lastSequence that a restarted voter may refuse, or nil.
func (e *Engine) findStaleProposal(lastSequence protocol.Sequence) *proposedBlock {
	for sequence := max(e.getWindowStart(), e.getHighestCertifiedID().Sequence) + 1; sequence <= lastSequence; sequence++ {
		if proposed := e.view.proposals[sequence]; proposed != nil && e.clock.mayBeRefused(proposed.Block) {
			return proposed
		}
	}
	return nil
}

// mayPrepareFollow reports whether a slow voter that accepted proposed on arrival may still be writing its PREPARE.
func (e *Engine) mayPrepareFollow(proposed *proposedBlock) bool {
	return e.clock.allowsSlowPrepares && !e.clock.isOlder(proposed.ProposedAt, slowRecentTimeouts)
}

// updateEarlyStaleLeaders is called at each tick.
func (e *Engine) updateEarlyStaleLeaders(policy SlowQuorumPolicy) {
	if !policy.HasBackoff {
		clear(e.earlyStaleLeaders)
	}
	if !policy.IsAllowed {
		return
	}
	if proposed := e.findStaleProposal(e.votes.LastPrepared().Sequence); proposed != nil && e.mayPrepareFollow(proposed) {
		e.earlyStaleLeaders[e.GetLeader()] = true
	}
}
