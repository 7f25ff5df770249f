package gateway

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// scopedCall is a valid call of the route with pattern.
type scopedCall struct {
	pattern, path string
	body          any
	// grantedScopes lists the scopes that docs/operating/tokens.md allows the call, separated by spaces.
	grantedScopes string
}

func listScopedCalls(scope string, position api.Position, closedDate payment.Date) []scopedCall {
	const readScopes, monitorScopes, allScopes = "read-own read-all", "monitor administer", "pay liquidity read-own read-all administer monitor"
	return []scopedCall{
		{"POST /v1/payments", "/v1/payments", newPayment("single-"+scope, "0"), "pay"},
		{"POST /v1/payments", "/v1/payments", newPayment("own", "2"), "pay"},
		{"POST /v1/payment-batches", "/v1/payment-batches", api.Batch{Payments: []api.Payment{newPayment("own", "2")}}, "pay"},
		{"POST /v1/iso20022", api.ISO20022Path, formatTransferMessage(formatTransaction("iso", "")), "pay"},
		{"POST /v1/iso20022", api.ISO20022Path, formatStatusRequest("<OrgnlTxId>own</OrgnlTxId>"), readScopes},
		{"POST /v1/iso20022", api.ISO20022Path + "?conflicts=true", []api.MessageConflict{{MessageID: "refused", ID: "own"}}, "pay"},
		{"POST /v1/payment-stream", "/v1/payment-stream", newPayment("own", "2"), "pay"},
		{"POST /v1/liquidity", "/v1/liquidity", api.Payment{Purpose: "funding", ID: "funding-" + scope, Creditor: getAccountID(0), Amount: "1"}, "liquidity"},
		{"POST /v1/payments/{id}/cancellation", "/v1/payments/unsent/cancellation", newPayment("unsent", "1"), "pay"},
		{"POST /v1/cancellations", "/v1/cancellations", newPayment("own", "2"), "pay"},
		{"POST /v1/cancellations", "/v1/cancellations", api.Payment{Purpose: "funding", ID: "unsent-funding", Creditor: getAccountID(0), Amount: "1"}, "liquidity"},
		{"GET /v1/payments", "/v1/payments?id=own", nil, readScopes},
		{"GET /v1/payments/{id}", "/v1/payments/own", nil, readScopes},
		{"GET /v1/payments/{id}/receipt", "/v1/payments/own/receipt", nil, readScopes},
		{"GET /v1/receipts/{position}", api.GetReceiptPath(position), nil, readScopes},
		{"GET /v1/accounts/{account}", api.GetAccountPath(getAccountID(0)), nil, readScopes},
		{"GET /v1/stream", "/v1/stream", nil, readScopes},
		{"GET /v1/stream/page", "/v1/stream/page", nil, readScopes},
		{"GET /v1/statements/{date}", "/v1/statements/" + closedDate.String(), nil, readScopes},
		{"GET /v1/days/{date}", api.GetDayPath(closedDate), nil, "read-all"},
		{"POST /v1/accounts", "/v1/accounts", api.AccountRequest{Account: "new-" + scope}, "administer"},
		{"POST /v1/accounts", "/v1/accounts", api.AccountRequest{Account: getAccountID(0)}, "administer"},
		{"POST /v1/account-batches", api.AccountBatchesPath, api.AccountBatch{Accounts: []string{"batch-" + scope, getAccountID(0)}}, "administer"},
		{"PUT /v1/accounts/{account}/status", api.GetAccountStatusPath(getAccountID(0)), api.AccountStatusRequest{Status: "open"}, "administer"},
		{"PUT /v1/acceptance", api.AcceptancePath, api.Acceptance{Mode: "automatic"}, "administer"},
		{"PUT /v1/bank-codes/{code}", api.GetBankCodePath(germanBankCode), api.BankCodeRequest{SettlementAccount: getAccountID(0)}, "administer"},
		{"POST /v1/decisions", api.DecisionsPath, api.Decisions{Decisions: []api.Decision{api.NewDecision(position, true, "")}}, "pay"},
		{"GET /v1/position", api.PositionPath, nil, readScopes},
		{"GET /v1/status", "/v1/status", nil, monitorScopes},
		{"GET /metrics", "/metrics", nil, monitorScopes},
		{"GET /v1/business-day", "/v1/business-day", nil, allScopes},
		{"GET /v1/members", api.MembersPath, nil, allScopes},
		{"GET /readyz", "/readyz", nil, allScopes},
		{"GET /openapi.yaml", "/openapi.yaml", nil, allScopes},
	}
}

func TestEachScopeReachesAndRevealsOnlyWhatItGrants(t *testing.T) {
	const ownBalance, ownReference, foreignID, foreignReference = "9998765.44", "own reference", "foreign-id", "foreign reference"
	cluster := newScriptedCluster(t)
	gateway, own := cluster.startPayer(), newPayment("own", "1234.56")
	own.Reference = ownReference
	position, closedDate := gateway.requireSettled(own), payment.GetDate(cluster.chain.GetTime())
	cluster.startGateway(2).requireSettled(api.Payment{ID: foreignID, Debtor: getAccountID(2), Creditor: getAccountID(3), Amount: "1", Reference: foreignReference})
	cluster.chain.SetTime(cluster.chain.GetTime().AddDate(0, 0, 1))
	for _, test := range []struct {
		scope    string
		expected []string
	}{
		{"pay", nil}, {"read-own", []string{ownBalance, ownReference}}, {"read-all", []string{ownBalance, ownReference, foreignID}},
		{"liquidity", nil}, {"administer", nil}, {"monitor", nil},
	} {
		scoped := gateway.newScopedCaller(access.Scope(test.scope))
		var answers strings.Builder
		for _, call := range listScopedCalls(test.scope, position, closedDate) {
			response := scoped.sendRequest(strings.Fields(call.pattern)[0], call.path, call.body)
			_, err := io.Copy(&answers, response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			isServed := response.StatusCode < http.StatusMultipleChoices || response.StatusCode == http.StatusConflict
			if isGranted := slices.Contains(strings.Fields(call.grantedScopes), test.scope); isServed != isGranted || !isServed && response.StatusCode != http.StatusForbidden {
				t.Errorf("%s with scope %s has status %d, expected access only for %s", call.pattern, test.scope, response.StatusCode, call.grantedScopes)
			}
		}
		for _, secret := range []string{ownBalance, ownReference, foreignID, foreignReference} {
			if isRevealed := strings.Contains(answers.String(), secret); isRevealed != slices.Contains(test.expected, secret) {
				t.Errorf("scope %s reveals %q: %t, expected %t", test.scope, secret, isRevealed, !isRevealed)
			}
		}
	}
	for _, current := range listRoutes() {
		if !slices.ContainsFunc(listScopedCalls("", position, closedDate), func(call scopedCall) bool { return call.pattern == current.pattern }) {
			t.Errorf("listScopedCalls has no call of %s", current.pattern)
		}
	}
}

func TestStreamPositionNeedsAFingerprintWithEveryToken(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	position := gateway.requireSettled(newPayment("p", "1"))
	for _, path := range []string{fmt.Sprint("/v1/stream?from_sequence=", position.Sequence+1), "/v1/stream/page?from_index=1"} {
		gateway.requireError(http.MethodGet, path, nil, http.StatusBadRequest, api.CodeInvalidCursor, "may be from another cluster")
	}
}

func TestNoPartOfACallIsIgnored(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startPayer()
	gateway.requireSettled(newPayment("paid", "1"))
	_, end := gateway.readStream("")
	for path, expected := range map[string]string{
		"/v1/payments?id=absent&id=paid":                     `"id" is repeated`,
		"/v1/stream/page?cursor=" + end.Cursor + "&cursor=x": `"cursor" is repeated`,
		"/v1/stream/page?incoming":                           `incoming is ""`,
		"/v1/statements/current?format=":                     `format is ""`,
	} {
		gateway.requireError(http.MethodGet, path, nil, http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	gateway.requireError(http.MethodGet, "/v1/stream/page", `{"cursor": "`+end.Cursor+`"}`, http.StatusBadRequest, api.CodeInvalidRequest, "has a body")
	for _, suffix := range []string{"/firm-b", "?member=2"} {
		_, err := api.NewClient(cluster.directories[0], gateway.baseURL+suffix)
		require.ErrorContains(t, err, "expected https://HOST:PORT")
	}
}

func TestOnlyTheLiquidityScopeChangesTheSumOfBalances(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.nameAgent("0")
	agent := cluster.startPayer()
	payCaller := agent.newScopedCaller(access.ScopePay)
	liquidityCaller := agent.newScopedCaller(access.ScopeLiquidity)
	for _, transfer := range []api.Payment{
		{Purpose: "funding", ID: "funding", Creditor: getAccountID(1), Amount: "5"},
		{Purpose: "defunding", ID: "defunding", Debtor: getAccountID(1), Amount: "2"},
	} {
		payCaller.requireError(http.MethodPost, api.LiquidityPath, transfer, http.StatusForbidden, api.CodeInsufficientScope, "lacks the scope liquidity")
		payCaller.requireError(http.MethodPost, "/v1/payments", transfer, http.StatusBadRequest, api.CodeInvalidRequest, api.LiquidityPath)
		batch := api.Batch{Payments: []api.Payment{transfer}}
		payCaller.requireError(http.MethodPost, "/v1/payment-batches", batch, http.StatusBadRequest, api.CodeInvalidRequest, api.LiquidityPath)

		outcome := callEndpoint[api.Outcome](liquidityCaller, http.MethodPost, api.LiquidityPath, transfer, http.StatusOK)
		require.Equal(t, outcome.Status, "settled")
		require.Equal(t, outcome.Repeated, false)

		reversal := newReturn("reverse-"+transfer.ID, "1", selectPosition(*outcome.Position))
		require.Equal(t, payCaller.submitPayment(reversal, http.StatusConflict).Reason, "unknown_original")
	}
	cluster.requireTotalPaid(300)
}
