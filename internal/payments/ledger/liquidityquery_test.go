package ledger

import (
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

func TestLiquidityQueryListsEarlierTransfersOfOtherAgents(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2().beginVersion5()
	agent := h.openSession(0, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	var positions []payment.LiquidityPosition
	for _, date := range []payment.Date{0, firstDay} {
		agent.requireReason(h.encodeFunding("id-"+date.String(), "", date), payment.ReasonNone)
		positions = append(positions, payment.LiquidityPosition{Sequence: h.block.Sequence, Index: 5, Date: date})
	}
	lastSequence := positions[1].Sequence
	for _, test := range []struct {
		member      int
		endSequence uint64
		expected    []payment.LiquidityPosition
	}{{1, lastSequence + 1, positions}, {1, lastSequence, positions[:1]}, {0, lastSequence + 1, nil}} {
		response := requireValue(h.ledger.Query(application.Context{Member: test.member}, payment.AppendQueryLiquidity(nil, test.endSequence)))
		if actual := requireValue(payment.DecodeLiquidityPositions(response)); !slices.Equal(actual, test.expected) {
			t.Errorf("member %d gets %v before block %d, expected %v", test.member, actual, test.endSequence, test.expected)
		}
	}
	agent.requireReason(payment.AppendQueryLiquidity(nil, lastSequence), payment.ReasonMalformed)
}
