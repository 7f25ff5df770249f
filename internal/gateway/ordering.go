package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// The delay between two checks of ordering, and the timeout of a query, count status intervals.
	orderingCheckIntervals   = 5
	orderingTimeoutIntervals = 10
	// participantCheckIntervals replaces orderingCheckIntervals, since thousands of participants ask each voter.
	participantCheckIntervals = 20
	haltProblemDelay          = 3 * time.Second
)

var errHalted = errors.New("no replica that the gateway reaches has a working quorum, so payments wait")

// watchOrdering asks the member's own replica, or for a participant a random voter, whether it has a quorum.
// While it has none, only the other replicas
// can tell a halt from a fault of its links. See journal/settlement-status.md.
func (g *Gateway) watchOrdering(ctx context.Context) {
	halted := g.health.Register("settlement_halted", health.Critical, haltProblemDelay)
	getInterval := func() time.Duration { return g.reader.GetEpochs().Latest().StatusInterval }
	checkIntervals, ownReplica := time.Duration(orderingCheckIntervals), g.member
	if g.reader.IsParticipant() {
		checkIntervals = participantCheckIntervals
	}
	for hadQuorum := true; wait.Sleep(ctx, checkIntervals*getInterval()) == nil; {
		if voters := g.reader.GetEpochs().Latest().ListVoters(); g.reader.IsParticipant() {
			ownReplica = voters[rand.N(len(voters))]
		}
		ownContext, cancel := context.WithTimeout(ctx, orderingTimeoutIntervals*getInterval())
		hasQuorum, _ := g.reader.QueryQuorumClaim(ownContext, ownReplica)
		cancel()
		ordering := query.OrderingUnknown
		// One failed check is usual during a restart, which connections to every replica would slow.
		if !hasQuorum && !hadQuorum {
			allContext, cancel := context.WithTimeout(ctx, orderingTimeoutIntervals*getInterval())
			ordering = g.reader.QueryOrdering(allContext)
			cancel()
		}
		if hadQuorum = hasQuorum; ordering == query.OrderingHalted {
			halted.Report(errHalted)
		} else {
			halted.Report(nil)
		}
		if g.onOrdering != nil {
			g.onOrdering(ordering)
		}
	}
}
