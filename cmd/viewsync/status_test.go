package main

import (
	"encoding/json"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func getStatusObjects(t *testing.T, directory string) []map[string]any {
	t.Helper()
	var objects []map[string]any
	require.NoError(t, json.Unmarshal([]byte(requireSuccess(t, "status", "--dir", directory, "--json")), &objects))
	return objects
}

func requireFieldValues(t *testing.T, objects []map[string]any, field string, expected ...any) {
	t.Helper()
	var actual []any
	for _, object := range objects {
		actual = append(actual, object[field])
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("field %s has values %v, expected %v", field, actual, expected)
	}
}

// waitForRestartAnswer waits until status --can-restart exits with expectedCode, and returns its output.
func waitForRestartAnswer(t *testing.T, directory string, expectedCode int) string {
	t.Helper()
	var result commandResult
	require.WaitUntil(t, testTimeout, "status --can-restart changes its answer", func() bool {
		result = runViewsync(t, "status", "--dir", directory, "--can-restart")
		return result.exitCode == expectedCode
	})
	return result.stdout
}

func TestStatusAnswersWhetherARestartIsSafe(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	ownDirectory := config.GetReplicaPath(cluster.Directory, 0)

	requireContains(t, waitForRestartAnswer(t, ownDirectory, 0), "claim", "Further failures tolerated: 1.", "Safe to restart replica 0: yes.")
	if result := runViewsync(t, "status", "--dir", ownDirectory, "--can-restart", "--margin", "1"); result.exitCode != exitCodeRestartUnsafe {
		t.Errorf("exit code with --margin 1 is %d, expected %d", result.exitCode, exitCodeRestartUnsafe)
	}
	requireFailure(t, "--margin has no effect", "status", "--dir", ownDirectory, "--json", "--margin", "1")
	require.Equal(t, runViewsync(t, "status", "--dir", ownDirectory, "--json", "--can-replace-disk", "--margin", "1").exitCode, exitCodeRestartUnsafe)
	requireFieldValues(t, getStatusObjects(t, ownDirectory), "source", "direct", "claim", "claim", "claim")
	objects := getStatusObjects(t, cluster.Directory)
	requireFieldValues(t, objects, "id", 0.0, 1.0, 2.0, 3.0)
	requireFieldValues(t, objects, "state", "active", "active", "active", "active")
	for _, field := range []string{
		"voting", "view", "leader", "last_committed", "last_executed", "block_hash", "executed_instructions", "history_complete", "state_transfers",
	} {
		if objects[3][field] == nil {
			t.Errorf("status object has no field %s", field)
		}
	}

	cluster.Kill(3)
	requireContains(t, waitForRestartAnswer(t, ownDirectory, exitCodeRestartUnsafe),
		"unreachable", "Further failures tolerated: 0.", "no, the available replicas would be 2, expected at least 3")
	waitForRestartAnswer(t, cluster.Directory, exitCodeRestartUnsafe)
	_, err := cluster.WaitForView(newTestContext(t), 1) // Replica 3 may have been the leader.
	require.NoError(t, err)
	objects = getStatusObjects(t, cluster.Directory)
	requireFieldValues(t, objects, "state", "active", "active", "active", "unreachable")
	requireFieldValues(t, objects, "voting", true, true, true, false)
	requireFailure(t, "no replica answered", "status", "--dir", config.GetReplicaPath(cluster.Directory, 3), "--can-restart")
}
