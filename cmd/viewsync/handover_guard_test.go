package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

const nextGatewayKeyName = config.GatewayKeyFileName + config.NextKeySuffix

// startClusterWithPrivatePayment returns a cluster in which member 0 has paid member 1, whose replica is stopped.
func startClusterWithPrivatePayment(t *testing.T) governedCluster {
	c := startGovernedCluster(t, 0)
	requireContains(t, runViewsync(t, c.getArguments(0, "submit "+writeTemporaryFile(t, formatPrivateMessage("p")))...).stdout, "p,settled,")
	require.NoError(t, c.Stop(1))
	return c
}

func (c governedCluster) restartAndExport(member int) string {
	require.NoError(c.t, c.Start(member))
	c.waitForVoters(c.ListIDs()...)
	return c.runCommand(member, "export payments")
}

// requireMissingHandover repeats the rotation with arguments until its timeout ends the wait for the handover, and no earlier step.
func requireMissingHandover(t *testing.T, arguments []string) {
	t.Helper()
	require.WaitUntil(t, testTimeout, "the rotation waits for the handover", func() bool {
		result := runViewsync(t, append(arguments, "--timeout", "2s")...)
		require.Equal(t, result.exitCode, 1)
		return strings.Contains(result.stderr, "does not hold the handover")
	})
}

func TestRotationKeepsAGatewayKeyThatItCannotRead(t *testing.T) {
	c := startClusterWithPrivatePayment(t)
	keyPath := c.getPath(1, config.GatewayKeyFileName)
	requireRefusal := func(cause string) {
		t.Helper()
		for _, command := range []string{"keys rotate", "keys rotate --prepare", "keys rotate --without-handover"} {
			requireFailure(t, cause, c.getArguments(1, command)...)
		}
		requireContains(t, c.runCommand(0, "members list"), "Epoch 0,")
	}
	require.NoError(t, os.Chmod(keyPath, 0o644))
	requireRefusal("chmod 600")
	require.NoError(t, os.Chmod(keyPath, 0o600))

	movedPath := filepath.Join(t.TempDir(), "moved")
	targetPath := filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Rename(keyPath, movedPath))
	require.NoError(t, os.Symlink(targetPath, keyPath))
	requireRefusal("cannot be followed")
	require.NoError(t, os.WriteFile(targetPath, []byte("damaged"), 0o600))
	requireRefusal("no PEM block")

	require.NoError(t, os.Rename(movedPath, targetPath))
	c.runCommand(1, "keys rotate")
	requireContains(t, c.restartAndExport(1), privateTexts...)
}

func TestRotationWaitsForTheHandoverOfAnAbsentGatewayKey(t *testing.T) {
	c := startClusterWithPrivatePayment(t)
	remoteKeyPath := filepath.Join(t.TempDir(), config.GatewayKeyFileName)
	require.NoError(t, os.Rename(c.getPath(1, config.GatewayKeyFileName), remoteKeyPath))
	requireFailure(t, "lacks the current gateway.key", c.getArguments(1, "keys rotate")...)
	requireContains(t, c.runCommand(0, "members list"), "Epoch 0,")

	c.runCommand(1, "keys rotate --prepare")
	requireMissingHandover(t, c.getArguments(1, "keys rotate"))
	requireMissingHandover(t, c.getArguments(1, "keys rotate"))
	requireMissingHandover(t, c.getArguments(1, "keys rotate --prepare"))
	requireContains(t, c.runCommand(0, "members list"), "Epoch 1,")

	// A handover would disclose the signing scalar of client.key to every gateway of the member.
	requireFailure(t, "it is in force", c.getArguments(1, "keys hand-over "+c.getPath(1, config.ClientKeyFileName+config.NextKeySuffix))...)
	c.runCommand(1, "keys hand-over "+remoteKeyPath)
	requireFailure(t, "their rotation is now complete", c.getArguments(1, "keys rotate")...)
	requireContains(t, c.restartAndExport(1), privateTexts...)
}

func TestRotationReplacesALostGatewayKey(t *testing.T) {
	c := startClusterWithPrivatePayment(t)
	backupPath := filepath.Join(t.TempDir(), config.GatewayKeyFileName)
	require.NoError(t, os.Rename(c.getPath(1, config.GatewayKeyFileName), backupPath))
	c.runCommand(1, "keys rotate --without-handover")
	requireContains(t, c.restartAndExport(1), ",unreadable\n")
	c.runCommand(1, "keys rotate")
	c.runCommand(1, "keys hand-over "+backupPath)
	requireContains(t, c.runCommand(1, "export payments"), privateTexts...)
}

func TestSeparateGatewayOfAParticipantHandsOverItsKey(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, _ := c.admitParticipants()
	remote := participant.copyDirectory()
	participant.kill()
	require.NoError(t, os.Remove(filepath.Join(participant.path, config.GatewayKeyFileName)))
	participant.runCommand("keys rotate --prepare")
	require.NoError(t, os.Link(filepath.Join(participant.path, nextGatewayKeyName), filepath.Join(remote.path, nextGatewayKeyName)))
	participant.runCommand("keys rotate")
	remote.kill()
	requireContains(t, participant.runCommand("statement --date current"), "for opening")
}

func TestRotationWithCopiedNextKeysReportsThatTheirOriginKeepsAccess(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.runCommand(3, "keys rotate --prepare")
	c.Kill(3)
	secondSite := t.TempDir()
	copySelectedFiles(t, c.getPath(3), secondSite, func(string) bool { return true })
	requireSuccess(t, "keys", "rotate", "--prepare", "--dir", secondSite)
	requireFailure(t, "prepared in another directory", "keys", "rotate", "--dir", secondSite)
	requireContains(t, requireSuccess(t, "keys", "rotate", "--dir", secondSite), "in epoch 2")
	requireFailure(t, "retired", c.getArguments(3, "members list")...)
}

func TestNextKeysThatOverwriteThePreparedOnesCountAsCopied(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.runCommand(3, "keys rotate --prepare")
	c.Kill(3)
	secondSite := t.TempDir()
	copySelectedFiles(t, c.getPath(3), secondSite, func(name string) bool { return !config.IsNextKeyFileName(name) })
	requireSuccess(t, "keys", "rotate", "--prepare", "--dir", secondSite)
	copySelectedFiles(t, c.getPath(3), secondSite, config.IsNextKeyFileName)
	requireFailure(t, "prepared in another directory", "keys", "rotate", "--dir", secondSite)
}

// H3747
func TestRotationSucceedsBesideNextKeysThatAreRetired(t *testing.T) {
	c := startGovernedCluster(t, 0)
	participant, _, _ := c.admitParticipants()
	for _, firstSite := range []string{c.getPath(3), participant.path} {
		secondSite := t.TempDir()
		requireSuccess(t, "keys", "rotate", "--prepare", "--dir", firstSite)
		copySelectedFiles(t, firstSite, secondSite, config.IsNextKeyFileName)
		for range 2 {
			requireSuccess(t, "keys", "rotate", "--dir", firstSite)
		}
		copySelectedFiles(t, firstSite, secondSite, func(string) bool { return true })
		requireSuccess(t, "keys", "rotate", "--dir", secondSite)
		kept, err := filepath.Glob(filepath.Join(secondSite, "*.key.retired-*"))
		require.NoError(t, err)
		require.Equal(t, len(kept), 3)
	}
}

// copySelectedFiles keeps the inode of a file that exists in destination, as cp does.
func copySelectedFiles(t *testing.T, source, destination string, isSelected func(name string) bool) {
	entries, err := os.ReadDir(source)
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.Type().IsRegular() && isSelected(entry.Name()) {
			content, err := os.ReadFile(filepath.Join(source, entry.Name()))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(destination, entry.Name()), content, 0o600))
		}
	}
}

func TestHistoryFromBeforeAHandoverHidesNoDetails(t *testing.T) {
	c := startClusterWithPrivatePayment(t)
	backupPath := filepath.Join(t.TempDir(), config.GatewayKeyFileName)
	require.NoError(t, os.Rename(c.getPath(1, config.GatewayKeyFileName), backupPath))
	c.runCommand(1, "keys rotate --without-handover")
	c.restartAndExport(1)
	c.waitForVoters(c.ListIDs()...)
	require.NoError(t, c.Stop(1))
	c.runCommand(1, "keys hand-over "+backupPath)
	offline := runViewsync(t, c.getArguments(1, "export payments --offline")...)
	require.NoError(t, c.Start(1))
	c.waitForVoters(c.ListIDs()...)
	requireContains(t, c.runCommand(1, "export payments"), privateTexts...)
	knownbug.ExpectFailure(t, "W3743", func(t testing.TB) { require.Equal(t, strings.Contains(offline.stdout, ",unreadable\n"), false) })
}
