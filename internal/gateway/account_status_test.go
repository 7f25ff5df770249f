package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newStatusChange(status string) *api.StatusChange {
	return &api.StatusChange{AccountStatusRequest: api.AccountStatusRequest{Status: status}}
}

// sendStatusChange returns the confirmed status, or the code of the refusal.
func (c *caller) sendStatusChange(accountID string, change *api.StatusChange) string {
	var account api.Account
	err := c.client.Call(c.t.Context(), http.MethodPut, api.GetAccountStatusPath(accountID)+"?timeout_ms=28000", change, &account)
	if failure, isRefusal := errors.AsType[*api.Error](err); isRefusal {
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

// After a takeover, the gateway of a waiting call submits its instruction again.
func TestStatusChangeWithoutAHeaderTakesEffectOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway := cluster.startGateway(0)
	var unblock []byte
	cluster.setScript(func(request *protocol.Request) delivery {
		var instruction payment.Instruction
		if data, _, _ := protocol.CutItem(request.Payload); instruction.Decode(data) == nil && instruction.Kind == payment.KindSetStatus && unblock == nil {
			unblock = slices.Clone(data)
		}
		return executeAndReply
	})
	for _, status := range []string{"open", "blocked"} {
		callEndpoint[api.Account](gateway, http.MethodPut, api.GetAccountStatusPath(getAccountID(0)), api.AccountStatusRequest{Status: status}, http.StatusOK)
	}
	cluster.setScript(nil)
	_, err := gateway.gateway.server.submitter.Submit(t.Context(), [][]byte{unblock})
	require.NoError(t, err)
	gateway.requireOutcomes("account_blocked", newPayment("a", "1"))
}

func TestRetriedStatusChangeBeforeVersion4NeverUndoesALaterOne(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version3, protocol.Version4} {
		t.Run(fmt.Sprint("retry under version ", version), func(t *testing.T) {
			cluster := newScriptedClusterOfVersion(t, protocol.Version3)
			gateway, unblock := cluster.startGateway(0), newStatusChange("open")
			for range 2 {
				require.Equal(t, gateway.sendStatusChange(getAccountID(0), unblock), "open")
			}
			require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
			gateway.stop()
			if version != protocol.Version3 {
				cluster.chain.ActivateVersion(version)
			}
			gateway = cluster.startGateway(0)
			require.Equal(t, gateway.sendStatusChange(getAccountID(0), unblock), api.CodeStatusSuperseded)
			gateway.requireOutcomes("account_blocked", newPayment("a", "1"))
			require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("open")), "open")
			gateway.requireSettled(newPayment("b", "1"))
		})
	}
}

func TestRetryOfARefusedStatusChangeBeforeVersion4TakesEffect(t *testing.T) {
	gateway, closure := newScriptedClusterOfVersion(t, protocol.Version3).startGateway(0), newStatusChange("closed")
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), closure), "account_not_empty")
	gateway.requireSettled(newPayment("all", modelCurrency.FormatAmount(payment.GeneratedBalance)))
	for range 2 {
		require.Equal(t, gateway.sendStatusChange(getAccountID(0), closure), "closed")
	}
}

func TestStatusChangeWithoutAHeaderIsNotRepeatedAtTheNextPayerBeforeVersion4(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version3)
	payer, standby := cluster.startPayer(), cluster.startStandby(1)
	standby.waitUntilReady()
	executed := make(chan struct{})
	var firstSession uint64
	cluster.setScript(func(request *protocol.Request) delivery {
		var instruction payment.Instruction
		if data, _, _ := protocol.CutItem(request.Payload); firstSession == 0 && instruction.Decode(data) == nil && instruction.Kind == payment.KindSetStatus {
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
	standby.requireError(http.MethodPut, path, block, http.StatusGatewayTimeout, api.CodeOutcomeUnknown, "could undo a later one")
	require.Equal(t, callEndpoint[api.Account](standby, http.MethodPut, path, block, http.StatusOK).Status, "blocked")
}

// A gateway of 7ebecb2 ignores both headers, and submits these bytes for each attempt.
func TestStatusChangeThatAnEarlierGatewayRetriesNeverUndoesALaterOne(t *testing.T) {
	gateway := newScriptedCluster(t).startGateway(0)
	unblock, err := payment.AppendSetStatus(nil, getAccountID(0), payment.AccountOpen)
	require.NoError(t, err)
	sendUnblock := func() {
		_, err := gateway.gateway.server.submitter.Submit(t.Context(), [][]byte{unblock})
		require.NoError(t, err)
	}
	sendUnblock()
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
	sendUnblock()
	account := callEndpoint[api.Account](gateway, http.MethodGet, api.GetAccountPath(getAccountID(0)), nil, http.StatusOK)
	knownbug.ExpectFailure(t, "W252", func(t testing.TB) { require.Equal(t, account.Status, "blocked") })
}
