package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/membership"
	"mirova.example/viewsync/payment"
)

func TestRotationUnderLoadLosesNoAnswerAndRetiresTheOldKey(t *testing.T) {
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	oldKey, err := config.ReadPrivateKey(c.getPath(0, config.ClientKeyFileName))
	require.NoError(t, err)
	// Each rotation orders one handover.
	const rotationCount = 8
	runWithLoadAndInstructions(ctx, t, c.Cluster, rotationCount, func(context.Context) error {
		for member := range rotationCount {
			requireContains(t, c.runCommand(member%4, "keys rotate"), fmt.Sprint("in epoch ", member+1), "back up")
		}
		return nil
	})
	requireVoting(ctx, t, c.Cluster, 0)

	newKey, err := config.ReadPrivateKey(c.getPath(0, config.ClientKeyFileName))
	require.NoError(t, err)
	for key, expected := range map[string]error{string(oldKey): client.ErrKeyRetired, string(newKey): nil} {
		member, err := client.New(c.Config, []byte(key))
		require.NoError(t, err)
		_, err = member.OpenSession(ctx, client.SessionOptions{})
		member.Close()
		require.ErrorIs(t, err, expected)
	}
}

func TestPaymentsExecuteOnceAcrossRotations(t *testing.T) {
	const rowCount = 30_000
	c := startGovernedCluster(t, 0)
	var file strings.Builder
	file.WriteString("id,debtor,creditor,amount,reference\n")
	for index := range rowCount {
		fmt.Fprintf(&file, "p%d,%s,%s,0.01,\n", index, payment.GenerateAccount(0, 4).ID, payment.GenerateAccount(1, 4).ID)
	}
	submission, firstOutput := "submit "+writeTemporaryFile(t, file.String()), make(chan string, 1)
	c.submitPayment(0, "claim", 0, 1)
	go func() { firstOutput <- runViewsync(t, c.getArguments(0, submission)...).stdout }()
	for range 4 {
		c.runCommand(0, "keys rotate")
	}
	require.Equal(t, strings.Count(<-firstOutput, ",settled,"), rowCount)
	c.runCommand(0, "keys rotate")
	require.NoError(t, c.Stop(0))
	require.NoError(t, os.RemoveAll(c.getPath(0, config.DataDirectoryName)))
	require.NoError(t, c.Start(0))
	require.Equal(t, strings.Count(c.runCommand(0, submission), ",settled,"), rowCount)
	require.Equal(t, strings.Count(c.runCommand(1, "export payments"), ",settled,"), rowCount+1)
}

func TestInterruptedRotationLosesNoKey(t *testing.T) {
	c := startGovernedCluster(t, 0)
	backup := filepath.Join(t.TempDir(), "backup")
	names := []string{config.ReplicaKeyFileName, config.ClientKeyFileName, config.GatewayKeyFileName}
	require.NoError(t, os.Mkdir(backup, 0o700))
	for _, name := range names {
		require.NoError(t, os.Link(c.getPath(3, name), filepath.Join(backup, name)))
	}
	// An interruption while the keys are written leaves some of them.
	c.runCommand(3, "keys rotate --prepare")
	require.NoError(t, os.Remove(c.getPath(3, config.GatewayKeyFileName+config.NextKeySuffix)))
	c.Kill(3)
	requireContains(t, c.runCommand(3, "keys rotate"), "in epoch 1")

	// One after the cluster has accepted them leaves no proof, or some keys that are not installed.
	for installedCount := range names {
		c.Kill(3)
		for _, name := range names[installedCount:] {
			require.NoError(t, os.Rename(c.getPath(3, name), c.getPath(3, name+config.NextKeySuffix)))
			require.NoError(t, os.Link(filepath.Join(backup, name), c.getPath(3, name)))
		}
		if installedCount == 0 {
			require.NoError(t, os.Remove(c.getPath(3, config.EpochsFileName)))
		}
		require.NoError(t, c.Start(3))
		c.waitForVoters(0, 3)
		requireContains(t, c.submitPayment(3, fmt.Sprint("p", installedCount), 3, 0), "settled")
		// Other hosts may hold these keys and no later ones.
		requireFailure(t, "no key was replaced", c.getArguments(3, "keys rotate")...)
		requireContains(t, c.runCommand(3, "members list"), "Epoch 1,")
	}
	requireContains(t, c.runCommand(3, "keys rotate"), "in epoch 2")

	c.Kill(3)
	require.NoError(t, os.Rename(filepath.Join(backup, names[0]), c.getPath(3, names[0])))
	requireFailure(t, "holds a retired key", c.getArguments(3, "replica")...)
}

func TestRotationAfterAnInterruptedOneRetiresEveryEarlierKey(t *testing.T) {
	for name, isInForce := range map[string]bool{"in force": true, "not submitted": false} {
		t.Run(name, func(t *testing.T) {
			c, ctx := startGovernedCluster(t, 0), newTestContext(t)
			member, err := membership.Open(ctx, c.getPath(3))
			require.NoError(t, err)
			member.Close()
			require.ErrorIs(t, member.RotateKeys(ctx), client.ErrSessionClosed)
			leakedKey, err := config.ReadPrivateKey(c.getPath(3, config.GatewayKeyFileName+config.NextKeySuffix))
			require.NoError(t, err)
			if isInForce {
				// A copy of the keys submits the rotation, as the interrupted command could have.
				copyPath := t.TempDir()
				keyPaths, err := filepath.Glob(c.getPath(3, "*.key*"))
				require.NoError(t, err)
				for _, path := range append(keyPaths, c.getPath(3, config.ClusterFileName), c.getPath(3, config.DescriptorFileName)) {
					require.NoError(t, os.Link(path, filepath.Join(copyPath, filepath.Base(path))))
				}
				requireFailure(t, "keys are now in force", "keys", "rotate", "--dir", copyPath)
			}
			c.runCommand(3, "keys rotate")
			holder, err := client.New(c.Config, leakedKey)
			require.NoError(t, err)
			defer holder.Close()
			_, err = holder.OpenSession(ctx, client.SessionOptions{})
			require.ErrorIs(t, err, client.ErrKeyRetired)
			requireContains(t, c.submitPayment(3, "p", 3, 0), "settled")
		})
	}
}

func TestRefusedSecondRotationReportsTheFirstAndLeavesNoNextKey(t *testing.T) {
	const ownChangeLimit = 8
	c, ctx := startGovernedCluster(t, 0), newTestContext(t)
	member, err := membership.Open(ctx, c.getPath(3))
	require.NoError(t, err)
	for range ownChangeLimit - 1 {
		require.NoError(t, member.RotateKeys(newTestContext(t)))
	}
	member.Close()
	require.ErrorIs(t, member.RotateKeys(newTestContext(t)), client.ErrSessionClosed)
	for _, expected := range []string{"back up everything", "the cluster refused"} {
		requireFailure(t, expected, c.getArguments(3, "keys rotate")...)
		requireContains(t, c.runCommand(3, "members list"), "Epoch 8,")
		nextPaths, err := filepath.Glob(c.getPath(3, "*"+config.NextKeySuffix))
		require.NoError(t, err)
		require.Equal(t, len(nextPaths), 0)
	}
	requireContains(t, c.submitPayment(3, "p", 3, 0), "settled")
}

func TestEmptyDiskRejoinsFromGenesisThroughOnePeer(t *testing.T) {
	c := startGovernedCluster(t, 0)
	c.runCommand(3, "keys rotate")
	c.Kill(3)
	basePort, moved := reserveBasePort(t, 3), config.Addresses{}
	for member := range 3 {
		moved = config.NewAddresses(config.LoopbackHost, basePort+config.PortsPerReplica*member)
		c.runCommand(member, "keys rotate")
		c.runCommand(member, "members announce "+moved.PeerAddress+" "+moved.ClientAddress)
		require.NoError(t, c.Stop(member))
		require.NoError(t, c.Start(member))
		c.waitForVoters(0, 1, 2)
	}
	require.NoError(t, os.RemoveAll(c.getPath(3, config.DataDirectoryName)))
	require.NoError(t, os.Remove(c.getPath(3, config.EpochsFileName)))
	// Without its peer address, the replica cannot learn the epochs from the peers that dial it.
	addresses, err := config.LoadListenAddresses(c.getPath(3))
	require.NoError(t, err)
	occupied, err := net.Listen("tcp", addresses.Peer)
	require.NoError(t, err)
	requireWaitingReplica(t, c.Cluster, 3, "no replica answered")
	require.NoError(t, occupied.Close())
	requireContains(t, c.runCommand(3, "members proposals --peer "+moved.PeerAddress), moved.PeerAddress)
	startProcess(t, newViewsyncCommand(t, c.getArguments(3, "replica --peer "+moved.PeerAddress)...))
	c.waitForVoters(0, 3)
	c.Kill(0)
	requireContains(t, c.submitPayment(3, "p", 3, 0), "settled")
}
