package gateway

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/query/querytest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// scriptedSource is the history of one replica of a scriptedCluster.
type scriptedSource struct {
	querytest.View
	cluster *scriptedCluster
	id      int
}

func (c *scriptedCluster) newSource(id int) scriptedSource {
	return scriptedSource{cluster: c, id: id, View: querytest.View{Chain: c.chain, HasBlock: func(sequence protocol.Sequence) bool {
		c.queryCount.Add(1)
		c.lastReadSequence.Store(max(c.lastReadSequence.Load(), uint64(sequence)))
		return uint64(sequence) >= c.firstStored[id].Load() && uint64(sequence) != c.missingSequence.Load()
	}}}
}

func (s scriptedSource) ReadExecutedBlock(ctx context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	if uint64(sequence) <= s.cluster.lastMemberOnlyBlock.Load() {
		s.cluster.t.Errorf("replica %d was asked for the whole of block %d", s.id, sequence)
	}
	if check := s.cluster.checkBlockRead.Load(); check != nil && !(*check)(sequence) {
		return protocol.ExecutedBlock{}, querytest.ErrMissing
	}
	return s.View.ReadExecutedBlock(ctx, sequence)
}

func (s scriptedSource) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	if onRead := s.cluster.onMemberBlockRead.Load(); onRead != nil {
		(*onRead)(sequence)
	}
	block, err := s.View.ReadMemberBlock(ctx, member, sequence)
	if err == nil && s.id == 0 && s.cluster.hasFalseHistory.Load() && len(block.Requests) > 0 {
		block.Requests[0].Index++
	}
	return block, err
}

// pruneHistory takes every existing block from every replica.
func (c *scriptedCluster) pruneHistory() {
	for id := range replicaCount {
		c.firstStored[id].Store(uint64(c.chain.GetLastSequence()) + 1)
	}
}

func (s scriptedSource) queryApplication(key protocol.KeyID, payload []byte) query.StateAnswer {
	c := s.cluster
	if len(payload) > 0 && (payload[0] == byte(payment.KindQueryOwners) || payload[0] == byte(payment.KindQueryCreditors)) {
		c.ownerQueryCount.Add(1)
	}
	if len(payload) > 0 && payload[0] == byte(payment.KindQueryReservations) && c.refusesReservationQueries.Load() {
		return query.StateAnswer{IsError: true}
	}
	if s.id == 0 {
		c.pollCount.Add(1)
	}
	if len(payload) > 0 && payload[0] == payment.AppendFindDay(nil, 0)[0] {
		c.dayQueryCount.Add(1)
	}
	if _, isUndatedQuery := payment.DecodeQueryLastUndated(payload); isUndatedQuery && c.lacksUndatedQuery.Load() {
		payload = []byte{0}
	}
	// The bank codes and the fundings are still those of genesis.
	isStale := c.hasStaleQueries.Load() || s.id == 0 && c.hasStaleOwnReplica.Load()
	_, isForBankCodes := payment.DecodeQueryBankCodes(payload)
	_, isForLiquidity := payment.DecodeLiquidityLookup(payload)
	if isStale && !isForBankCodes && !isForLiquidity {
		return query.StateAnswer{Data: payment.AppendResult(nil, payment.Result{})}
	}
	if answer := c.staleOpenDay.Load(); answer != nil && s.id < 2 && string(payload) == string(payment.AppendQueryDay(nil, payment.CurrentDay)) {
		return *answer
	}
	return c.chain.QueryApplication(key, payload)
}

func (c *scriptedCluster) startChain(origin protocol.Identity, payInVersion1 func(*scriptedCluster)) {
	var err error
	c.chain, err = querytest.NewChain(&origin, c.ledger)
	require.NoError(c.t, err)
	if payInVersion1 != nil {
		payInVersion1(c)
		c.chain.ActivateVersion(protocol.Version2)
		c.chain.ActivateVersion(protocol.Version4)
	}
	c.chain.SetTime(time.Now())
}

// filterPolls returns handler.HandleQuery, which obeys refusesBankCodePolls and refusesRevocationQueries.
func (c *scriptedCluster) filterPolls(handler *queryserver.Handler) func(context.Context, protocol.KeyID, []byte) ([]byte, error) {
	return func(ctx context.Context, key protocol.KeyID, payload []byte) ([]byte, error) {
		var request query.Request
		if c.refusesBankCodePolls.Load() && protocol.Decode(payload, &request) == nil && request.Kind == query.KindApplication {
			if _, isPoll := payment.DecodeQueryBankCodes(request.Payload); isPoll {
				return nil, querytest.ErrMissing
			}
		}
		if c.refusesRevocationQueries.Load() && protocol.Decode(payload, &request) == nil && payment.IsQueryRevocations(request.Payload) {
			return nil, querytest.ErrMissing
		}
		return handler.HandleQuery(ctx, key, payload)
	}
}
