package ledger

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// Quotas and deadlines count Request.Weight, so the execution time per unit of weight must be similar for all instructions.
// Any session of any client key may send payment.AppendReadDay; it needs neither a claim nor an account.
func TestReadDayCostsAboutAsMuchPerWeightAsATransfer(t *testing.T) {
	const memberCount, maxCostRatio, repeatCount = 31, 20, 10
	ledger := New(Config{MemberCount: memberCount, AccountCount: memberCount, Rules: Rules{IsTrial: true, DuplicateWindowDays: 7}})
	require.NoError(t, ledger.LoadGenesis())
	epoch := application.Epoch{Version: 2, MemberCount: memberCount}
	for member := range memberCount {
		epoch.Keys = append(epoch.Keys, application.Key{Member: member})
	}
	ledger.BeginEpoch(epoch)
	block := application.Context{Version: 2, Time: time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)}
	executeRequest := func(member int, instructions [][]byte) {
		block.Sequence, block.Member, block.Key = block.Sequence+1, member, member
		ledger.Execute(&application.Request{Context: block, Session: 1, Instructions: instructions}, discardedResults{})
	}
	encodeMemberTransfer := func(payer, payee int) []byte {
		return requireValue(payment.AppendTransfer(nil, payment.Transfer{
			ID: "8a562c67-ca16-48ba-b074-65581be6f011", Amount: 1000, Debtor: payment.GenerateAccount(payer, memberCount).ID, Creditor: payment.GenerateAccount(payee, memberCount).ID,
		}))
	}
	// Every member pays every member on firstDay, which then closes.
	for payer := range memberCount {
		for payee := range memberCount {
			executeRequest(payer, [][]byte{encodeMemberTransfer(payer, payee)})
		}
	}
	block.Time = block.Time.AddDate(0, 0, 2)
	executeRequest(0, [][]byte{payment.AppendReadPayer(nil)})
	require.Equal(t, len(ledger.GetDay(firstDay).Flows), memberCount*memberCount)

	// measureSecondsPerWeight returns the lowest of repeatCount measurements of a full request.
	measureSecondsPerWeight := func(name string, instruction []byte) float64 {
		instructions := slices.Repeat([][]byte{instruction}, protocol.MaxRequestInstructions)
		request := protocol.Request{InstructionCount: protocol.MaxRequestInstructions, Payload: slices.Repeat(protocol.AppendItem(nil, instruction), len(instructions))}
		lowest := time.Hour
		for range repeatCount {
			start := time.Now()
			executeRequest(0, instructions)
			lowest = min(lowest, time.Since(start))
		}
		secondsPerWeight := lowest.Seconds() / float64(request.Weight())
		t.Logf("%s: a request of %d bytes and weight %d executes in %v; 1 MiB of weight in %.3f s", name, request.Size(), request.Weight(), lowest, secondsPerWeight*(1<<20))
		return secondsPerWeight
	}
	transferCost := measureSecondsPerWeight("transfer", encodeMemberTransfer(0, 1))
	for name, date := range map[string]payment.Date{"read closed day": firstDay, "read day without blocks": firstDay + 1, "read open day": payment.CurrentDay} {
		if ratio := measureSecondsPerWeight(name, payment.AppendReadDay(nil, date)) / transferCost; ratio > maxCostRatio {
			t.Errorf("%s takes %.0f times the execution time of a transfer per unit of weight, expected at most %d", name, ratio, maxCostRatio)
		}
	}
}
