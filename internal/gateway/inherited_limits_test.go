package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// reassignAccounts retires member 0 in the ledger, which runs version, and gives its accounts to member 2. No epoch shows
// the removal, so a gateway learns of it only from startSuccessor or addPredecessor.
func (c *scriptedCluster) reassignAccounts(version protocol.Version) {
	epoch := application.Epoch{Version: int(version), MemberCount: replicaCount, RetiredMembers: []int{0}}
	for _, key := range c.directories[0].Cluster.ToProtocol().ClientKeys {
		epoch.Keys = append(epoch.Keys, application.Key{Member: int(key.Member)})
	}
	c.ledger.BeginEpoch(epoch)
	c.ledger.ApplyMotion(application.Context{Time: c.chain.GetTime()}, application.Motion{"reassign-accounts", "0", "2"})
}

// addPredecessor tells the gateway that member 0 has left after block lastSequence.
func (c *caller) addPredecessor(lastSequence protocol.Sequence) {
	read := payment.Result{CreditorMember: 0, LastSequence: uint64(lastSequence)}
	require.NoError(c.t, c.gateway.returns.Predecessors.AddResult(payment.AppendResult(nil, read)))
}

func TestSuccessorRepeatsAPaymentBeforeItsPollUnderVersion5(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version5)
	former, early, late := cluster.startPayer(), newPayment("early", "1"), newPayment("late", "1")
	former.requireOutcomes("settled settled", early, late)
	former.stop()
	successor := cluster.startGateway(2)
	lastSequence := successor.requireSettled(newSuccessorPayment("own")).Sequence
	cluster.reassignAccounts(protocol.Version5)
	outcome := successor.submitPayment(early, http.StatusOK)
	successor.addPredecessor(lastSequence)
	successor.requireOutcomes("repeated", late)
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { requireNoNewSettlement(t, outcome) })
}

func TestResendWithALaterDateWaitsForTheIndexOfAPredecessor(t *testing.T) {
	cluster := newScriptedCluster(t)
	former := cluster.startPayer()
	sequence := former.requireSettled(cluster.newDatedPayment("early", 0)).Sequence
	original := cluster.newDatedPayment("late", 0)
	former.requireSettled(original)
	former.stop()
	cluster.missingSequence.Store(uint64(sequence))
	cluster.reassignAccounts(protocol.MaxVersion)
	successor := cluster.startSuccessor()
	cluster.advanceDays(1)
	var outcome api.Outcome
	require.WaitUntil(t, time.Minute, "the resend has an outcome", func() bool {
		return successor.client.Call(t.Context(), http.MethodPost, "/v1/payments?timeout_ms=1000", cluster.newDatedPayment("early", 0), &outcome) == nil
	})
	cluster.missingSequence.Store(0)
	require.Equal(t, successor.startPayment(api.NewPaymentRequest, original)().Repeated, true)
	// An attempt that timed out may have executed, so only the position shows whose outcome this is.
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { require.Equal(t, outcome.Sequence, sequence) })
}

func TestNewGatewayDoesNotRejectASettledPaymentBeforeTheMotion(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, early, late := cluster.startPayer(), newPayment("early", "1"), newPayment("late", "1")
	former.requireOutcomes("settled settled", early, late)
	successor := cluster.startGateway(2)
	outcome := successor.submitPayment(early, http.StatusOK)
	successor.addPredecessor(cluster.chain.GetLastSequence())
	successor.requireOutcomes("repeated", late)
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { require.Equal(t, outcome.Status, payment.StatusSettled) })
}

func TestNewGatewayRefusesTheCursorOfAPredecessorBeforeTheMotion(t *testing.T) {
	cluster := newScriptedCluster(t)
	former, payer := cluster.startPayer(), cluster.startGateway(1)
	payer.requireSettled(newIncomingPayment("read", 1))
	_, end := former.readStream("incoming=true")
	payer.requireSettled(newIncomingPayment("unread", 1))
	path := "/v1/stream/page?incoming=true&cursor=" + end.Cursor
	successor := cluster.startGateway(2)
	successor.waitUntilReady()
	response := successor.sendRequest(http.MethodGet, path, nil)
	successor.readValidResponse(response)
	successor.addPredecessor(cluster.chain.GetLastSequence())
	successor.requireError(http.MethodGet, path, nil, http.StatusBadRequest, api.CodeInvalidCursor, "former member 0")
	knownbug.ExpectFailure(t, "W3003", func(t testing.TB) { require.Equal(t, response.StatusCode, http.StatusBadRequest) })
}
