package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
)

// M3405: with one generator for each phase, the end of the first gave every payee the automatic mode.
func TestMeasureMemberKeepsAcceptanceInEveryPhase(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	t.Parallel()
	c := createClusterWithJoiners(t, 4, 0)
	outputDirectory := t.TempDir()
	executable, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(executable, filepath.Join(outputDirectory, "viewsync")))
	startTime := strconv.FormatInt(time.Now().Add(10*time.Second).Unix(), 10)
	var members errgroup.Group
	var memberDirectories []string
	for id := range 4 {
		memberDirectories = append(memberDirectories, filepath.Join(outputDirectory, strconv.Itoa(id)))
		command := exec.CommandContext(t.Context(), "python3", "../../scripts/measure-member", "--binaries", outputDirectory, "--cluster", c.Directory,
			"--id", strconv.Itoa(id), "--data", t.TempDir(), "--output", memberDirectories[id], "--start-at", startTime, "--drain-timeout", "15",
			"--phase-ends", "1", "4", "--", "--instant", "--request-size", "1", "--rate", "50")
		command.Stderr = t.Output()
		members.Go(command.Run)
	}
	require.NoError(t, members.Wait())

	var savedCount, reservedCount, laterPhaseCount int64
	for _, directory := range memberDirectories {
		data, err := os.ReadFile(filepath.Join(directory, "result.json"))
		require.NoError(t, err)
		var result struct {
			bench.Counts
			PhaseHistograms [2][][2]int64 `json:"phase_histograms"`
		}
		require.NoError(t, json.Unmarshal(data, &result))
		savedCount += result.Saved
		reservedCount += result.Reserved
		for _, bar := range result.PhaseHistograms[1] {
			laterPhaseCount += bar[1]
		}
	}
	// Of the 200 payments, 150 are due in the later phase. About 5% are rejected at once, and 1% are left to expire.
	require.Equal(t, savedCount, 200)
	require.Equal(t, reservedCount > 150, true)
	require.Equal(t, laterPhaseCount > 135 && laterPhaseCount <= 150, true)

	summary, err := exec.CommandContext(t.Context(), "python3", append([]string{"../../scripts/summarize-members"}, memberDirectories...)...).CombinedOutput()
	require.NoError(t, err)
	require.Equal(t, strings.Count(string(summary), "median firm, ms: batching"), 2)
}
