package main

import (
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestStatusRefusesARestartWhileTheOthersCannotReachEachOther(t *testing.T) {
	checkRestart := func(ids []int, unreachableFromLast ...int) error {
		status := localcluster.Status{Quorum: 3, AvailableCount: 4}
		for range 4 {
			status.Replicas = append(status.Replicas, admin.Replica{Condition: admin.ConditionAvailable, Claim: &admin.Claim{}})
		}
		status.Replicas[3].Claim.UnreachableVoters = unreachableFromLast
		target := statusTarget{cluster: &config.Cluster{Replicas: make([]config.Replica, 4)}, ids: ids}
		return newStatusReport(target, []localcluster.Sample{{Status: status}}, 0).checkRestart()
	}
	own, all := []int{0}, []int{0, 1, 2, 3}
	require.NoError(t, checkRestart(all))
	require.NoError(t, checkRestart(own, 0))
	require.ErrorContains(t, checkRestart(own, 1, 2), "would be 2")
	require.ErrorContains(t, checkRestart(all, 0), "would be 2")
}
