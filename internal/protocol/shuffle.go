package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

// LeaderShuffle gives each round of n views its own permutation of the voters. The seed is the cluster ID and the
// round, which no leader, block or epoch change can influence.
type LeaderShuffle struct{ cached atomic.Pointer[shuffledRound] }

type shuffledRound struct {
	round  View
	voters []MemberID
}

func (s *LeaderShuffle) getLeader(c *Committee, view View) MemberID {
	count, order := View(len(c.voters)), s.cached.Load()
	if order == nil || order.round != view/count {
		order = &shuffledRound{round: view / count, voters: slices.Clone(c.voters)}
		seed := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Clone(c.ClusterID[:]), uint64(order.round)))
		for index := len(order.voters) - 1; index > 0; index-- {
			other := binary.BigEndian.Uint64(seed[:]) % uint64(index+1)
			order.voters[index], order.voters[other], seed = order.voters[other], order.voters[index], sha256.Sum256(seed[:])
		}
		s.cached.Store(order)
	}
	return order.voters[view%count]
}
