package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// W2009
func TestNewFundingSettlesAfterManyEvictions(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.nameAgent("2")
	first := cluster.executeAsEarlierGateway(2, newFundingTransfer("first"))
	direct, err := client.Open(cluster.directories[2].Path)
	require.NoError(t, err)
	defer direct.Close()
	instructions := [][]byte{payment.AppendClaim(nil, 1, nil)}
	// The filter then holds about one in six new IDs.
	for index := range ledger.MaxLiquidityRecords + 130_000 {
		transfer := newFundingTransfer(fmt.Sprint("evicted-", index))
		transfer.Date = first.Day
		instruction, err := payment.AppendTransfer(nil, transfer)
		require.NoError(t, err)
		instructions = append(instructions, instruction)
	}
	for request := range slices.Chunk(instructions, 1000) {
		_, err := direct.Submit(t.Context(), request...)
		require.NoError(t, err)
	}
	cluster.advanceDays(1)
	cluster.nameAgent("0")
	successor := cluster.startPayer()
	submitFunding := func(paymentID string) string {
		funding := api.Payment{Purpose: "funding", ID: paymentID, Creditor: getAccountID(1), Amount: "5", Date: (first.Day + 1).String()}
		var outcome api.Outcome
		require.NoError(t, successor.client.Call(t.Context(), http.MethodPost, api.LiquidityPath+"?timeout_ms=30000", funding, &outcome))
		return outcome.Status + outcome.Reason
	}

	// A search that has not reached an evicted funding lets neither that pass nor a new one.
	cluster.missingSequence.Store(first.Sequence + 1)
	require.Equal(t, submitFunding("evicted-5"), "unknownexpired_date")
	var refusedID string
	for index := 0; refusedID == ""; index++ {
		if paymentID := fmt.Sprint("offline-", index); submitFunding(paymentID) != "settled" {
			refusedID = paymentID
		}
		require.Equal(t, index < 100, true)
	}
	knownbug.ExpectFailure(t, "W2009", func(t testing.TB) { require.Equal(t, refusedID, "") })

	cluster.missingSequence.Store(0)
	require.WaitUntil(t, time.Minute, "the search ends", func() bool { return submitFunding(refusedID) == "settled" })
	for index := range 50 {
		require.Equal(t, submitFunding(fmt.Sprint("new-", index)), "settled")
	}
	require.Equal(t, submitFunding("evicted-5"), "unknownexpired_date")
}
