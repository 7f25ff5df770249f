package session

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// SetCommittee moves the session to a verified committee, unless its epoch is not newer. From then on,
// only its voters serve as origins and count towards f+1. A connection to a replica whose key has changed
// counts as closed until the next HandleConnected.
func (s *Session) SetCommittee(now time.Duration, committee *protocol.Committee) {
	previous := s.config.Committee
	if committee.Epoch <= previous.Epoch {
		return
	}
	s.config.Committee = committee
	s.origins.setCommittee(committee, s.random)
	s.subscriptions.addMembers(committee)
	for index, member := range previous.Members {
		if member.ReplicaKey != committee.Members[index].ReplicaKey {
			s.origins.states[index].recordDisconnection()
		}
	}
	if s.closeErr != nil {
		return
	}
	if committee.IsKeyRetired(s.config.Key) {
		s.failCalls(fmt.Errorf("%w: %w: key %d does not count in epoch %d", ErrClosed, ErrKeyRetired, s.config.Key, committee.Epoch))
		return
	}
	// The replies so far may be from retired members or keys. Subscribing again makes the voters repeat theirs.
	for _, call := range s.calls[:s.signedCount] {
		call.tally = tally{}
	}
	s.renewSubscriptions(now)
	if s.sender.hasOrigin && !s.origins.states[s.sender.origin].isConnectedVoter() {
		s.leaveOrigin(now)
	}
}

// SetKey continues the session with the key that replaces its own after block addedAfter. It signs the requests
// in flight again; the cluster recognizes those that it has executed. The driver has closed every
// connection, and calls SetCommittee next.
func (s *Session) SetKey(key protocol.KeyID, signer signing.Signer, addedAfter protocol.Sequence) {
	s.previousKey, s.keyAddedAfter = s.config.Key, addedAfter
	s.config.Key, s.config.Signer = key, signer
	for _, call := range s.calls[:s.signedCount] {
		call.Request.Key, call.Request.Digest = key, call.Request.ComputeDigest(key)
		if call.confirmed != nil && call.confirmed.Status != protocol.ReplyExecuted {
			call.confirmed = nil
		}
	}
}
