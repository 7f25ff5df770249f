package gateway

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// The session of a term would send its public references again after the outage, and so possibly after the activation.
func TestDisconnectedGatewayEndsItsTermUnderVersion4(t *testing.T) {
	cluster := newScriptedClusterOfVersion(t, protocol.Version4)
	payer := cluster.startPayer()
	cluster.stopReplica[3]()
	payer.requireSettled(newPayment("p", "1"))
	require.Equal(t, payer.getStatus().ClaimCount, 1)
	cluster.stopReplica[2]()
	cluster.stopReplica[1]()
	require.WaitUntil(t, time.Minute, "the term ends", func() bool { return payer.getStatus().Role != election.RolePaying })
}
