package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// newRestrictedCaller returns a caller whose token exists only in the directory of the gateway of c.
func (c *caller) newRestrictedCaller(name string, restrictions access.Restrictions) *caller {
	scopes := []access.Scope{access.ScopePay, access.ScopeLiquidity, access.ScopeReadOwn}
	secret, err := access.Store{Directory: c.gateway.directory}.CreateRestrictedToken(name, scopes, restrictions)
	require.NoError(c.t, err)
	restricted := *c
	restricted.token = secret
	return &restricted
}

func (c *caller) newLimitedCaller(name string, maxAmount int64, account string) *caller {
	return c.newRestrictedCaller(name, access.Restrictions{Limits: &access.Limits{MaxAmount: &maxAmount, Accounts: []string{account}}})
}

func (c *caller) requireLimitExceeded(path string, body any, expectedText string) {
	c.t.Helper()
	c.requireError(http.MethodPost, path, body, http.StatusForbidden, api.CodeTokenLimitExceeded, expectedText)
}

func TestTokenLimitsApplyToEveryWayOfPaying(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		limited := gateway.newLimitedCaller("limited", 100, strings.ToLower(getAccountID(0)))
		foreign := gateway.newLimitedCaller("foreign", 100, "other")
		large := newPayment("large", "1.01")
		limited.requireLimitExceeded(api.PaymentsPath, large, `payment "large": amount is 1.01, expected at most the token's limit of 1.00`)
		limited.requireLimitExceeded(api.BatchesPath, api.Batch{Payments: []api.Payment{newPayment("small", "1"), large}}, "an earlier one with the same IDs may have")
		foreign.requireLimitExceeded(api.PaymentsPath, newPayment("small", "1"), "debtor is not one of")
		foreign.requireLimitExceeded(api.ISO20022Path, formatTransferMessage(formatTransaction("iso", "")), "debtor is not one of")
		cluster.requireTotalPaid(0)

		stream := limited.openRawStream("")
		stream.writeText(encodeLines(newPayment("before", "1"), large, newPayment("after", "1")))
		stream.requireLines("settled token_limit_exceeded settled")

		polled := limited.openPolledConnection(1)
		polled.sendText(polled.formatPayment("", "polled", "1.01"))
		polled.requireResponse(http.StatusForbidden, api.CodeTokenLimitExceeded)
		cluster.requireTotalPaid(300)

		incoming := newIncomingPayment("incoming", 2)
		original := selectPosition(cluster.startGateway(2).requireSettled(incoming))
		request := newReturn("return", "1", original)
		limited.requireLimitExceeded(api.PaymentsPath, request, "debtor is missing")
		request.Debtor = getAccountID(0)
		foreign.requireLimitExceeded(api.PaymentsPath, request, "debtor is not one of")
		request.Amount = "1.01"
		limited.requireLimitExceeded(api.PaymentsPath, request, "amount is 1.01")
		request.Amount = "1"
		position := limited.requireSettled(request)
		require.Equal(t, foreign.requireSettled(request), position)
	})
}

func TestTokenLimitsHideNoOutcome(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		limited := gateway.newLimitedCaller("limited", 100, getAccountID(0))
		saved := newPayment("saved", "5")
		position := gateway.requireSettled(saved)
		require.Equal(t, limited.requireSettled(saved), position)
		limited.requireLimitExceeded(api.PaymentsPath, newPayment("saved", "6"), "amount is 6.00")
		for _, canceller := range []*caller{gateway, limited} {
			cancelled := callEndpoint[api.Outcome](canceller, http.MethodPost, api.CancellationsPath, newPayment("unsent", "5"), http.StatusOK)
			require.Equal(t, cancelled.Reason, "cancelled")
		}
		require.Equal(t, callEndpoint[api.Outcome](limited, http.MethodPost, api.CancellationsPath, saved, http.StatusOK).Status, "settled")

		pending := newPayment("pending", "5")
		cluster.withholdPayment(pending.ID)
		gateway.requireUnknownOutcome(pending)
		limited.requireUnknownOutcome(pending)
		cluster.releaseWithheld()
		limited.requireSettled(pending)
		cluster.requireTotalPaid(1000)
	})
}

func TestTokenLimitsApplyToLiquidity(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.nameAgent("0")
	limited := cluster.startPayer().newLimitedCaller("limited", 100, getAccountID(1))
	limited.requireLimitExceeded(api.LiquidityPath, api.Payment{Purpose: "funding", ID: "f", Creditor: getAccountID(1), Amount: "2"}, "amount is 2.00")
	limited.requireLimitExceeded(api.LiquidityPath, api.Payment{Purpose: "funding", ID: "f", Creditor: getAccountID(2), Amount: "1"}, "creditor is not one of")
	limited.requireLimitExceeded(api.LiquidityPath, api.Payment{Purpose: "defunding", ID: "d", Debtor: getAccountID(2), Amount: "1"}, "debtor is not one of")
	funding := api.Payment{Purpose: "funding", ID: "f", Creditor: getAccountID(1), Amount: "1"}
	require.Equal(t, callEndpoint[api.Outcome](limited, http.MethodPost, api.LiquidityPath, funding, http.StatusOK).Status, "settled")
}

func TestExpiryEndsATokenAndItsStreams(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	validity := &access.Validity{IssueTime: time.Now().Add(-time.Hour), Expiry: time.Now().Add(2 * time.Second)}
	expiring := gateway.newRestrictedCaller("expiring", access.Restrictions{Validity: validity})
	stream := expiring.openRawStream("")
	following := expiring.sendRequest(http.MethodGet, "/v1/stream?follow=true", nil)
	defer following.Body.Close()
	require.Equal(t, following.StatusCode, http.StatusOK)
	require.Equal(t, strings.Contains(fmt.Sprint(gateway.gateway.health.ListProblems()), "token expiring expire"), true)

	require.Equal(t, strings.HasPrefix(stream.requireLines(api.CodeUnauthorized)[0].Message, "token expiring expired at"), true)
	stream.requireEnd()
	_, _ = io.Copy(io.Discard, following.Body) // The gateway ends or resets the connection.
	if delay := time.Since(validity.Expiry); delay < 0 || delay > 5*time.Second {
		t.Errorf("the streams ended %v after the expiry, expected 0 to 5s", delay)
	}
	expiring.requireError(http.MethodPost, api.PaymentsPath, newPayment("late", "1"), http.StatusUnauthorized, api.CodeUnauthorized, "token expiring expired at")

	store := access.Store{Directory: gateway.gateway.directory}
	_, err := store.RotateToken("expiring", 0)
	require.ErrorContains(t, err, "pass --expires")
	renewed := *expiring
	renewed.token, err = store.RenewToken("expiring", time.Hour, &access.Validity{IssueTime: time.Now(), Expiry: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	renewed.requireSettled(newPayment("late", "1"))
	require.Equal(t, expiring.getStatusCode(http.MethodGet, api.MembersPath), http.StatusUnauthorized)
}

func TestExpiryAnswersAcceptedLinesAndExecutesNoLaterOne(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		validity := &access.Validity{IssueTime: time.Now().Add(-time.Hour), Expiry: time.Now().Add(3 * time.Second)}
		expiring := gateway.newRestrictedCaller("expiring", access.Restrictions{Validity: validity})
		stream := expiring.openRawStream("")
		cluster.withholdPayment("accepted")
		stream.writeText(encodeLines(newPayment("accepted", "1")))
		cluster.waitForWithheldRequest()
		time.Sleep(time.Until(validity.Expiry.Add(500 * time.Millisecond)))
		_, _ = io.WriteString(stream.body, encodeLines(newPayment("line", "1"))) // The stream may have ended.
		expiring.requireError(http.MethodPost, api.PaymentsPath, newPayment("call", "1"), http.StatusUnauthorized, api.CodeUnauthorized, "")
		cluster.setScript(nil)
		cluster.releaseWithheld()
		stream.requireLines("settled unauthorized")
		gateway.requireNotFound("/v1/payments/line")
		gateway.requireNotFound("/v1/payments/call")
		cluster.requireTotalPaid(100)
	})
}
