package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func (c governedCluster) hasCheckpoint(member int) bool {
	connection, err := client.Open(c.getPath(member))
	require.NoError(c.t, err)
	defer connection.Close()
	isZero, err := checkpoint.NewLedger(connection).SwapHash(c.t.Context(), protocol.Hash{}, protocol.Hash{})
	require.NoError(c.t, err)
	return !isZero
}

func TestSuspensionVoidsTheCheckpointAndTheOutboxSignatureButRotationDoesNot(t *testing.T) {
	c := startGovernedCluster(t, 0)
	restartWith := func(settings string) {
		require.NoError(t, errors.Join(c.Stop(3), os.WriteFile(c.getPath(3, config.SettingsFileName), []byte(settings), 0o600), c.Start(3)))
		c.waitForVoters(0, 1, 2, 3)
	}
	outcome := c.submitPayment(3, "before", 3, 0)
	restartWith(fmt.Sprintf("[gateway]\ncheckpoint_directory = %q\ncheckpoint_interval = '1s'\n", t.TempDir()))
	require.WaitUntil(t, testTimeout, "a checkpoint is committed", func() bool { return c.hasCheckpoint(3) })
	restartWith("")
	c.runCommand(3, "keys rotate")
	require.Equal(t, c.hasCheckpoint(3), true)

	c.waitForVoters(0, 1, 2, 3)
	c.decideProposal("suspend 3", 0, 1, 2)
	c.Kill(3)
	backupPath := filepath.Join(t.TempDir(), "gateway")
	require.NoError(t, errors.Join(os.CopyFS(backupPath, os.DirFS(c.getPath(3, "data", "gateway"))), os.RemoveAll(c.getPath(3))))
	c.runCommand(3, fmt.Sprint("setup keys --name member-3 --host 127.0.0.1 --base-port ", reserveBasePort(t, 1)))
	c.decideProposal("keys 3 "+c.getPath(3, config.DescriptorFileName), 0, 1, 2)
	c.runCommand(3, fmt.Sprintf("setup join --cluster %s/cluster.toml --fingerprint %s", c.Directory, c.Config.Fingerprint))
	require.Equal(t, c.hasCheckpoint(3), false)
	require.NoError(t, errors.Join(os.CopyFS(c.getPath(3, "data", "gateway"), os.DirFS(backupPath)), c.Start(3)))
	require.Equal(t, c.submitPayment(3, "before", 3, 0), outcome)
	logged, err := os.ReadFile(c.GetLogPath(3))
	require.NoError(t, err)
	requireContains(t, string(logged), "verifying an outbox that its key has not signed")
}
