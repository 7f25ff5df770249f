package gateway

import (
	"net/http"
	"reflect"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestEveryMemberGetsTheFirstOutcomeOfAFunding(t *testing.T) {
	cluster := newScriptedCluster(t)
	predecessor, owner, successor := cluster.startGateway(0), cluster.startGateway(1), cluster.startGateway(2)
	sendFunding := func(gateway *caller, id string, expectedStatus int) api.Outcome {
		funding := api.Payment{Purpose: "funding", ID: id, Creditor: getAccountID(1), Amount: "5"}
		return callEndpoint[api.Outcome](gateway, http.MethodPost, api.LiquidityPath, funding, expectedStatus)
	}
	cluster.nameAgent("0")
	var expected []api.Outcome
	for _, status := range []string{"blocked", "open"} {
		require.Equal(t, owner.sendStatusChange(getAccountID(1), newStatusChange(status)), status)
		require.Equal(t, sendFunding(successor, status, http.StatusConflict).Reason, "not_authorized")
		first := sendFunding(predecessor, status, http.StatusOK)
		first.Repeated = true
		expected = append(expected, first)
	}
	require.Equal(t, expected[0].Reason+" "+expected[1].Status, "account_blocked settled")
	for _, agent := range []string{"0", "2", "3"} {
		cluster.nameAgent(agent)
		for _, first := range expected {
			if repeated := sendFunding(successor, first.ID, http.StatusOK); !reflect.DeepEqual(repeated, first) {
				t.Errorf("under agent %s the repeat has outcome %+v, expected %+v", agent, repeated, first)
			}
		}
	}
	cluster.nameAgent("2")
	require.Equal(t, sendFunding(successor, "new", http.StatusOK).Status, "settled")
	cluster.requireTotalPaid(1000)
	// Neither the successor's refusals nor its repeats are events.
	ids, _ := successor.readStream("")
	require.Equal(t, ids, "blockedopennew")
}

func TestResentFundingGetsTheFirstOutcomeDespiteAnOwnPaymentWithItsID(t *testing.T) {
	cluster := newScriptedCluster(t)
	successor, predecessor := cluster.startPayer(), cluster.startGateway(2)
	funding := api.Payment{Purpose: "funding", ID: "shared", Creditor: getAccountID(1), Amount: "5"}
	cluster.nameAgent("2")
	first := callEndpoint[api.Outcome](predecessor, http.MethodPost, api.LiquidityPath, funding, http.StatusOK)
	require.Equal(t, first.Status, "settled")
	first.Repeated = true
	cluster.nameAgent("0")
	successor.requireOutcomes("settled settled", newPayment(funding.ID, "1"), newPayment("own", "1"))
	for _, path := range []string{api.LiquidityPath, api.CancellationsPath} {
		repeated := callEndpoint[api.Outcome](successor, http.MethodPost, path, funding, http.StatusOK)
		require.Equal(t, formatJSON(repeated), formatJSON(first))
	}
	funding.Amount = "6"
	for _, id := range []string{"shared", "own"} {
		funding.ID = id
		refused := callEndpoint[api.Outcome](successor, http.MethodPost, api.LiquidityPath, funding, http.StatusConflict)
		require.Equal(t, refused.Reason, "duplicate_id")
	}
	cluster.requireTotalPaid(700)
}

// The ledger refuses a non-ASCII ID in the layout that the gateway chose before the activation.
func TestFundingThatWasSignedBeforeTheActivationSettlesOnce(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	cluster.nameAgent("0")
	agent, funding := cluster.startPayer(), api.Payment{Purpose: "funding", ID: "Überweisung", Creditor: getAccountID(1), Amount: "5"}
	cluster.withholdPayment(funding.ID)
	waitForOutcome := agent.startPayment(api.NewPaymentRequest, funding)
	cluster.waitForRequests(1)
	cluster.setScript(nil)
	cluster.chain.ActivateVersion(protocol.Version5)
	cluster.releaseWithheld()
	outcome := waitForOutcome()
	require.Equal(t, classifyOutcome(&outcome), payment.StatusSettled)
	require.Equal(t, callEndpoint[api.Outcome](agent, http.MethodPost, api.LiquidityPath, funding, http.StatusOK).Repeated, true)
	cluster.requireTotalPaid(500)
}
