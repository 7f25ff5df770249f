package client

import (
	"errors"
	"maps"
	"slices"

	"mirova.example/viewsync/internal/network/handshake"
)

// IsMemberRemoved reports whether the client's member has left the cluster. An epoch proves that for a member with a
// replica. For a participant, f+1 voters must claim it: one of them is correct, and a removal is final.
func (c *Client) IsMemberRemoved() bool {
	if c.reader.IsParticipant() {
		return c.isParticipantRemoved()
	}
	return !c.GetEpochs().Latest().IsActive(c.member)
}

func (c *Client) isParticipantRemoved() bool {
	if !c.reader.IsParticipant() {
		return false
	}
	claimCount := c.countVoters(func(r *replica) bool { return r.claimsRemoval.Load() })
	return claimCount >= c.GetEpochs().Latest().WeakQuorum()
}

// recordRemovalClaim takes the result of a proof exchange. An exchange that failed in another way is no statement of the
// replica. Once the participant counts as removed, its sessions close, since the cluster has ended them.
func (r *replica) recordRemovalClaim(exchangeError error) {
	if !errors.Is(exchangeError, handshake.ErrParticipantRemoved) {
		return
	}
	r.claimsRemoval.Store(true)
	if !r.client.isParticipantRemoved() {
		return
	}
	r.client.mutex.RLock()
	sessions := slices.Collect(maps.Values(r.client.sessions))
	r.client.mutex.RUnlock()
	for _, s := range sessions {
		s.Close()
	}
}
