package ledger

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func getMemberAccountID(index int) string { return payment.GenerateAccount(index, 3).ID }

func (h *harness) encodeTransfer(transfer payment.Transfer) []byte {
	transfer.ID = cmp.Or(transfer.ID, fmt.Sprint("t", h.block.Sequence))
	instruction, err := payment.AppendTransfer(nil, transfer)
	require.NoError(h, err)
	return instruction
}

func (s testSession) requirePayment(debtor, creditor int, amount int64, expected payment.Reason) {
	s.Helper()
	s.requireReason(s.encodeTransfer(payment.Transfer{Debtor: getMemberAccountID(debtor), Creditor: getMemberAccountID(creditor), Amount: amount}), expected)
}

// requireLiquidity defunds the account if change is negative.
func (s testSession) requireLiquidity(account int, change int64, expected payment.Reason) {
	s.Helper()
	transfer := payment.Transfer{Purpose: payment.PurposeFunding, Creditor: getMemberAccountID(account), Amount: change}
	if change < 0 {
		transfer = payment.Transfer{Purpose: payment.PurposeDefunding, Debtor: getMemberAccountID(account), Amount: -change}
	}
	s.requireReason(s.encodeTransfer(transfer), expected)
}

func (s testSession) requireStatusChange(account int, status payment.AccountStatus, expected payment.Reason) {
	s.Helper()
	instruction, err := payment.AppendSetStatus(nil, getMemberAccountID(account), status)
	require.NoError(s, err)
	s.requireReason(instruction, expected)
}

func TestOnlyTheAgentMovesLiquidityWithin63Bits(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	agent, other := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	agent.requireLiquidity(1, 5, payment.ReasonNotAuthorized)
	h.applyMotion("settlement-agent 0")
	other.requireLiquidity(1, 5, payment.ReasonNotAuthorized)
	h.openSession(1, 1).requireLiquidity(1, 5, payment.ReasonNotPayingSession)
	agent.requireLiquidity(1, -payment.GeneratedBalance-1, payment.ReasonInsufficientFunds)
	agent.requireLiquidity(1, -payment.GeneratedBalance, payment.ReasonNone)
	agent.requireLiquidity(1, math.MaxInt64-2*payment.GeneratedBalance, payment.ReasonNone)
	agent.requireLiquidity(2, 1, payment.ReasonLiquidityLimit)
	h.applyMotion("settlement-agent 1")
	agent.requireLiquidity(2, -1, payment.ReasonNotAuthorized)
	other.requireLiquidity(2, -1, payment.ReasonNone)

	const amount = math.MaxInt64 / 2
	for range 5 {
		other.requirePayment(1, 1, amount, payment.ReasonNone)
	}
	h.block.Time = h.block.Time.AddDate(0, 0, 1)
	other.execute(nil)
	require.Equal(t, h.ledger.GetDay(firstDay).Flows[0].GetAmount().Cmp(new(big.Int).Mul(big.NewInt(amount), big.NewInt(5))), 0)
}

func TestStatusDecidesWhichTransfersAnAccountAccepts(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	owner, other := h.openSession(0, 1).claimFence(), h.openSession(2, 1).claimFence()
	h.applyMotion("settlement-agent 1")
	requireReasons := func(status payment.AccountStatus, debit, credit payment.Reason) {
		t.Helper()
		owner.requireStatusChange(0, status, payment.ReasonNone)
		owner.requirePayment(0, 1, 1, debit)
		other.requireLiquidity(0, -1, debit)
		other.requirePayment(1, 0, 1, credit)
		other.requireLiquidity(0, 1, credit)
	}
	other.requireStatusChange(0, payment.AccountBlocked, payment.ReasonNotAuthorized)
	h.openSession(1, 1).requireStatusChange(0, payment.AccountOpen, payment.ReasonNotPayingSession)
	requireReasons(payment.AccountDebitsBlocked, payment.ReasonAccountBlocked, payment.ReasonNone)
	requireReasons(payment.AccountCreditsBlocked, payment.ReasonNone, payment.ReasonAccountBlocked)
	requireReasons(payment.AccountBlocked, payment.ReasonAccountBlocked, payment.ReasonAccountBlocked)
	requireReasons(payment.AccountOpen, payment.ReasonNone, payment.ReasonNone)
	owner.requireStatusChange(0, payment.AccountClosed, payment.ReasonAccountNotEmpty)
	owner.requirePayment(0, 1, payment.GeneratedBalance, payment.ReasonNone)
	for range 2 {
		requireReasons(payment.AccountClosed, payment.ReasonAccountClosed, payment.ReasonAccountClosed)
	}
	owner.requireStatusChange(0, payment.AccountOpen, payment.ReasonAccountClosed)
}

func TestVotedQuotaBoundsTheAccountsOfOneMember(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	h.ledger.openedCounts[0], h.ledger.openedCounts[1] = payment.MaxOpenedAccounts, payment.MaxOpenedAccounts
	h.applyMotion("account-quota 0 100001")
	h.openSession(2, 1).requireReason([]byte{byte(payment.KindOpenAccount), 'a'}, payment.ReasonAccountLimit)
	h.openSession(0, 1).requireReason([]byte{byte(payment.KindOpenAccount), 'a'}, payment.ReasonNone)
	h.openSession(0, 1).requireReason([]byte{byte(payment.KindOpenAccount), 'b'}, payment.ReasonAccountLimit)
}

func TestEveryDayClosesOnceAcrossAHalt(t *testing.T) {
	h := newHarness(t, Rules{Schedule: Schedule{MinutesBeforeMidnight: 6 * 60}}).beginVersion2()
	s := h.openSession(0, 1).claimFence()
	h.block.Time = time.Date(2027, 1, 8, 18, 0, 0, -1, time.UTC)
	s.requirePayment(0, 1, 7, payment.ReasonNone)
	require.Equal(t, h.ledger.GetDay(firstDay).IsClosed, false)
	h.block.Time = h.block.Time.Add(1)
	s.requirePayment(0, 2, 1, payment.ReasonNone)
	first := h.ledger.GetDay(firstDay)
	require.Equal(t, first.LastSequence, h.block.Sequence-1)
	require.Equal(t, reflect.DeepEqual(first.Flows, []payment.Flow{{Payee: 1, Turnover: payment.Turnover{Count: 1, Low: 7}}}), true)
	for _, haltedDays := range append([]int{4}, make([]int, FlowRetentionDays)...) {
		h.block.Time = h.block.Time.AddDate(0, 0, 1+haltedDays)
		s.requirePayment(0, 2, 1, payment.ReasonNone)
	}
	previous := h.ledger.GetDay(0)
	require.Equal(t, previous.GetDigest(), first.GetDigest())
	require.Equal(t, previous.HasFlows, false)
	for date := firstDay + 1; date <= firstDay+5+FlowRetentionDays; date++ {
		day := h.ledger.GetDay(date)
		blockCount := int64(day.LastSequence + 1 - day.FirstSequence)
		if day.Date != date || !day.IsClosed || day.FirstSequence != previous.LastSequence+1 || (blockCount == 0) != (date >= firstDay+2 && date <= firstDay+5) ||
			day.Members[2].Opening != previous.Members[2].Closing || day.Members[2].GetNetPosition().Int64() != blockCount {
			t.Fatalf("day %s is %+v after %+v", date, day, previous)
		}
		previous = day
	}
}

func TestDayClosesOnceWhenClocksChange(t *testing.T) {
	const berlin, santiago = "CET-1CEST,M3.5.0,M10.5.0/3", "<-04>4<-03>,M9.1.6/24,M4.1.6/24"
	for _, test := range []struct{ rule, closeTime, date, expected string }{
		{berlin, "02:30", "2027-03-28", "2027-03-28T01:00:00Z"},
		{berlin, "02:30", "2027-10-31", "2027-10-31T00:30:00Z"},
		{berlin, "18:00", "2027-03-28", "2027-03-28T16:00:00Z"},
		{santiago, "24:00", "2027-09-04", "2027-09-05T04:00:00Z"},
		{santiago, "23:30", "2027-04-03", "2027-04-04T02:30:00Z"},
	} {
		minutes, err := ParseCloseTime(test.closeTime)
		require.NoError(t, err)
		clock, err := NewDayClock(Schedule{ZoneRule: test.rule, MinutesBeforeMidnight: minutes})
		require.NoError(t, err)
		closeTimes := map[string]string{}
		for instant := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); instant.Year() < 2029; instant = instant.Add(30 * time.Minute) {
			if before, after := clock.GetDay(instant.Add(-30*time.Minute)), clock.GetDay(instant); after != before {
				require.Equal(t, after, before+1)
				require.Equal(t, clock.GetCloseTime(before), instant)
				closeTimes[before.String()] = instant.Format(time.RFC3339)
			}
		}
		require.Equal(t, len(closeTimes), 365+366)
		require.Equal(t, closeTimes[test.date], test.expected)
	}
}

func TestReassignedBalanceIsNoPosition(t *testing.T) {
	h := newHarness(t, Rules{}).beginVersion2()
	h.openSession(0, 1).claimFence().requirePayment(0, 2, 9, payment.ReasonNone)
	h.epoch.MemberCount, h.epoch.RetiredMembers = 4, []int{2}
	h.ledger.BeginEpoch(h.epoch)
	h.applyMotion("reassign-accounts 2 3")
	h.block.Time = h.block.Time.AddDate(0, 0, 1)
	h.openSession(0, 1).execute(nil)
	members := h.ledger.GetDay(firstDay).Members
	require.Equal(t, members[3], payment.MemberDay{Closing: payment.GeneratedBalance + 9, Reassigned: payment.GeneratedBalance + 9})
	require.Equal(t, members[2].GetNetPosition().Int64(), 9)
}
