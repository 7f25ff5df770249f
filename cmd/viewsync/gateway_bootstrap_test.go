package main

import (
	"fmt"
	"io"
	"net/http"
	"strings"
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

func TestSeparateGatewayWithARotatedKeyWaitsForTheReplicas(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.runCommand(0, "keys rotate")
	gateway := createGatewayDirectory(t, c.Cluster, 0)
	c.waitForVoters(0, 1, 2, 3)
	c.Kill(0, 1, 2, 3)
	adminAddress := fmt.Sprint("127.0.0.1:", reserveBasePort(t, 1))
	startProcess(t, newViewsyncCommand(t, "gateway", "--dir", gateway.path, "--admin-address", adminAddress))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+adminAddress+"/readyz", nil)
	require.NoError(t, err)
	require.WaitUntil(t, rejoinPromise, "the gateway reports why it waits", func() bool {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && response.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(body), "no replica answered")
	})
	require.NoError(t, c.Start(1, 2, 3))
	gateway.waitUntilServing()
}
