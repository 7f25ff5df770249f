package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// requireNoNewSettlement fails if outcome is that of a payment that has just moved money.
func requireNoNewSettlement(t testing.TB, outcome api.Outcome) {
	t.Helper()
	if outcome.Status == payment.StatusSettled && !outcome.Repeated {
		t.Fatalf("payment %q has settled in block %d, expected a repeat or a refusal", outcome.ID, outcome.Sequence)
	}
}

func TestDatedIDDoesNotPayAgainAfterTheWindow(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	payer.requireOutcomes("settled settled", cluster.newDatedPayment("a", 0), cluster.newDatedPayment("b", 0))
	cluster.advanceDays(windowDays)
	payer.requireOutcomes("duplicate_id duplicate_id", cluster.newDatedPayment("a", 0), newPayment("b", "1"))
	cluster.advanceDays(1)
	payer.requireSettled(cluster.newDatedPayment("other", 0))
	for _, outcome := range payer.submitBatch(cluster.newDatedPayment("a", 0), newPayment("b", "1")) {
		knownbug.ExpectFailure(t, "W2001", func(t testing.TB) { requireNoNewSettlement(t, outcome) })
	}
}

func TestCancellationOfVersion5HoldsItsIDAfterTheWindow(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	payer := cluster.startPayer()
	payer.cancelPayment(cluster.newDatedPayment("version-5", 0), http.StatusOK, "cancelled")
	cluster.chain.ActivateVersion(protocol.Version6)
	payer.cancelPayment(cluster.newDatedPayment("version-6", 0), http.StatusOK, "cancelled")
	cluster.advanceDays(windowDays + 1)
	payer.requireSettled(cluster.newDatedPayment("other", 0))
	payer.requireOutcomes("duplicate_id", cluster.newDatedPayment("version-6", 0))
	outcome := payer.submitBatch(cluster.newDatedPayment("version-5", 0))[0]
	knownbug.ExpectFailure(t, "W2002", func(t testing.TB) { requireNoNewSettlement(t, outcome) })
}

func TestOnlyTheAgentDefundsAnotherMembersAccountUnlessItsOwnerHasBlockedIt(t *testing.T) {
	cluster := newScriptedCluster(t)
	agent, owner := cluster.startPayer(), cluster.startGateway(1)
	defundAccount := func(signer *caller, id string, expectedStatus int) string {
		defunding := api.Payment{Purpose: "defunding", ID: id, Debtor: getAccountID(1), Amount: "10000000.00"}
		outcome := callEndpoint[api.Outcome](signer, http.MethodPost, api.LiquidityPath, defunding, expectedStatus)
		return outcome.Status + " " + outcome.Reason + " " + owner.getBalance(getAccountID(1))
	}
	cluster.nameAgent("0")
	require.Equal(t, defundAccount(cluster.startGateway(2), "third-member", http.StatusConflict), "rejected not_authorized 10000000.00")
	owner.sendStatusChange(getAccountID(1), newStatusChange("debits_blocked"))
	require.Equal(t, defundAccount(agent, "blocked", http.StatusOK), "rejected account_blocked 10000000.00")
	owner.sendStatusChange(getAccountID(1), newStatusChange("open"))
	require.Equal(t, defundAccount(agent, "withdrawal", http.StatusOK), "settled  0.00")
}
