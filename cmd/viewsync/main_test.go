package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const (
	// testTimeout bounds a test that hangs. It is not a speed goal.
	testTimeout = 3 * time.Minute
	// rejoinPromise is the time within which a reconnected replica must rejoin.
	rejoinPromise = 10 * time.Second
)

// TestMain lets the test binary act as viewsync, so the tests start real processes without a build step.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		main()
	}
	m.Run()
}

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// newViewsyncCommand returns a command that is killed at the end of the test.
func newViewsyncCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(newTestContext(t), executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func runViewsync(t *testing.T, arguments ...string) commandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := newViewsyncCommand(t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Fatal(err)
	}
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// requireSuccess runs viewsync and returns its standard output.
func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	result := runViewsync(t, arguments...)
	if result.exitCode != 0 {
		t.Fatalf("viewsync %v exited with code %d: %s%s", arguments, result.exitCode, result.stdout, result.stderr)
	}
	return result.stdout
}

// requireFailure runs viewsync and expects exit code 1 with one line on standard error, log records
// aside, that contains expected.
func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	result := runViewsync(t, arguments...)
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(result.stderr)), func(line string) bool { return strings.HasPrefix(line, "time=") })
	if result.exitCode != 1 || len(lines) != 1 || !strings.Contains(lines[0], expected) {
		t.Errorf("viewsync %v exited with code %d and %q, expected code 1 and one line containing %q",
			arguments, result.exitCode, result.stderr, expected)
	}
}

func requireContains(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Errorf("output does not contain %q:\n%s", expected, text)
		}
	}
}

// reserveBasePort returns the first of the free ports for replicaCount replicas.
func reserveBasePort(t testing.TB, replicaCount int) int {
	t.Helper()
	ports, err := localcluster.ReservePorts(replicaCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.BasePort
}

// createCluster initializes a cluster with frequent checkpoints and starts nothing.
func createCluster(t *testing.T, replicaCount int) *localcluster.Cluster {
	t.Helper()
	return createClusterWithJoiners(t, replicaCount, 0)
}

func createClusterWithJoiners(t *testing.T, replicaCount, joinerCount int) *localcluster.Cluster {
	t.Helper()
	return createClusterWithOptions(t, newTestInitOptions(replicaCount), joinerCount)
}

func newTestInitOptions(replicaCount int) config.InitOptions {
	options := config.NewInitOptions(replicaCount)
	options.AccountCount = 10_000
	options.Checkpoint.IntervalBytes = 256 << 10
	return options
}

func createClusterWithOptions(t *testing.T, options config.InitOptions, joinerCount int) *localcluster.Cluster {
	t.Helper()
	command, err := getOwnReplicaCommand()
	require.NoError(t, err)
	cluster, err := localcluster.CreateTemporary(options, localcluster.Options{Command: command, JoinerCount: joinerCount})
	require.NoError(t, err)
	t.Cleanup(func() {
		checkReplicaExits(t, cluster.Cluster)
		require.NoError(t, cluster.Remove())
	})
	return cluster.Cluster
}

// checkReplicaExits fails the test if a replica exited by itself. After any failure it prints the end of each log.
func checkReplicaExits(t testing.TB, cluster *localcluster.Cluster) {
	const tailLineCount = 25
	if err := cluster.CheckProcesses(); err != nil {
		t.Error(err)
	}
	if !t.Failed() {
		return
	}
	for _, id := range cluster.ListIDs() {
		if log, err := os.ReadFile(cluster.GetLogPath(id)); err == nil {
			lines := strings.Split(string(log), "\n")
			fmt.Fprintf(t.Output(), "log of replica %d:\n%s\n", id, strings.Join(lines[max(0, len(lines)-tailLineCount):], "\n"))
		}
	}
}

// startCluster returns a cluster whose replicas are all active.
func startCluster(t *testing.T, replicaCount int) *localcluster.Cluster {
	t.Helper()
	cluster := createCluster(t, replicaCount)
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	_, err := cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
	return cluster
}
