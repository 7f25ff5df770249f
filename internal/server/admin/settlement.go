package admin

import "mirova.example/viewsync/internal/query"

// SetClientOrdering records what the member's gateway has learned as a client of all replicas.
func (m *Monitor) SetClientOrdering(ordering query.Ordering) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.clientOrdering = ordering
}

// HasQuorum returns query.QuorumClaim.HasQuorum as of the last sample. It does not depend on SetClientOrdering, so
// replicas cannot sustain each other's claims.
func (m *Monitor) HasQuorum() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasQuorum
}

func (m *Monitor) recordProgress(status *Status) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.transition.addSample(status)
	if m.blockedSampleCount++; !isBlocked(status) || status.LastCommitted != m.lastCommitted {
		m.blockedSampleCount = 0
	}
	m.lastCommitted, m.hasQuorum = status.LastCommitted, status.QuorumMargin >= 0 && m.blockedSampleCount <= samplesPerWindow
}

// isBlocked reports whether the replica waits for a commit, a leader or voters. That is normal for less than a window.
func isBlocked(status *Status) bool {
	return status.HasOwnRequests || isOrderingImpossible(status)
}

// isOrderingImpossible reports whether the quorum has no leader, or every quorum includes a voter that claims not to
// vote. An unreachable voter proves nothing, even if its address refuses connections: the others may reach it.
func isOrderingImpossible(status *Status) bool {
	if status.QuorumMargin >= 0 {
		return status.State == StateViewChange
	}
	possibleCount := 0
	for _, replica := range status.Replicas {
		if replica.Role == RoleVoter && (replica.Condition == ConditionUnreachable || replica.Claim.Voting) {
			possibleCount++
		}
	}
	return possibleCount < status.Quorum
}

// getSettlement returns Status.Settlement. hasAdvanced means that the cluster has committed within the last window,
// and isStalled that isBlocked has held throughout it, or holds during a halt that the gateway has found.
// See journal/settlement-status.md.
func getSettlement(status *Status, hasAdvanced, isStalled bool, clientOrdering query.Ordering) string {
	switch {
	case hasAdvanced || status.QuorumMargin >= 0 && !isStalled || clientOrdering == query.OrderingRunning:
		return SettlementRunning
	case isStalled && isOrderingImpossible(status) || clientOrdering == query.OrderingHalted:
		return SettlementHalted
	}
	return SettlementUnknown
}
