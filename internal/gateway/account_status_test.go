package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newStatusChange(status string) *api.StatusChange {
	return &api.StatusChange{AccountStatusRequest: api.AccountStatusRequest{Status: status}}
}

// sendStatusChange returns the confirmed status, or the code of the refusal. It retries after an unknown outcome.
func (c *caller) sendStatusChange(accountID string, change *api.StatusChange) string {
	var account api.Account
	err := c.client.Call(c.t.Context(), http.MethodPut, api.GetAccountStatusPath(accountID)+"?timeout_ms=28000", change, &account)
	if failure, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		if failure.Code == api.CodeOutcomeUnknown {
			return c.sendStatusChange(accountID, change)
		}
		return failure.Code
	}
	require.NoError(c.t, err)
	return account.Status
}

func TestRetriedStatusChangeNeverUndoesALaterOne(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, unblock := cluster.startGateway(0), newStatusChange("open")
	for range 2 {
		require.Equal(t, gateway.sendStatusChange(getAccountID(0), unblock), "open")
	}
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
	gateway.stop()
	gateway = cluster.startGateway(0)
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), unblock), api.CodeStatusSuperseded)
	gateway.requireOutcomes("account_blocked", newPayment("a", "1"))
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("open")), "open")
	gateway.requireSettled(newPayment("b", "1"))
}

func TestSecondStatusChangeNeedsAFencingToken(t *testing.T) {
	runUnderEachVersion(t, func(t *testing.T, cluster *scriptedCluster) {
		gateway, path := cluster.startGateway(0), api.GetAccountStatusPath(getAccountID(0))
		callEndpoint[api.Account](gateway, http.MethodPut, path, api.AccountStatusRequest{Status: "blocked"}, http.StatusOK)
		gateway.stop()
		cluster.removeOutbox()
		cluster.advanceDays(windowDays)
		for _, receiver := range []*caller{cluster.startPayer(), cluster.startStandby(1)} {
			gateway = receiver
			for _, spelling := range []string{path, strings.ToLower(path)} {
				gateway.requireError(http.MethodPut, spelling, api.AccountStatusRequest{Status: "open"},
					http.StatusPreconditionFailed, api.CodeStaleFence, "send it again with the header Viewsync-Fence: 0.")
			}
		}
		gateway.requireOutcomes("account_blocked", newPayment("a", "1"))
		require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("open")), "open")
		gateway.requireSettled(newPayment("b", "1"))
	})
}

func TestStatusChangeWithoutAHeaderIsNotRepeatedAtTheNextPayer(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReady()
	executed := make(chan struct{})
	var firstSession uint64
	cluster.setScript(func(request *protocol.Request) delivery {
		if firstSession == 0 && hasInstruction(request, payment.KindSetStatus) {
			firstSession = request.Session
			close(executed)
		}
		if firstSession != 0 && request.Session == firstSession {
			return executeWithoutReply
		}
		return executeAndReply
	})
	runUntilStopped(t, func(ctx context.Context) {
		select {
		case <-executed:
			payer.stop()
		case <-ctx.Done():
		}
	})
	path, block := api.GetAccountStatusPath(getAccountID(0))+"?timeout_ms=60000", api.AccountStatusRequest{Status: "blocked"}
	standby.requireError(http.MethodPut, path, block, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "a status change of the account")
	require.Equal(t, standby.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
}
