package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func startGatewayWithUnloadableNextKey(t *testing.T) (_ governedCluster, _ *gatewayProcess, hasProblem func() bool) {
	c := governedCluster{startClusterWithSeparateGateway(t), t}
	gateway := startGatewayProcess(t, c.Cluster)
	hasProblem = func() bool {
		return slices.ContainsFunc(gateway.getStatus().Problems, func(problem health.Problem) bool { return problem.Name == "gateway_next_key_unloadable" })
	}
	appendKeyCommands(t, c.getPath(0), rot13Script, rot13Script)
	c.runCommand(0, "keys rotate --prepare")
	require.NoError(t, os.Link(c.getPath(0, nextGatewayKeyName), filepath.Join(gateway.path, nextGatewayKeyName)))
	require.WaitUntil(t, testTimeout, "the gateway reports that it has no load_command", hasProblem)
	return c, gateway, hasProblem
}

func TestGatewayReportsANextKeyThatItCannotLoad(t *testing.T) {
	t.Parallel()
	_, gateway, hasProblem := startGatewayWithUnloadableNextKey(t)
	appendKeyCommands(t, gateway.path, rot13Script, rot13Script)
	require.WaitUntil(t, testTimeout, "the gateway has loaded the key", func() bool { return !hasProblem() })
}

func TestRotationIsRefusedWhileASeparateGatewayCannotLoadTheNextKey(t *testing.T) {
	t.Parallel()
	c, _, _ := startGatewayWithUnloadableNextKey(t)
	result := runViewsync(t, c.getArguments(0, "keys rotate")...)
	knownbug.ExpectFailure(t, "H2038", func(t testing.TB) { require.Equal(t, result.exitCode != 0, true) })
}
