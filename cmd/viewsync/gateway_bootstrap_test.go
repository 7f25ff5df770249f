package main

import (
	"net/http"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// waitUntilServing waits until the directory has the epochs with its keys, and the gateway answers its token.
func (g *gatewayProcess) waitUntilServing() {
	require.WaitUntil(g.t, rejoinPromise, "the gateway serves its status", func() bool {
		_, client, err := (&gatewayOptions{directoryPath: g.path}).openGateway()
		if err != nil {
			return false
		}
		defer client.Close()
		return client.Call(g.t.Context(), http.MethodGet, "/v1/status", nil, &gatewayStatus{}) == nil
	})
}

func TestSeparateGatewayOfAnAddedMemberStarts(t *testing.T) {
	c := startGovernedCluster(t, 1)
	c.decideProposal("add-observer "+c.getPath(4, config.DescriptorFileName), 0, 1, 2)
	gateway := createGatewayDirectory(t, c.Cluster, 4)
	gateway.start()
	gateway.waitUntilServing()
}
