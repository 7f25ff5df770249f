package main

import (
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestStatusRefusesADiskReplacementWhileAPeerBackfills(t *testing.T) {
	target := statusTarget{cluster: &config.Cluster{Replicas: make([]config.Replica, 4)}, ids: []int{0}}
	status := localcluster.Status{
		Quorum: 3, AvailableCount: 4, QuorumMargin: 1, HistoryComplete: true,
		Replicas: slices.Repeat([]admin.Replica{{Condition: admin.ConditionAvailable}}, 4),
		History:  admin.History{FirstSequence: 1, LastSequence: 90, ClaimedCopies: 3, AssuredCopies: 2},
	}
	var table strings.Builder
	require.NoError(t, newStatusReport(target, []localcluster.Sample{{Status: status}}, 0).writeTable(&table))
	requireContains(t, table.String(), "Safe to restart replica 0: yes.", "3 claimed, 2 assured, of blocks 1 to 90",
		"Safe to replace the disk of replica 0: no, fewer than 3 replicas other than replica 0 hold blocks 1 to 90.")
}

func TestStatusAnswersWhetherADiskReplacementIsSafe(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	waitForAnswer := func(expectedCode int, expectedText string) {
		require.WaitUntil(t, testTimeout, "status --can-replace-disk prints "+expectedText, func() bool {
			result := runViewsync(t, "status", "--dir", config.GetReplicaPath(cluster.Directory, 0), "--can-replace-disk")
			return result.exitCode == expectedCode && strings.Contains(result.stdout, expectedText)
		})
	}
	waitForAnswer(0, "4 claimed, 3 assured")
	getRemovalCode := func() int {
		return runViewsync(t, "status", "--dir", config.GetReplicaPath(cluster.Directory, 0), "--can-remove").exitCode
	}
	require.WaitUntil(t, testTimeout, "status --can-remove exits with 0", func() bool { return getRemovalCode() == 0 })
	cluster.Kill(3)
	waitForAnswer(exitCodeRestartUnsafe, "3 claimed, 2 assured")
	require.Equal(t, getRemovalCode(), exitCodeRestartUnsafe)
}

func TestRemovalCheckDiscountsTheOwnArchive(t *testing.T) {
	target := statusTarget{cluster: &config.Cluster{Replicas: make([]config.Replica, 4)}, ids: []int{0}}
	status := localcluster.Status{Quorum: 3, AvailableCount: 4, Replicas: slices.Repeat([]admin.Replica{{Condition: admin.ConditionAvailable}}, 4)}
	status.History.IsRedundant, status.History.Archived.IsRedundant, status.History.Archived.LastSequence = true, true, 90
	for copyCount, isSafe := range map[int]bool{1: false, 3: false, 4: true} {
		status.History.Archived.ClaimedCopies = copyCount
		report := newStatusReport(target, []localcluster.Sample{{Status: status}}, 0)
		require.NoError(t, report.checkDiskReplacement())
		require.Equal(t, report.checkRemoval() == nil, isSafe)
		var table strings.Builder
		require.NoError(t, (&statusFlags{canRemove: true}).writeReport(&table, report))
		requireContains(t, table.String(), map[bool]string{true: "Safe to remove replica 0: yes.", false: "Safe to remove replica 0: no, blocks"}[isSafe])
	}
}
