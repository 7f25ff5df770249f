package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/auditfile"
	"mirova.example/viewsync/internal/testing/require"
)

// summarizeAuditLog returns the token, action, subject and value for each subject of each line that has a token.
func summarizeAuditLog(t *testing.T, directory string) (summaries []string) {
	for _, line := range auditfile.ReadLines(t, directory) {
		if line.Subjects == nil {
			line.Subjects = []string{"-"}
		}
		for _, subject := range line.Subjects {
			if line.Token != "" {
				summaries = append(summaries, strings.TrimSpace(strings.Join([]string{line.Token, line.Action, subject, line.Value}, " ")))
			}
		}
	}
	return summaries
}

func TestAuditLogNamesTheTokenOfEachChange(t *testing.T) {
	runAtPayerAndStandby(t, func(t *testing.T, cluster *scriptedCluster, gateway *caller) {
		sender := gateway.newScopedCaller(access.ScopePay)
		administrator := gateway.newScopedCaller(access.ScopeAdminister)
		single := newPayment("single", "1")
		single.Reference = "private reference"
		sender.requireSettled(single)
		gateway.requireSettled(single)
		gateway.submitPayment(newPayment("single", "2"), http.StatusConflict)
		batch := api.Batch{Payments: []api.Payment{newPayment("row-1", "1"), single, newPayment("row-2", "1")}}
		callEndpoint[api.BatchOutcome](sender, http.MethodPost, api.BatchesPath, batch, http.StatusOK)
		stream := sender.openRawStream("")
		stream.writeText(encodeLines(newPayment("line", "1")))
		stream.requireLines("settled")
		polled := sender.openPolledConnection(1)
		polled.sendText(polled.formatPayment("", "polled", "1"))
		polled.requireResponse(http.StatusOK, "settled")
		sender.requireSettled(newReturn("return", "1", selectPosition(cluster.startGateway(2).requireSettled(newIncomingPayment("incoming", 2)))))
		callEndpoint[api.Outcome](sender, http.MethodPost, api.CancellationsPath, newPayment("unsent", "1"), http.StatusOK)
		callEndpoint[api.Account](administrator, http.MethodPost, "/v1/accounts", api.AccountRequest{Account: "new"}, http.StatusCreated)
		callEndpoint[api.AccountBatchOutcome](administrator, http.MethodPost, api.AccountBatchesPath, api.AccountBatch{Accounts: []string{"newer"}}, http.StatusOK)
		callEndpoint[api.Account](administrator, http.MethodPut, api.GetAccountStatusPath("new"), api.AccountStatusRequest{Status: "blocked"}, http.StatusOK)

		require.DeepEqual(t, summarizeAuditLog(t, cluster.directories[0].GetAuditLogPath()), []string{
			"pay transfer single", "pay transfer row-1", "pay transfer row-2", "pay transfer line", "pay transfer first", "pay transfer polled", "pay transfer return",
			"pay cancel unsent", "administer open_account new", "administer open_account newer", "administer set_account_status new blocked",
		})
	})
}

func TestAuditLogHasDecisionsSettingsAndRefusals(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee := cluster.startManualPayee()
	wait := cluster.startPayer().startPayment(api.NewPaymentRequest, newInstantPayment("instant", longDeadline))
	position := payee.waitForReservation("instant")
	limited := payee.newLimitedCaller("limited", 100, getAccountID(1))
	callEndpoint[api.BatchOutcome](limited, http.MethodPost, api.DecisionsPath, api.Decisions{Decisions: []api.Decision{api.NewDecision(position, true, "")}}, http.StatusOK)
	require.Equal(t, wait().Status, "settled")
	callEndpoint[api.Error](payee, http.MethodPut, api.GetBankCodePath(germanBankCode), api.BankCodeRequest{SettlementAccount: getAccountID(1)}, http.StatusConflict)
	limited.requireLimitExceeded(api.PaymentsPath, newPayment("foreign", "1"), "debtor")
	require.Equal(t, limited.getStatusCode(http.MethodGet, "/v1/days/"+limited.token), http.StatusForbidden)

	expected := []string{
		"gateway.token set_acceptance - manual", fmt.Sprint("limited accept ", position.Sequence, ".", position.Index),
		"gateway.token set_settlement_account " + germanBankCode + " " + getAccountID(1), "limited refuse_transfer foreign debtor is not",
		"limited refuse_request POST /v1/payments 403 to 127.0.0.1:", "limited refuse_request GET /v1/days/{date} 403 to 127.0.0.1:",
	}
	require.WaitUntil(t, 10*time.Second, fmt.Sprintf("the audit log has %q", expected), func() bool {
		return slices.EqualFunc(summarizeAuditLog(t, payee.gateway.directory.GetAuditLogPath()), expected, strings.HasPrefix)
	})
}

func TestGatewayWithoutAnAuditLogChangesNothingAndLetsAnotherPay(t *testing.T) {
	cluster := newScriptedCluster(t)
	path := cluster.directories[0].GetAuditLogPath()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	failing := cluster.startGateway(0)
	failing.requireUnknownOutcome(newPayment("p", "1"))
	failing.requireError(http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: "offline"}, http.StatusServiceUnavailable, api.CodeUnavailable, "audit log")
	failing.waitForProblem("audit_log_failing", "not a directory")
	cluster.requireTotalPaid(0)

	cluster.startStandby(1).waitUntilReady()
	failing.requireSettled(newPayment("p", "1"))
	require.NoError(t, os.Remove(path))
	failing.waitUntilHealthy()
}
