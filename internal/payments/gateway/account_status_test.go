package gateway

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/gateway/api"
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
	gateway, unblock := newScriptedClusterOfVersion(t, protocol.Version3).startGateway(0), newStatusChange("open")
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), unblock), "open")
	require.Equal(t, gateway.sendStatusChange(getAccountID(0), newStatusChange("blocked")), "blocked")
	retried := gateway.sendStatusChange(getAccountID(0), unblock)
	knownbug.ExpectFailure(t, "W252", func(t testing.TB) { require.Equal(t, retried, api.CodeStatusSuperseded) })
}
