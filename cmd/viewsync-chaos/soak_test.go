package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/soak"
)

// A run of seconds is too short for the verdicts on growth.
func TestShortSoakKeepsEveryPromise(t *testing.T) {
	outputDirectory, dataDirectory := t.TempDir(), t.TempDir()
	t.Setenv("TMPDIR", dataDirectory)
	output, errorOutput, runErr := runProgram("soak", "--duration=8s", "--rate=5000", "--accounts=20000", "--rounds=3", "--output-dir", outputDirectory)
	var result soak.Result
	if encoded, err := os.ReadFile(filepath.Join(outputDirectory, "result.json")); err != nil || json.Unmarshal(encoded, &result) != nil {
		t.Fatalf("the run left no result: %v\n%s", runErr, errorOutput)
	}
	if counts := result.Counts; result.Failure != "" || len(result.Violations) > 0 || result.DayCount < 21 || counts.Matched == 0 || counts.Repeated+counts.Expired == 0 {
		t.Fatalf("expected three windows of checked payments and retries:\n%s", output)
	}
	require.Equal(t, runErr == nil, result.Err() == nil)
	for _, name := range []string{"throughput", "p99", "gateway-disk", "replica-restart", "empty-disk-rejoin", "gateway-takeover"} {
		_, err := os.Stat(filepath.Join(outputDirectory, name+".svg"))
		require.NoError(t, err)
	}
	if entries, err := os.ReadDir(dataDirectory); err != nil || len(entries) > 0 || countProcesses(dataDirectory) > 0 {
		t.Errorf("files %v and %d processes remain, error %v", entries, countProcesses(dataDirectory), err)
	}
}
