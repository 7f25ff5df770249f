package main

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// countReplicaProcesses returns the number of replica processes whose directory is under root.
func countReplicaProcesses(t *testing.T, root string) int {
	t.Helper()
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	processCount := 0
	for _, path := range paths {
		// A process may exit between the listing and the read.
		if commandLine, err := os.ReadFile(path); err == nil && bytes.Contains(commandLine, []byte("\x00replica\x00--dir\x00"+root+"/")) {
			processCount++
		}
	}
	return processCount
}

// startUntilOutput starts command and returns once it has printed a line that contains expected.
func startUntilOutput(t *testing.T, command *exec.Cmd, expected string) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	command.Stdout, command.Stderr = writer, writer
	require.NoError(t, command.Start())
	require.NoError(t, writer.Close())
	var output strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(reader, &output)); lines.Scan(); {
		if strings.Contains(lines.Text(), expected) {
			return
		}
	}
	t.Fatalf("%v ended without printing %q:\n%s", command.Args[1:], expected, output.String())
}

func TestLocalStopsItsReplicas(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	basePort := strconv.Itoa(reserveBasePort(t, 4))
	// The first run initializes the directory and the second one reuses it.
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		command := newViewsyncCommand(t, "local", "--dir", directory, "--base-port", basePort)
		startUntilOutput(t, command, "The cluster is ready")
		if actual := countReplicaProcesses(t, directory); actual != 4 {
			t.Fatalf("%d replica processes, expected 4", actual)
		}
		requireFailure(t, "address already in use", "local", "--dir", t.TempDir(), "--base-port", basePort)
		require.NoError(t, command.Process.Signal(signal))
		if err := command.Wait(); signal == syscall.SIGINT && err != nil {
			t.Errorf("exit after SIGINT: %v", err)
		}
		require.WaitUntil(t, testTimeout, "no replica process is left", func() bool { return countReplicaProcesses(t, directory) == 0 })
	}
	requireFailure(t, "--replicas 4, not 7", "local", "--dir", directory, "--replicas", "7")
}

// newDemoProcess returns a demo command and a check that it left no process and no file.
func newDemoProcess(t *testing.T, replicaCount string) (command *exec.Cmd, checkCleanup func()) {
	temporaryDirectory := t.TempDir()
	command = newViewsyncCommand(t, "demo", "--replicas", replicaCount, "--rate", strconv.Itoa(testRate))
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	return command, func() {
		entries, err := os.ReadDir(temporaryDirectory)
		require.NoError(t, err)
		if processCount := countReplicaProcesses(t, temporaryDirectory); len(entries) > 0 || processCount > 0 {
			t.Errorf("demo left files %v and %d processes", entries, processCount)
		}
	}
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	t.Parallel()
	command, checkCleanup := newDemoProcess(t, "4")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Errorf("demo failed: %v\n%s", err, output)
	}
	requireContains(t, string(output), "Rejoin time", "killed while leading", "Throughput", " 0 wrong", "Latency", "Agreement   passed: all 4 replicas")
	checkCleanup()
}

func TestDemoCleansUpAfterInterrupts(t *testing.T) {
	for _, step := range []string{"Starting", "Paused replicas"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			command, checkCleanup := newDemoProcess(t, "4")
			startUntilOutput(t, command, step)
			require.NoError(t, command.Process.Signal(os.Interrupt))
			if err := command.Wait(); command.ProcessState.ExitCode() != exitCodeInterrupted {
				t.Errorf("demo ended with %v, expected exit code %d", err, exitCodeInterrupted)
			}
			checkCleanup()
		})
	}
}
