package soak

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaos/report"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// trace is one batch with its history, its answer and the answer to a retry.
type trace struct {
	transfers     []payment.Transfer
	entries       []client.Entry
	answer, retry []paymentclient.Outcome
	isAltered     bool
}

var testTime = time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)

func newTrace(t *testing.T, batch batchID) *trace {
	tr := &trace{}
	for index := range batchSize {
		transfer := payment.Transfer{
			ID: encodePaymentID(batch, index), Date: payment.GetDate(testTime), Amount: 1,
			Debtor: payment.GenerateAccount(0, memberCount).ID, Creditor: payment.GenerateAccount(1, memberCount).ID,
		}
		instruction, err := payment.AppendTransfer(nil, transfer)
		require.NoError(t, err)
		tr.transfers = append(tr.transfers, transfer)
		tr.entries = append(tr.entries, client.Entry{Sequence: 1, Index: uint32(index), Time: testTime, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})})
		tr.answer = append(tr.answer, paymentclient.Outcome{Sequence: 1, Index: index})
		tr.retry = append(tr.retry, paymentclient.Outcome{Sequence: 1, Index: index, Repeated: true})
	}
	return tr
}

func TestCheckerReportsEachBrokenPromise(t *testing.T) {
	for name, testCase := range map[string]struct {
		expected checker.Kind
		alter    func(*trace)
	}{
		"correct":           {"", func(*trace) {}},
		"executed twice":    {checker.Duplicated, func(tr *trace) { tr.entries = append(tr.entries, tr.entries[70]) }},
		"not executed":      {checker.Lost, func(tr *trace) { tr.entries = tr.entries[1:] }},
		"never sent":        {checker.Unrequested, func(tr *trace) { tr.entries = append(tr.entries, newTrace(t, batchID{number: 1}).entries[0]) }},
		"other position":    {checker.WrongOutcome, func(tr *trace) { tr.entries[99].Sequence++ }},
		"retry moved":       {checker.WrongOutcome, func(tr *trace) { tr.retry[5].Sequence++ }},
		"retry is new":      {checker.WrongOutcome, func(tr *trace) { tr.retry[5].Repeated = false }},
		"early expiry":      {checker.WrongOutcome, func(tr *trace) { tr.retry[5].Reason = payment.ReasonExpiredDate }},
		"altered, repeated": {checker.WrongOutcome, func(tr *trace) { tr.isAltered = true }},
		"wrong rejection": {checker.WrongOutcome, func(tr *trace) {
			const reason = payment.ReasonInsufficientFunds
			tr.entries[0].Result, tr.answer[0].Reason, tr.retry[0].Reason = payment.AppendResult(nil, payment.Result{Reason: reason}), reason, reason
		}},
	} {
		t.Run(name, func(t *testing.T) {
			committee := &protocol.Committee{Configuration: protocol.Configuration{Version: protocol.Version2, ClientKeys: []protocol.ClientKey{{}}}}
			committee.Members = slices.Repeat([]protocol.Member{{Role: protocol.RoleVoter}}, memberCount)
			c := &streamChecker{ledger: checker.NewStreamLedger(committee, memberCount, checker.LedgerRules{DuplicateWindowDays: windowDays})}
			today := payment.GetDate(testTime)
			batch := c.addBatch(0, today)
			tr := newTrace(t, batch)
			testCase.alter(tr)
			for _, entry := range tr.entries {
				c.addEntry(&entry)
			}
			c.addAnswer(batch, tr.transfers, tr.answer, today)
			c.addRetry(batch, tr.transfers, tr.retry, today, tr.isAltered)
			c.compareAnswers()
			require.Equal(t, len(c.violations) == 0, testCase.expected == "")
			for _, violation := range c.violations {
				require.Equal(t, violation.Kind, testCase.expected)
			}
		})
	}
}

func TestTrendComparesTheLastTenthWithTheBaseline(t *testing.T) {
	for _, testCase := range []struct {
		measure  *measure
		values   []float64
		expected string
	}{
		{replicaMemory, []float64{100, 100, 100, 100, 100, 100, 100, 100, 100, 120}, VerdictFlat},
		{replicaMemory, []float64{100, 104, 108, 112, 116, 120, 124, 128, 132, 136}, VerdictWorse},
		{replicaMemory, []float64{100, 200}, VerdictNotCompared},
		{throughput, []float64{100, 100, 100, 100, 100, 100, 100, 100, 100, 95}, VerdictWorse},
		{gatewayDisk, []float64{15, 45, 75, 99, 100, 100, 100, 100, 100, 100}, VerdictFlat},
		{gatewayDisk, []float64{15, 45, 75, 105, 135, 165, 195, 225, 255, 285}, VerdictWorse},
	} {
		var line report.Line
		for index, value := range testCase.values {
			line.Points = append(line.Points, [2]float64{float64(index) + 0.5, value})
		}
		require.Equal(t, newTrend(testCase.measure, []report.Line{line}, 10*time.Minute).Verdict, testCase.expected)
	}
}
