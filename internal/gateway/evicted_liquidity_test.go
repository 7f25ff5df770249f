package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// fillEvictionFilter lets member 2, as the agent, evict count fundings from the ledger. It returns the first funding of that member.
func (c *scriptedCluster) fillEvictionFilter(count int, isDated bool) payment.SettledPayment {
	c.nameAgent("2")
	first := c.executeAsEarlierGateway(2, newFundingTransfer("first"))
	direct, err := client.Open(c.directories[2].Path)
	require.NoError(c.t, err)
	defer direct.Close()
	instructions := [][]byte{payment.AppendClaim(nil, 1, nil)}
	for index := range ledger.MaxLiquidityRecords + count {
		transfer := newFundingTransfer(fmt.Sprint("evicted-", index))
		if isDated {
			transfer.Date = first.Day
		} else {
			transfer.UETR = fmt.Sprintf("00000000-0000-4000-8000-%012d", index)
		}
		instruction, err := payment.AppendTransfer(nil, transfer)
		require.NoError(c.t, err)
		instructions = append(instructions, instruction)
	}
	for request := range slices.Chunk(instructions, 1000) {
		_, err := direct.Submit(c.t.Context(), request...)
		require.NoError(c.t, err)
	}
	return *first
}

// submitDatedFunding returns the status and the reason.
func (c *caller) submitDatedFunding(paymentID string, date payment.Date) string {
	funding := api.Payment{Purpose: "funding", ID: paymentID, Creditor: getAccountID(1), Amount: "5", Date: date.String()}
	var outcome api.Outcome
	require.NoError(c.t, c.client.Call(c.t.Context(), http.MethodPost, api.LiquidityPath+"?timeout_ms=30000", funding, &outcome))
	return outcome.Status + outcome.Reason
}

// listFalsePositives returns count new IDs that the ledger's filters may hold for member 0, the agent.
func (c *scriptedCluster) listFalsePositives(count int) (paymentIDs []string) {
	for index := 0; len(paymentIDs) < count; index++ {
		subject := payment.Subject{Kind: payment.SubjectPaymentID, Text: fmt.Sprint("colliding-", index)}
		response, err := c.ledger.Query(application.Context{}, payment.AppendLiquidityLookup(nil, subject))
		require.NoError(c.t, err)
		listing, err := payment.DecodeLiquidityListing(response)
		require.NoError(c.t, err)
		if listing.HasEvicted {
			paymentIDs = append(paymentIDs, subject.Text)
		}
	}
	return paymentIDs
}

// W2009
func TestNewFundingSettlesAfterManyUndatedEvictions(t *testing.T) {
	cluster := newScriptedCluster(t)
	// The filter then holds about one in 20,000 new IDs.
	first := cluster.fillEvictionFilter(90_000, false)
	cluster.advanceDays(windowDays + 1)
	cluster.nameAgent("0")
	successor, today, newIDs := cluster.startPayer(), first.Day+windowDays+1, cluster.listFalsePositives(3)

	// A search that has not reached the first funding lets nothing pass.
	cluster.missingSequence.Store(first.Sequence)
	require.Equal(t, successor.submitDatedFunding("first", today), "unknownexpired_date")
	cluster.missingSequence.Store(0)
	require.WaitUntil(t, time.Minute, "the search ends", func() bool { return successor.submitDatedFunding(newIDs[0], today) == "settled" })
	require.Equal(t, successor.submitDatedFunding(newIDs[1], today), "settled")
	successor.requireNotFound(api.GetPaymentPath(newIDs[2]))
	for _, evictedID := range []string{"first", "evicted-5", "evicted-89000"} {
		require.Equal(t, successor.submitDatedFunding(evictedID, today), "unknownexpired_date")
		successor.requireError(http.MethodGet, api.GetPaymentPath(evictedID), nil, http.StatusServiceUnavailable, api.CodeUnavailable, "earlier settlement agent")
	}
}

// W2009
func TestNewFundingSettlesAfterManyEvictions(t *testing.T) {
	cluster := newScriptedCluster(t)
	// The filter then holds about one in six new IDs.
	first := cluster.fillEvictionFilter(130_000, true)
	cluster.advanceDays(1)
	cluster.nameAgent("0")
	successor := cluster.startPayer()
	submitFunding := func(paymentID string) string { return successor.submitDatedFunding(paymentID, first.Day+1) }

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
	successor.requireNotFound(api.GetPaymentPath(cluster.listFalsePositives(1)[0]))
}
