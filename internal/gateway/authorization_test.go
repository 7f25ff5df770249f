package gateway

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// newScopedCaller returns a caller of the same gateway, with a new token that is named after its only scope.
func (c *caller) newScopedCaller(scope access.Scope) *caller {
	scoped := *c
	secret, err := access.Store{Directory: c.gateway.directory}.CreateToken(string(scope), []access.Scope{scope})
	require.NoError(c.t, err)
	scoped.token = secret
	return &scoped
}

func (c *caller) getStatusCode(method, path string) int {
	response := c.sendRequest(method, path, nil)
	defer response.Body.Close()
	return response.StatusCode
}

func TestEveryRouteNeedsItsScope(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	for held, granted := range map[access.Scope][]access.Scope{
		access.ScopePay: nil, access.ScopeLiquidity: nil, access.ScopeReadOwn: nil, access.ScopeReadAll: {access.ScopeReadOwn},
		access.ScopeMonitor: nil, access.ScopeAdminister: {access.ScopeMonitor},
	} {
		scoped := gateway.newScopedCaller(held)
		for _, current := range listRoutes() {
			method, path, _ := strings.Cut(current.pattern, " ")
			cancelsLiquidity := held == access.ScopeLiquidity && strings.Contains(path, "cancellation")
			if !slices.Contains(append(granted, held, access.ScopeAny), current.scope) && !cancelsLiquidity {
				scoped.requireError(method, path, nil, http.StatusForbidden, api.CodeInsufficientScope, string(current.scope))
			} else if status := scoped.getStatusCode(method, path); status == http.StatusForbidden || status == http.StatusUnauthorized {
				t.Errorf("%s with scope %s has status %d", current.pattern, held, status)
			}
			isWriteScope := slices.Contains([]access.Scope{access.ScopePay, access.ScopeLiquidity, access.ScopeAdminister}, current.scope)
			if method != http.MethodGet && !isWriteScope {
				t.Errorf("%s changes state with scope %q", current.pattern, current.scope)
			}
		}
	}
}

func TestReadOwnRevealsNothingOfOtherMembers(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, payee := cluster.startGateway(0), cluster.startGateway(1)
	own, all := payee.newScopedCaller(access.ScopeReadOwn), payee.newScopedCaller(access.ScopeReadAll)
	toThird := api.Payment{ID: "c", Debtor: getAccountID(0), Creditor: getAccountID(2), Amount: "1"}
	outcomes, err := payer.client.SubmitBatch(t.Context(), []api.Payment{newPayment("a", "1"), newPayment("b", "99999999999"), toThird})
	require.NoError(t, err)
	payee.requireSettled(api.Payment{ID: "d", Debtor: getAccountID(1), Creditor: getAccountID(2), Amount: "1"})

	for scoped, expected := range map[*caller]string{own: "ad", all: "abcd"} {
		streamed, _ := scoped.readStream("")
		require.Equal(t, streamed, expected)
		require.Equal(t, len(callEndpoint[api.StreamPage](scoped, http.MethodGet, "/v1/stream/page", nil, http.StatusOK).Payments), len(expected))
	}
	absentReceipt := api.GetReceiptPath(outcomes[2].GetNext())
	for foreign, absent := range map[string]string{
		api.GetAccountPath(getAccountID(0)):       api.GetAccountPath("absent"),
		api.GetPaymentPath("c"):                   api.GetPaymentPath("absent"),
		api.GetReceiptPath(*outcomes[1].Position): absentReceipt,
		api.GetReceiptPath(*outcomes[2].Position): "/v1/receipts/99999-0",
	} {
		require.Equal(t, callEndpoint[api.Error](own, http.MethodGet, foreign, nil, http.StatusNotFound),
			callEndpoint[api.Error](own, http.MethodGet, absent, nil, http.StatusNotFound))
	}
	// A refusal of the index would reveal the size of the block.
	streamed, _ := own.readStream(fmt.Sprintf("from_sequence=%d&from_index=999&fingerprint=%x", outcomes[2].Sequence, payee.gateway.server.Committee.ClusterID[:]))
	require.Equal(t, streamed, "d")
	callEndpoint[receipt.Receipt](all, http.MethodGet, api.GetReceiptPath(*outcomes[2].Position), nil, http.StatusOK)
}

func TestScopesHoldAcrossForwarding(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	standby := cluster.startStandby(1)
	standby.requireSettled(newPayment("a", "1"))
	cluster.startGateway(2).requireSettled(api.Payment{ID: "b", Debtor: getAccountID(2), Creditor: getAccountID(3), Amount: "1"})
	own := standby.newScopedCaller(access.ScopeReadOwn)
	streamed, _ := own.readStream("")
	require.Equal(t, streamed, "a")
	own.requireError(http.MethodGet, api.GetAccountPath(getAccountID(2)), nil, http.StatusNotFound, "unknown_account", "")
	own.requireError(http.MethodPost, "/v1/payments", newPayment("c", "1"), http.StatusForbidden, api.CodeInsufficientScope, "pay")
	// No token replaces the credential of a gateway.
	require.Equal(t, payer.getStatusCode(http.MethodPost, election.ProbePath), http.StatusMisdirectedRequest)
}

func TestPayeeGetsAReceiptByPosition(t *testing.T) {
	cluster := newScriptedCluster(t)
	position := cluster.startGateway(0).requireSettled(newPayment("invoice", "1.25"))
	payee := cluster.startGateway(1).newScopedCaller(access.ScopeReadOwn)
	issued := callEndpoint[receipt.Receipt](payee, http.MethodGet, api.GetReceiptPath(position), nil, http.StatusOK)
	_, err := issued.Verify(protocol.NewEpochs(payee.gateway.server.Committee), payee.gateway.server.Currency)
	require.NoError(t, err)
	require.Equal(t, issued.Payment.ID, "invoice")
	require.Equal(t, issued.Payment.Time.UnixNano(), cluster.chain.GetTime().UnixNano())
	for _, invalid := range []string{"5", "0-0", "5-", "5--1", "5-4294967296", "a-b"} {
		payee.requireError(http.MethodGet, "/v1/receipts/"+invalid, nil, http.StatusBadRequest, api.CodeInvalidRequest, "SEQUENCE-INDEX")
	}
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	reader := gateway.newScopedCaller(access.ScopeReadAll)
	response := reader.sendRequest(http.MethodGet, "/v1/stream?follow=true", nil)
	defer response.Body.Close()
	require.NoError(t, access.Store{Directory: gateway.gateway.directory}.RevokeToken(string(access.ScopeReadAll)))
	require.WaitUntil(t, time.Minute, "the token is refused", func() bool {
		return reader.getStatusCode(http.MethodGet, "/openapi.yaml") == http.StatusUnauthorized
	})
	gateway.requireSettled(newPayment("later", "1"))
	require.Equal(t, readEvent(t, jsontext.NewDecoder(response.Body)).Type, api.EventError)
}

func TestAccessLogNamesTheTokenOfEachCall(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	payer := gateway.newScopedCaller(access.ScopePay)
	payer.requireSettled(newPayment("a", "1"))
	require.Equal(t, payer.getStatusCode(http.MethodGet, "/v1/stream"), http.StatusForbidden)
	secret := payer.token
	payer.token = "wrong"
	require.Equal(t, payer.getStatusCode(http.MethodGet, "/v1/status?token="+secret), http.StatusUnauthorized)
	gateway.stop()

	content, err := os.ReadFile(gateway.gateway.directory.GetAccessLogPath())
	require.NoError(t, err)
	require.Equal(t, strings.Contains(string(content), secret), false)
	var calls []string
	for line := range strings.Lines(string(content)) {
		var fields map[string]any
		require.NoError(t, json.Unmarshal([]byte(line), &fields))
		calls = append(calls, fmt.Sprint(fields["token"], " ", fields["method"], " ", fields["path"], " ", fields["status"]))
	}
	require.Equal(t, strings.Join(calls, ";"), "gateway.token GET /readyz 204;pay POST /v1/payments 200;pay GET /v1/stream 403; GET /v1/status 401")
}
