package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

func TestGatewayReportsANextKeyThatItCannotLoad(t *testing.T) {
	t.Parallel()
	c := governedCluster{startClusterWithSeparateGateway(t), t}
	gateway := startGatewayProcess(t, c.Cluster)
	hasProblem := func() bool {
		return slices.ContainsFunc(gateway.getStatus().Problems, func(problem health.Problem) bool { return problem.Name == "gateway_next_key_unloadable" })
	}
	appendKeyCommands(t, c.getPath(0), rot13Script, rot13Script)
	c.runCommand(0, "keys rotate --prepare")
	require.NoError(t, os.Link(c.getPath(0, nextGatewayKeyName), filepath.Join(gateway.path, nextGatewayKeyName)))
	require.WaitUntil(t, testTimeout, "the gateway reports that it has no load_command", hasProblem)
	appendKeyCommands(t, gateway.path, rot13Script, rot13Script)
	require.WaitUntil(t, testTimeout, "the gateway has loaded the key", func() bool { return !hasProblem() })
}
