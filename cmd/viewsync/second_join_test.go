package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// repeatJoin reduces the directories of ids to the files that precede a join, and runs setup join in each.
func repeatJoin(t *testing.T, cluster *localcluster.Cluster, ids ...int) {
	for _, id := range ids {
		path := config.GetReplicaPath(cluster.Directory, id)
		require.NoError(t, os.RemoveAll(filepath.Join(path, config.DataDirectoryName)))
		require.NoError(t, os.Remove(filepath.Join(path, config.ClusterFileName)))
		requireSuccess(t, "setup", "join", "--dir", path, "--cluster", filepath.Join(cluster.Directory, config.ClusterFileName),
			"--fingerprint", cluster.Config.Fingerprint.String())
	}
}

// waitForReasonWithoutVoting waits until the status of each of ids has a reason with expected, and fails if one votes.
func waitForReasonWithoutVoting(t *testing.T, cluster *localcluster.Cluster, expected string, ids ...int) {
	t.Helper()
	_, err := cluster.WaitUntil(newTestContext(t), ids, func(samples []localcluster.Sample) (err error) {
		for _, sample := range samples {
			if sample.Voting {
				t.Fatalf("%s; expected no vote", &sample)
			}
			if !strings.Contains(sample.Reason, expected) {
				err = fmt.Errorf("%s; expected a reason with %q", &sample, expected)
			}
		}
		return err
	})
	require.NoError(t, err)
}

func startAndCommitBlocks(t *testing.T, cluster *localcluster.Cluster, ids ...int) {
	t.Helper()
	require.NoError(t, cluster.Start(ids...))
	_, err := cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
	paymentsPath := writeTemporaryFile(t, "id,debtor,creditor,amount\nfirst,ZZ66000000000000000000,ZZ39000000000000000001,0.01\n")
	requireContains(t, requireSuccess(t, "submit", "--dir", config.GetReplicaPath(cluster.Directory, 0), paymentsPath), "first,settled,")
}

func TestSecondJoinsCommitNoOtherFirstBlock(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, 4)
	startAndCommitBlocks(t, cluster, 0, 1, 2)
	require.NoError(t, cluster.Stop(0, 1, 2))
	repeatJoin(t, cluster, 0, 1)

	require.NoError(t, cluster.Start(0, 1, 3))
	waitForReasonWithoutVoting(t, cluster, "or an earlier release ran setup keys; waiting for every voter", 0, 1)
	require.NoError(t, cluster.Start(2))
	waitForReasonWithoutVoting(t, cluster, "the disk lost votes", 0, 1)
}

func TestUnverifiedGenesisLogsStartANewClusterOnceAllVotersRun(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, 4)
	repeatJoin(t, cluster, cluster.ListIDs()...)
	startAndCommitBlocks(t, cluster, cluster.ListIDs()...)

	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	startAndCommitBlocks(t, cluster, 0, 1, 2)
}

func TestLateUnverifiedGenesisLogRecoversWhileAVoterIsAbsent(t *testing.T) {
	t.Parallel()
	cluster := createCluster(t, 6)
	repeatJoin(t, cluster, 4)
	startAndCommitBlocks(t, cluster, 0, 1, 2, 3)
	startAndCommitBlocks(t, cluster, 4)
}

func TestFirstJoinsNeedOnlyAQuorum(t *testing.T) {
	t.Parallel()
	directories, assemblerDirectory := formCluster(t, 4, "account,member,balance\nA0,0,1\nA1,1,1\nA2,2,1\nA3,3,1\n")
	runReplica, err := getOwnReplicaCommand()
	require.NoError(t, err)
	cluster, err := localcluster.Open(assemblerDirectory, localcluster.Options{
		Command: func(id int, _ string) []string { return runReplica(id, directories[id]) },
	})
	require.NoError(t, err)
	defer cluster.Close()
	require.NoError(t, cluster.Start(0, 1, 2))
	_, err = cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
}
