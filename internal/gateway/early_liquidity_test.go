package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// rejectFundingInVersion3 lets member 2, as the agent, send a funding that the ledger rejects and forgets. Member 0 is then the
// agent, under version 4. It returns the funding, whose account now exists, and the block of the rejection.
func (c *scriptedCluster) rejectFundingInVersion3() (api.Payment, uint64) {
	c.executeAsEarlierGateway(1, payment.Transfer{ID: "first", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: 1})
	c.nameAgent("2")
	const account = "opened-later"
	funding, err := payment.AppendTransfer(nil, payment.Transfer{Purpose: payment.PurposeFunding, ID: "rtgs-1", UETR: getUETR(1), Creditor: account, Amount: 500})
	require.NoError(c.t, err)
	opening, err := payment.AppendOpenAccount(nil, account)
	require.NoError(c.t, err)
	direct, err := client.Open(c.directories[2].Path)
	require.NoError(c.t, err)
	defer direct.Close()
	reply, err := direct.Submit(c.t.Context(), payment.AppendClaim(nil, 0, nil), funding, opening)
	require.NoError(c.t, err)
	c.nameAgent("0")
	c.chain.ActivateVersion(protocol.Version4)
	return api.Payment{Purpose: "funding", ID: "rtgs-1", UETR: getUETR(1), Creditor: account, Amount: "5"}, reply.Sequence
}

func (c *caller) requireFundingOutcome(funding api.Payment, expectedStatus int, expected string) {
	c.t.Helper()
	outcome := callEndpoint[api.Outcome](c, http.MethodPost, api.LiquidityPath, funding, expectedStatus)
	require.Equal(c.t, formatReasons([]api.Outcome{outcome}), expected)
}

func TestFundingThatVersion3RejectedDoesNotExecuteAtANewAgent(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version3)
	rejected, sequence := cluster.rejectFundingInVersion3()
	redated, renamed, fresh := rejected, rejected, rejected
	redated.Date = cluster.newDatedPayment("", 0).Date
	renamed.ID = "renamed"
	fresh.ID = "rtgs-2"
	fresh.UETR = ""
	fresh.Creditor = getAccountID(1)
	successor := cluster.startPayer()
	successor.requireFundingOutcome(rejected, http.StatusOK, "unknown_account")
	successor.stop()

	// The file replaces history.
	cluster.missingSequence.Store(sequence)
	successor = cluster.startPayer()
	successor.requireFundingOutcome(rejected, http.StatusOK, "unknown_account")
	successor.requireFundingOutcome(redated, http.StatusConflict, "duplicate_id")
	successor.requireFundingOutcome(renamed, http.StatusConflict, "duplicate_id")
	successor.requireFundingOutcome(fresh, http.StatusOK, "settled")
}

func TestDeclaredLiquidityIDsReplaceTheHistoryOfVersion3(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version3)
	rejected, sequence := cluster.rejectFundingInVersion3()
	cluster.missingSequence.Store(sequence)
	successor := cluster.startPayer()
	successor.requireError(http.MethodPost, api.LiquidityPath+"?timeout_ms=1000", rejected, http.StatusServiceUnavailable, api.CodeUnavailable, "gateway.early_liquidity_ids")
	successor.stop()

	cluster.directories[0].Settings.Gateway.EarlyLiquidityIDs = &[]string{rejected.ID}
	successor = cluster.startPayer()
	successor.requireFundingOutcome(rejected, http.StatusConflict, "duplicate_id")
	successor.requireFundingOutcome(api.Payment{Purpose: "funding", ID: "rtgs-2", Creditor: getAccountID(1), Amount: "5"}, http.StatusOK, "settled")
}

func TestLookupOfANewAgentDoesNotDenyAFundingThatVersion3Forgot(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version3)
	rejected, sequence := cluster.rejectFundingInVersion3()
	path := api.GetPaymentPath(rejected.ID)
	cluster.missingSequence.Store(sequence)
	cluster.startGateway(3).requireNotFound(path)
	cluster.missingSequence.Store(0)
	successor := cluster.startPayer()
	successor.requireError(http.MethodGet, path, nil, http.StatusServiceUnavailable, api.CodeUnavailable, "its predecessor, member 2")
	found := callEndpoint[api.OrderedPayment](successor, http.MethodGet, "/v1/payments?uetr="+rejected.UETR, nil, http.StatusOK)
	require.Equal(t, uint64(found.Sequence), sequence)
	successor.requireNotFound("/v1/payments/rtgs-2")
	successor.stop()

	cluster.directories[0].Settings.Gateway.EarlyLiquidityIDs = &[]string{rejected.ID}
	successor = cluster.startPayer()
	successor.requireError(http.MethodGet, path, nil, http.StatusServiceUnavailable, api.CodeUnavailable, "gateway.early_liquidity_ids")
	successor.requireNotFound("/v1/payments/rtgs-2")
}
