package main

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRotationWarnsIfItCannotHandOverTheGatewayKey(t *testing.T) {
	const member = 1
	c := startGovernedCluster(t, 0)
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))...).stdout, "p,settled,")
	require.Equal(t, runViewsync(t, c.getArguments(member, "keys rotate --prepare")...).stderr, "")
	// Only the gateway's host has the key. A running gateway would hand it over by itself.
	require.NoError(t, c.Stop(member))
	remoteKeyPath := filepath.Join(t.TempDir(), config.GatewayKeyFileName)
	require.NoError(t, os.Rename(c.getPath(member, config.GatewayKeyFileName), remoteKeyPath))
	for _, command := range []string{"keys rotate --prepare", "keys rotate"} {
		result := runViewsync(t, c.getArguments(member, command)...)
		require.Equal(t, result.exitCode, 0)
		requireContains(t, result.stderr, "lacks the current gateway.key", "keys hand-over")
	}
	require.NoError(t, c.Start(member))
	c.waitForVoters(c.ListIDs()...)
	requireContains(t, c.runCommand(member, "export payments"), ",sealed\n")

	// A handover would disclose the signing scalar of client.key to every gateway of the member.
	requireFailure(t, "it is in force", c.getArguments(member, "keys hand-over "+c.getPath(member, config.ClientKeyFileName))...)
	c.runCommand(member, "keys hand-over "+remoteKeyPath)
	requireContains(t, c.runCommand(member, "export payments"), privateTexts...)
}
