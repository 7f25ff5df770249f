package gateway

import (
	"net/http"
	"testing"
	"time"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestGatewayReleasesAnInheritedReservation(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	payer.startPayment(api.NewPaymentRequest, newInstantPayment("p", 5*time.Second))
	require.WaitUntil(t, time.Minute, "the payment is reserved", func() bool { return payee.getPosition().IncomingReservedCount == 1 })
	payer.stop()
	payee.stop()
	epoch := application.Epoch{Version: int(protocol.MaxVersion), MemberCount: replicaCount, RetiredMembers: []int{0}}
	for _, key := range cluster.directories[0].Cluster.ToProtocol().ClientKeys {
		epoch.Keys = append(epoch.Keys, application.Key{Member: int(key.Member)})
	}
	cluster.ledger.BeginEpoch(epoch)
	cluster.ledger.ApplyMotion(application.Context{Time: cluster.chain.GetTime()}, application.Motion{"reassign-accounts", "0", "2"})

	successor := cluster.startSuccessor()
	cluster.waitUntilNoReservationIsLeft(successor)
	require.Equal(t, callEndpoint[api.Account](successor, http.MethodGet, api.GetAccountPath(getAccountID(0)), nil, http.StatusOK).Reserved, "")
	require.Equal(t, successor.listPayments()[0].Reason, "expired")
}
