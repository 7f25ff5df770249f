package main

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// requireWaitingReplica starts replica id, expects /readyz to name cause, and expects exit code 0 after an interrupt.
func requireWaitingReplica(t *testing.T, cluster *localcluster.Cluster, id int, cause string) {
	t.Helper()
	command := newViewsyncCommand(t, "replica", "--dir", config.GetReplicaPath(cluster.Directory, id))
	startProcess(t, command)
	waitForReadiness(t, cluster, id, http.StatusServiceUnavailable, cause)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
}

// saveRemovalProof stores an epoch that removes member in the directory of that member alone.
func (c governedCluster) saveRemovalProof(member protocol.MemberID) {
	epochs := protocoltest.AppendEpoch(c.Config.GetEpochs(), c.readReplicaKeys(), func(next *protocol.Configuration) {
		for _, key := range next.ListClientKeys(member) {
			next.ClientKeys[key].IsRetired = true
		}
		next.Members[member].Role = protocol.RoleRetired
	})
	require.NoError(c.t, config.SaveEpochs(c.getPath(int(member)), epochs))
}

func TestRemovedReplicaStopsOnlyOnceAQuorumHasTheProof(t *testing.T) {
	t.Parallel()
	c := governedCluster{createCluster(t, 5), t}
	c.saveRemovalProof(3)
	successors := []int{0, 1, 2}
	require.NoError(t, c.Start(successors...))
	requireExit := func() {
		result := runViewsync(t, c.getArguments(3, "replica")...)
		requireContains(t, result.stderr, "has left the cluster")
		require.Equal(t, result.exitCode, exitCodePermanent)
	}
	requireExit()
	require.WaitUntil(t, testTimeout, "the successors are in epoch 1", func() bool {
		return !slices.ContainsFunc(c.GetSamples(t.Context(), successors), func(sample localcluster.Sample) bool { return sample.Epoch != 1 })
	})
	// The next start needs no peer.
	c.Kill(successors...)
	requireExit()
}

func TestFailuresThatARestartWouldRepeatStopTheSupervisor(t *testing.T) {
	t.Parallel()
	c := governedCluster{createCluster(t, 5), t}
	c.saveRemovalProof(3)
	require.NoError(t, os.WriteFile(c.getPath(3, config.DataDirectoryName, "removed"), nil, 0o600))
	require.NoError(t, os.Chmod(c.getPath(2, config.ReplicaKeyFileName), 0o644))
	for id, test := range []struct{ settings, expected string }{
		{"[gateway]\nadvertise_address = 'gateway.example:7103'", "is not loopback"},
		{"[gateway]\ntls_certificate = 'cluster.toml'\ntls_key = 'gateway.token'", "gateway.tls_certificate"},
		{"", "mode 0644"},
		{"[gateway]\ndisabled = true", "has left the cluster"},
	} {
		require.NoError(t, os.WriteFile(c.getPath(id, config.SettingsFileName), []byte(test.settings), 0o600))
		result := runViewsync(t, c.getArguments(id, "replica")...)
		requireContains(t, result.stderr, test.expected)
		require.Equal(t, result.exitCode, exitCodePermanent)
	}
}

func TestProcessThatWasStoppedDuringItsRemovalExitsAtItsFirstStart(t *testing.T) {
	c := startClusterOfFive(t)
	require.NoError(t, c.Stop(3))
	c.decideProposal("remove 3", 4, 0, 1, 2)
	require.WaitUntil(t, time.Minute, "member 3 is retired", func() bool { return strings.Count(c.listRoles(0), "voter") == 4 })
	for _, command := range []string{"replica", "gateway"} {
		require.NoError(t, os.RemoveAll(c.getPath(3, config.DataDirectoryName, config.EpochsFileName)))
		result := runViewsync(t, c.getArguments(3, command)...)
		requireContains(t, result.stderr, command+" listening", "has left the cluster")
		require.Equal(t, result.exitCode, exitCodePermanent)
	}
}

func TestRemovedReplicaWithoutTheKeyOfItsLastEpochExits(t *testing.T) {
	t.Parallel()
	c, successors := governedCluster{createCluster(t, 5), t}, []int{0, 1, 2, 4}
	require.NoError(t, c.Start(successors...))
	c.waitForVoters(successors...)
	for epoch, proposal := range []string{"suspend 3", "remove 3"} {
		c.decideProposal(proposal, successors...)
		require.WaitUntil(t, testTimeout, proposal+" has begun an epoch", func() bool {
			return !slices.ContainsFunc(c.GetSamples(t.Context(), successors), func(sample localcluster.Sample) bool { return int(sample.Epoch) <= epoch })
		})
	}
	result := runViewsync(t, c.getArguments(3, "replica")...)
	requireContains(t, result.stderr, "replica listening", "has left the cluster")
	require.Equal(t, result.exitCode, exitCodePermanent)
}
