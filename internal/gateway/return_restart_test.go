package gateway

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestDeclaredReturnIDsReplaceTheHistoryOfVersion2(t *testing.T) {
	cluster, original := newScriptedClusterOfVersion(t, protocol.Version2), api.Original{ID: "p"}
	resent := newReturn("a", "1", original)
	cluster.missingSequence.Store(cluster.returnInVersion2Form(resent, cluster.receiveInVersion2()))
	cluster.chain.ActivateVersion(protocol.MaxVersion)
	cluster.advanceDays(windowDays + 1)
	cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
	cluster.directories[0].Settings.Gateway.Version2ReturnIDs = &[]string{resent.ID}
	cluster.startPayer().requireOutcomes("expired_date settled", resent, newReturn("new", "1", original))
}

func TestReturnsOfVersion2AreReadFromHistoryOnlyOnce(t *testing.T) {
	cluster, original := newScriptedClusterOfVersion(t, protocol.Version2), api.Original{ID: "p"}
	resent := newReturn("a", "1", original)
	sequence := cluster.returnInVersion2Form(resent, cluster.receiveInVersion2())
	cluster.chain.ActivateVersion(protocol.MaxVersion)
	payee := cluster.startGateway(0)
	cluster.advanceDays(windowDays + 1)
	cluster.startGateway(2).requireSettled(newIncomingPayment("p", 2))
	payee.waitUntilReady()
	payee.requireOutcomes("settled", newReturn("online", "1", original))
	payee.stop()

	cluster.missingSequence.Store(sequence)
	payee = cluster.startPayer()
	payee.requireOutcomes("settled", newReturn("offline", "1", original))
	outcome := payee.submitBatch(resent)[0]
	require.Equal(t, outcome.Status+" "+outcome.Reason, "unknown expired_date")
	payee.stop()

	// The file without its only ID hash has an invalid signature.
	path := filepath.Join(cluster.directories[0].GetGatewayPath(), "version-2-returns")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-16))
	cluster.startPayer().requireError(http.MethodPost, "/v1/payments?timeout_ms=2000", resent, http.StatusServiceUnavailable, api.CodeUnavailable, "returns of protocol version 2")
}
