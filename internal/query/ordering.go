package query

import (
	"context"

	"mirova.example/viewsync/internal/protocol"
)

// Ordering says whether the cluster would order a request now, by the unverified claims of replicas.
type Ordering uint8

// Values of Ordering.
const (
	OrderingUnknown Ordering = iota
	OrderingRunning
	OrderingHalted
)

// QuorumClaim answers KindQuorum.
type QuorumClaim struct {
	// HasQuorum means that the replica is in contact with a quorum that has a leader and commits its requests.
	HasQuorum bool
}

// Code implements protocol.Codable.
func (q *QuorumClaim) Code(c *protocol.Codec) { c.Bool(&q.HasQuorum) }

// QueryQuorumClaim asks replica once.
func (r *Reader) QueryQuorumClaim(ctx context.Context, replica protocol.MemberID) (hasQuorum, isKnown bool) {
	var claim QuorumClaim
	answer, err := r.sendQuery(ctx, r.GetEpochs().Latest(), replica, Request{Kind: KindQuorum})
	if err != nil || protocol.Decode(answer, &claim) != nil {
		return false, false
	}
	return claim.HasQuorum, true
}

// QueryOrdering asks every voter once, until ctx ends. Ordering is running if f+1 claim a quorum. It has halted if
// none does, and every quorum includes one that says so.
func (r *Reader) QueryOrdering(ctx context.Context) Ordering {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct{ hasQuorum, isKnown bool }
	committee := r.GetEpochs().Latest()
	answers := make(chan answer, committee.VoterCount())
	for _, voter := range committee.ListVoters() {
		go func() {
			hasQuorum, isKnown := r.QueryQuorumClaim(ctx, voter)
			answers <- answer{hasQuorum, isKnown}
		}()
	}
	var claimCount, denialCount int
	for range committee.VoterCount() {
		if next := <-answers; next.hasQuorum {
			claimCount++
		} else if next.isKnown {
			denialCount++
		}
		if claimCount >= committee.WeakQuorum() {
			return OrderingRunning
		}
	}
	if claimCount == 0 && committee.VoterCount()-denialCount < committee.Quorum() {
		return OrderingHalted
	}
	return OrderingUnknown
}
