package ledger

import (
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestLiquidityQueryListsEarlierTransfersOfOtherAgents(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion5()
	agent := h.openSession(0, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	var positions []payment.LiquidityPosition
	for _, date := range []payment.Date{0, firstDay} {
		agent.requireReason(h.encodeFunding("id-"+date.String(), "", date), payment.ReasonNone)
		positions = append(positions, payment.LiquidityPosition{Sequence: h.block.Sequence, Index: 5})
	}
	lastSequence := positions[1].Sequence
	for _, test := range []struct {
		member      int
		endSequence uint64
		expected    []payment.LiquidityPosition
	}{{1, lastSequence + 1, positions}, {1, lastSequence, positions[:1]}, {0, lastSequence + 1, nil}} {
		response := requireValue(h.ledger.Query(application.Context{Member: test.member}, payment.AppendQueryLiquidity(nil, test.endSequence)))
		if actual := requireValue(payment.DecodeLiquidityListing(response)).Positions; !slices.Equal(actual, test.expected) {
			t.Errorf("member %d gets %v before block %d, expected %v", test.member, actual, test.endSequence, test.expected)
		}
	}
	agent.requireReason(payment.AppendQueryLiquidity(nil, lastSequence), payment.ReasonMalformed)
}

func TestLiquidityQueryReportsUnexpiredEvictionsOfOtherAgents(t *testing.T) {
	for _, date := range []payment.Date{0, firstDay} {
		h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion4()
		agent := h.openSession(0, 1).claimFence()
		h.applyMotion("settlement-agent 0")
		agent.requireReason(h.encodeFunding("oldest ", "", date), payment.ReasonNone)
		query := payment.AppendQueryLiquidity(nil, h.block.Sequence+1)
		hasEvicted := func(member int) bool {
			response := requireValue(h.ledger.Query(application.Context{Member: member}, query))
			return requireValue(payment.DecodeLiquidityListing(response)).HasEvicted
		}
		require.Equal(t, hasEvicted(1), false)
		h.evictLiquidityRecords(date)
		require.Equal(t, hasEvicted(0), false)
		require.Equal(t, hasEvicted(1), true)
		h.block.Time = h.block.Time.AddDate(0, 0, 3)
		agent.requireReason(h.encodeFunding("newest", "", firstDay+3), payment.ReasonNone)
		require.Equal(t, hasEvicted(1), date == 0)
	}
}
