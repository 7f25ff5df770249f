package ledger

import (
	"fmt"
	"math/rand/v2"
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
		require.Equal(t, len(h.ledger.state.liquidity.keys.previous), 2*MaxLiquidityRecords)
		h.applyMotion("settlement-agent 1")
		successor.requireReason(h.encodeFunding("oldest", "", date), payment.ReasonExpiredDate)
		successor.requireReason(h.encodeFunding("newest", "", date), payment.ReasonDuplicateID)
		successor.requireReason(h.encodeFunding("own", "", firstDay), payment.ReasonNone)
	}
}

func (h *harness) beginVersion4() *harness {
	h.epoch.Version, h.block.Version = 4, 4
	h.ledger.BeginEpoch(h.epoch)
	return h
}

// evictLiquidityRecords makes the session of the last instruction fill the index.
func (h *harness) evictLiquidityRecords(date payment.Date) {
	for index := range MaxLiquidityRecords {
		h.ledger.Execute(&application.Request{Context: h.block, Session: 1, Instructions: [][]byte{h.encodeFunding(fmt.Sprint(index), "", date)}}, &resultList{})
	}
}

func TestEvictedIdentifierIsRefusedWithAnyDate(t *testing.T) {
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	for _, date := range []payment.Date{0, firstDay - 1} {
		h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2().beginVersion4()
		predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
		h.applyMotion("settlement-agent 0")
		predecessor.requireReason(h.encodeFunding("oldest", uetr, date), payment.ReasonNone)
		h.evictLiquidityRecords(date)
		successor.requireReason(h.encodeFunding("oldest", uetr, date), payment.ReasonExpiredDate)
		h.applyMotion("settlement-agent 1")
		h.block.Time = h.block.Time.AddDate(0, 0, 7)
		for _, resent := range [][]byte{h.encodeFunding("oldest", "", 0), h.encodeFunding("oldest", "", firstDay+7), h.encodeFunding("other", uetr, firstDay)} {
			successor.requireReason(resent, payment.ReasonExpiredDate)
		}
		successor.requireReason(h.encodeFunding("own", "", firstDay), payment.ReasonNone)
	}
}

func TestEvictionBeforeVersion4StopsANewAgentForTheWindow(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
	predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	predecessor.requireReason(h.encodeFunding("oldest", "", firstDay-1), payment.ReasonNone)
	h.evictLiquidityRecords(firstDay - 1)
	h.beginVersion4()
	predecessor.requireReason(h.encodeFunding("newest", "", firstDay-1), payment.ReasonNone)
	h.applyMotion("settlement-agent 1")
	successor.requireReason(h.encodeFunding("oldest", "", firstDay), payment.ReasonExpiredDate)
	h.block.Time = h.block.Time.AddDate(0, 0, 8)
	successor.requireReason(h.encodeFunding("own", "", firstDay+8), payment.ReasonNone)
	require.Equal(t, len(h.ledger.state.liquidity.filters), 0)
}

// rejectFunding makes member 0 the agent under version 2, and has its funding "rejected" fail. It returns the sessions of members 0 and 1.
func (h *harness) rejectFunding(date payment.Date) (predecessor, successor testSession) {
	predecessor, successor = h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	owner := h.openSession(4, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	owner.requireStatusChange(2, payment.AccountBlocked, payment.ReasonNone)
	predecessor.requireReason(h.encodeFunding("rejected", "", date), payment.ReasonAccountBlocked)
	owner.requireStatusChange(2, payment.AccountOpen, payment.ReasonNone)
	return predecessor, successor
}

func TestRejectionBeforeVersion4DoesNotExecuteAtANewAgent(t *testing.T) {
	for _, date := range []payment.Date{0, firstDay - 1, firstDay} {
		h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
		predecessor, successor := h.rejectFunding(date)
		h.beginVersion4()
		predecessor.requireReason(h.encodeFunding("replacement", "", date), payment.ReasonNone)
		successor.requireReason(h.encodeFunding("rejected", "", date), payment.ReasonNotAuthorized)
		h.applyMotion("settlement-agent 1")
		successor.requireReason(h.encodeFunding("rejected", "", date), payment.ReasonExpiredDate)
		successor.requireReason(h.encodeFunding("replacement", "", date), payment.ReasonDuplicateID)
		h.block.Time = h.block.Time.AddDate(0, 0, 1)
		successor.requireReason(h.encodeFunding("own", "", firstDay+1), payment.ReasonNone)
	}
}

func TestRejectionOfAnAgentThatWasReplacedBeforeVersion4DoesNotExecute(t *testing.T) {
	for _, date := range []payment.Date{0, firstDay} {
		h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
		predecessor, successor := h.rejectFunding(date)
		predecessor.requireReason(h.encodeFunding("replacement", "", date), payment.ReasonNone)
		h.applyMotion("settlement-agent 1")
		successor.requireReason(h.encodeFunding("first", "", date), payment.ReasonNone)
		h.block.Time = h.block.Time.AddDate(0, 0, 1)
		predecessor.requireReason(h.encodeFunding("after its term", "", firstDay+1), payment.ReasonNotAuthorized)
		h.beginVersion4()
		successor.requireReason(h.encodeFunding("rejected", "", date), payment.ReasonExpiredDate)
		successor.requireReason(h.encodeFunding("own", "", firstDay+1), payment.ReasonNone)
	}
}

func TestAgentWithOnlySettledFundingsBeforeVersion4RestrictsNoSuccessor(t *testing.T) {
	for _, date := range []payment.Date{0, firstDay} {
		h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
		predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
		h.applyMotion("settlement-agent 0")
		predecessor.requireReason(h.encodeFunding("settled", "", date), payment.ReasonNone)
		h.beginVersion4().applyMotion("settlement-agent 1")
		successor.requireReason(h.encodeFunding("own", "", date), payment.ReasonNone)
	}
}

// The gateway's test of W2009 has the search that avoids these refusals.
func TestFilterRefusesFewNewFundingsWithoutASearch(t *testing.T) {
	const evictedCount, newCount = 200_000, 100
	h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2().beginVersion4()
	successor := h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 1")
	for index := range evictedCount {
		key := computeShortHash(idHashDomain, fmt.Append(nil, "evicted-", index))
		h.ledger.state.liquidity.addToFilter(&liquidityRecord{Keys: [...]shortHash{key, key}, Partition: firstDay})
	}
	refusedCount := 0
	for index := range newCount {
		if successor.execute(h.encodeFunding(fmt.Sprint("new-", index), "", firstDay)).Reason != payment.ReasonNone {
			refusedCount++
		}
	}
	require.Equal(t, refusedCount < newCount/2, true)
}

func TestUndatedIdentifierIsRefusedLongAfterItsEviction(t *testing.T) {
	const uetr = "8a562c67-ca16-48ba-b074-65581be6f011"
	h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2()
	h.beginVersion4()
	predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	predecessor.requireReason(h.encodeFunding("oldest", uetr, 0), payment.ReasonNone)
	h.evictLiquidityRecords(0)
	h.applyMotion("settlement-agent 1")
	h.block.Time = h.block.Time.AddDate(0, 0, 8)
	for _, resent := range [][]byte{h.encodeFunding("oldest", uetr, 0), h.encodeFunding("oldest", "", firstDay+8), h.encodeFunding("other", uetr, firstDay+8)} {
		successor.requireReason(resent, payment.ReasonExpiredDate)
	}
	successor.requireReason(h.encodeFunding("own", "", firstDay+8), payment.ReasonNone)
}

func TestAgentCannotSaturateItsUndatedFilter(t *testing.T) {
	h := newHarness(t, Rules{DuplicateWindowDays: 7}).beginVersion2().beginVersion4()
	predecessor, successor := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 0")
	predecessor.requireReason(h.encodeFunding("oldest", "", 0), payment.ReasonNone)
	h.evictLiquidityRecords(0)
	filter, random := &h.ledger.state.liquidity.undatedFilters[0], rand.NewChaCha8([32]byte{})
	require.Equal(t, filter.keyCount, 1)
	for filter.keyCount < maxUndatedKeys-1 {
		var key shortHash
		_, _ = random.Read(key[:]) // It never fails.
		filter.addKey(key)
	}
	predecessor.requireReason(h.encodeFunding("last", "", 0), payment.ReasonNone)
	predecessor.requireReason(h.encodeFunding("excess", "", 0), payment.ReasonExpiredDate)
	predecessor.requireReason(h.encodeFunding("excess", "", firstDay), payment.ReasonNone)

	h.applyMotion("settlement-agent 1")
	successor.requireReason(h.encodeFunding("oldest", "", firstDay), payment.ReasonExpiredDate)
	successor.requireReason(h.encodeFunding("own", "", firstDay), payment.ReasonNone)
	const candidateCount = 10_000
	refusedCount := 0
	for index := range candidateCount {
		if h.ledger.state.liquidity.undatedFilters[0].mayHoldKey(computeShortHash("id ", fmt.Append(nil, "new-", index))) {
			refusedCount++
		}
	}
	if refusedCount > candidateCount*3/100 {
		t.Errorf("the full filter refuses %d of %d new IDs, expected at most 3%%", refusedCount, candidateCount)
	}
}
