package execution

import (
	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

// GetCommittee returns the committee of the next block.
func (e *Executor) GetCommittee() *protocol.Committee { return e.state.committee }

// beginEpoch puts committee in force.
func (e *Executor) beginEpoch(committee *protocol.Committee) error {
	previous := e.state.committee
	e.state.committee = committee
	if previous != nil {
		// A motion that the new quorum decides must find the application in the new epoch.
		defer e.state.governance.BeginEpoch(e.getGovernanceContext(), previous)
	}
	e.state.keys = append(e.state.keys, make([]keyState, len(committee.ClientKeys)-len(e.state.keys))...)
	epoch := application.Epoch{
		Number: int(committee.Epoch), Version: int(committee.Version), BaseSequence: uint64(e.state.sequence), MemberCount: committee.MemberCount(),
	}
	for id, member := range committee.Members {
		if member.Role == protocol.RoleRetired {
			epoch.RetiredMembers = append(epoch.RetiredMembers, id)
		}
	}
	for index, key := range committee.ClientKeys {
		state := &e.state.keys[index]
		if key.IsRetired && len(state.sessions) > 0 {
			if successor, exists := previous.FindSuccessorKey(&committee.Configuration, protocol.KeyID(index)); exists {
				e.state.keys[successor].inheritSessions(protocol.KeyID(index), state)
			}
			state.removeSessions(0, len(state.sessions))
		}
		epoch.Keys = append(epoch.Keys, application.Key{
			Member: int(key.Member), IsRetired: key.IsRetired, LastSequence: uint64(state.lastExecutedSequence),
		})
	}
	e.state.recountExcessBytes()
	observer, isObserver := e.application.(application.EpochObserver)
	if !isObserver {
		return nil
	}
	return e.recordFailure(callApplication("BeginEpoch", func() { observer.BeginEpoch(epoch) }))
}
