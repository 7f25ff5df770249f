package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTokenLimitsApplyToCancellations(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, _ *scriptedCluster, gateway *caller) {
		limited := gateway.newLimitedCaller("limited", 100, getAccountID(0))
		foreign := gateway.newLimitedCaller("foreign", 100, "other")
		for _, path := range []string{api.CancellationsPath, "/v1/payments/large/cancellation"} {
			limited.requireLimitExceeded(path, newPayment("large", "1.01"), "amount is 1.01")
			foreign.requireLimitExceeded(path, newPayment("large", "1"), "debtor is not one of")
		}
		gateway.requireSettled(newPayment("large", "1.01"))
		require.Equal(t, callEndpoint[api.Outcome](limited, http.MethodPost, api.CancellationsPath, newPayment("small", "1"), http.StatusOK).Reason, "cancelled")
	})
}

func TestTokenLimitsApplyToEveryWayOfDeciding(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startMappedBanks()
	payee.setAcceptance("manual")
	submitted := newInstantPayment("instant", longDeadline)
	submitted.Debtor = germanIBAN
	submitted.Creditor = britishIBAN
	waitForOutcome := payer.startPayment(api.NewPaymentRequest, submitted)
	position := payee.waitForReservation("instant")
	messageID := findElementText(payee.listDocuments("reserved")[0], "MsgId")

	for expectedText, refused := range map[string]*caller{
		"amount exceeds the token's limit of 0.99": payee.newLimitedCaller("small", 99, britishIBAN),
		"creditor is not one of":                   payee.newLimitedCaller("foreign", 100, germanIBAN),
	} {
		for isAccepted, status := range map[bool]string{true: "ACCP", false: "RJCT"} {
			refused.requireLimitExceeded(api.DecisionsPath, api.Decisions{Decisions: []api.Decision{api.NewDecision(position, isAccepted, "")}}, expectedText)
			refused.requireLimitExceeded(api.ISO20022Path, formatDecisionMessage(messageID, "<TxSts>"+status+"</TxSts>"), expectedText)
		}
	}
	decided := payee.newLimitedCaller("sufficient", 100, britishIBAN).decidePayment(position, true, "")
	require.Equal(t, decided.Status, "settled")
	requireSameOutcome(t, waitForOutcome(), decided, false)
}
