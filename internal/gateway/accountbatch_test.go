package gateway

import (
	"net/http"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestAccountBatchIsValidatedAsAWhole(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	requireRefusal := func(status int, code, text string, accountIDs ...string) {
		gateway.requireError(http.MethodPost, api.AccountBatchesPath, api.AccountBatch{Accounts: accountIDs}, status, code, text)
	}
	requireRefusal(http.StatusBadRequest, api.CodeInvalidRequest, "accounts is empty")
	requireRefusal(http.StatusBadRequest, api.CodeInvalidRequest, "accounts[1]", "a", "")
	requireRefusal(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "10000 accounts", slices.Repeat([]string{"a"}, api.MaxBatchAccounts+1)...)

	batch := api.AccountBatch{Accounts: []string{"a", getAccountID(1), "a"}}
	actual := callEndpoint[api.AccountBatchOutcome](gateway, http.MethodPost, api.AccountBatchesPath, batch, http.StatusOK)
	require.Equal(t, [3]api.Opening(actual.Outcomes), [3]api.Opening{
		{Account: "a", Status: api.OpeningOpened},
		{Account: getAccountID(1), Status: api.OpeningRefused, Reason: "bank_code_not_owned"},
		{Account: "a", Status: api.OpeningExisting},
	})
}
