package main

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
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

func waitUntilGatewayPays(c governedCluster, gateway *gatewayProcess) {
	require.WaitUntil(c.t, testTimeout, "the gateway has settled a payment", func() bool {
		token, err := os.ReadFile(filepath.Join(gateway.path, config.GatewayTokenFileName))
		require.NoError(c.t, err)
		response, err := http.DefaultClient.Do(newPaymentRequest(c.t.Context(), gateway.url+"/v1/payments", strings.TrimSpace(string(token)), 0, 0))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// requireRotationRefused makes gateway the paying one, and expects the refusal of a rotation of member 0.
func requireRotationRefused(c governedCluster, gateway *gatewayProcess) {
	const message = "cannot load the next gateway key"
	waitUntilGatewayPays(c, gateway)
	result := runViewsync(c.t, c.getArguments(0, "keys rotate")...)
	if result.exitCode == 0 || !strings.Contains(result.stderr, message) {
		c.t.Fatalf("the result of the rotation is %+v, expected a failure with %q", result, message)
	}
}

func TestRotationIsRefusedWhileAGatewayThatHasNotPaidCannotLoadTheNextKey(t *testing.T) {
	t.Parallel()
	c, _, _ := startGatewayWithUnloadableNextKey(t)
	result := runViewsync(t, c.getArguments(0, "keys rotate")...)
	knownbug.ExpectFailure(t, "H2038", func(t testing.TB) { require.Equal(t, result.exitCode != 0, true) })
}

func TestRotationIsRefusedWhileASeparateGatewayCannotLoadTheNextKey(t *testing.T) {
	t.Parallel()
	c, gateway, hasProblem := startGatewayWithUnloadableNextKey(t)
	requireRotationRefused(c, gateway)
	appendKeyCommands(t, gateway.path, rot13Script, rot13Script)
	require.WaitUntil(t, testTimeout, "the gateway has loaded the key", func() bool { return !hasProblem() })
	c.runCommand(0, "keys rotate")
}

func TestPayingGatewayThatRefusesARotationCanBeLockedOut(t *testing.T) {
	t.Parallel()
	c, gateway, _ := startGatewayWithUnloadableNextKey(t)
	requireRotationRefused(c, gateway)
	c.runCommand(0, "keys rotate --ignore-gateway")
}

func TestRotationWaitsForASlowLoadCommandOfThePayingGateway(t *testing.T) {
	t.Parallel()
	c, gateway, _ := startGatewayWithUnloadableNextKey(t)
	waitUntilGatewayPays(c, gateway)
	markerPath := filepath.Join(t.TempDir(), "loading")
	appendKeyCommands(t, gateway.path, rot13Script, "touch "+markerPath+"; sleep 6; "+rot13Script)
	require.WaitUntil(t, testTimeout, "the load has begun", func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	})
	c.runCommand(0, "keys rotate")
}
