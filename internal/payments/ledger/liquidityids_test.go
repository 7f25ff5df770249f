package ledger

import (
	"fmt"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func (h *harness) encodeFunding(id, uetr string, date payment.Date) []byte {
	return h.encodeTransfer(payment.Transfer{Purpose: payment.PurposeFunding, ID: id, UETR: uetr, Date: date, Creditor: getMemberAccountID(2), Amount: 1})
}

func TestLiquidityIdentifiersAreUniqueAcrossAgentsUntilTheyExpire(t *testing.T) {
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	h := newHarness(t, Rules{DuplicateWindowDays: 1}).beginVersion2()
	predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	predecessor.requireReason(h.encodeFunding("undated", uetr, 0), payment.ReasonNone)
	expected := payment.Execution{Sequence: h.block.Sequence, Index: 5, Time: h.block.Time.UnixNano()}
	predecessor.requireReason(h.encodeFunding("dated", "", firstDay), payment.ReasonNone)
	h.applyMotion("settlement-agent 1")
	predecessor.requireReason(h.encodeFunding("late", "", 0), payment.ReasonNotAuthorized)
	successor.requireReason(h.encodeFunding("late", "", 0), payment.ReasonNone)
	for _, altered := range [][]byte{h.encodeFunding("other", uetr, 0), h.encodeFunding("undated", "", firstDay), h.encodeFunding("dated", "", 0)} {
		require.Equal(t, successor.requireReason(altered, payment.ReasonDuplicateID).Repeated, payment.Execution{})
	}
	h.block.Time = h.block.Time.AddDate(0, 0, 2)
	successor.requireReason(h.encodeFunding("dated", "", firstDay), payment.ReasonExpiredDate)
	successor.requireReason(h.encodeFunding("dated", "", firstDay+2), payment.ReasonNone)
	require.Equal(t, successor.requireReason(h.encodeFunding("undated", uetr, 0), payment.ReasonDuplicateID).Repeated, expected)
}

func TestNewAgentCannotRepeatATransferWhoseRecordIsEvicted(t *testing.T) {
	for _, date := range []payment.Date{0, firstDay - 1} {
		h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
		predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
		h.applyMotion("settlement-agent 0")
		predecessor.requireReason(h.encodeFunding("oldest", "", date), payment.ReasonNone)
		for index := range MaxLiquidityRecords {
			h.ledger.Execute(&application.Request{Context: h.block, Session: 1, Instructions: [][]byte{h.encodeFunding(fmt.Sprint(index), "", date)}}, &resultList{})
		}
		predecessor.requireReason(h.encodeFunding("newest", "", date), payment.ReasonNone)
		require.Equal(t, len(h.ledger.state.liquidity.offsets), MaxLiquidityRecords)
		h.applyMotion("settlement-agent 1")
		successor.requireReason(h.encodeFunding("oldest", "", date), payment.ReasonExpiredDate)
		successor.requireReason(h.encodeFunding("newest", "", date), payment.ReasonDuplicateID)
		successor.requireReason(h.encodeFunding("own", "", firstDay), payment.ReasonNone)
	}
}
