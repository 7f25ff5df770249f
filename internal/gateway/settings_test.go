package gateway

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// delaySetting lets a PUT request time out while the cluster withholds its instruction.
func (c *scriptedCluster) delaySetting(gateway *caller, path string, body any) {
	var session uint64
	c.setScript(func(request *protocol.Request) delivery {
		for _, kind := range []payment.Kind{payment.KindSetAcceptance, payment.KindSetSettlementAccount, payment.KindSequencedSetting} {
			if hasInstruction(request, kind) && session == 0 {
				session = request.Session
			}
		}
		if request.Session == session {
			return withhold
		}
		return executeAndReply
	})
	require.WaitUntil(c.t, longDeadline, "the instruction is withheld", func() bool {
		require.NoError(c.t, gateway.sendRequest(http.MethodPut, path+"?timeout_ms=200", body).Body.Close())
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return len(c.withheld) > 0
	})
}

func TestDelayedModeChangeDoesNotUndoALaterOne(t *testing.T) {
	for _, expected := range []string{"offline", "manual"} {
		t.Run(expected, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway, standby := cluster.startPayer(), cluster.startStandby(2)
			cluster.delaySetting(standby, api.AcceptancePath, api.Acceptance{Mode: "offline"})
			if expected != "offline" {
				callEndpoint[api.Acceptance](gateway, http.MethodPut, api.AcceptancePath, api.Acceptance{Mode: expected}, http.StatusOK)
			}
			cluster.releaseWithheld()
			require.Equal(t, callEndpoint[api.MemberPosition](gateway, http.MethodGet, api.PositionPath, nil, http.StatusOK).AcceptanceMode, expected)
		})
	}
}

func TestDelayedMappingDoesNotUndoALaterOne(t *testing.T) {
	cluster := newScriptedCluster(t)
	gateway, _ := cluster.startMappedBanks()
	cluster.delaySetting(cluster.startStandby(2), api.GetBankCodePath(germanBankCode), api.BankCodeRequest{SettlementAccount: getAccountID(4)})
	gateway.setSettlementAccount(germanBankCode, getAccountID(8))
	cluster.releaseWithheld()
	gateway.requireSettled(newCustomerPayment("p"))
	require.Equal(t, gateway.getBalance(getAccountID(4))+" "+gateway.getBalance(getAccountID(8)), "10000000.00 9999999.00")
}
