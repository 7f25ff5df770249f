package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// detectionTimeout only ends a test that has already failed.
const detectionTimeout = 30 * time.Second

// getAdminPath returns status code 0 if the replica does not answer.
func getAdminPath(cluster *localcluster.Cluster, id int, path string) (code int, body string) {
	client := http.Client{Timeout: detectionTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + cluster.Config.Replicas[id].AdminAddress + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func waitForReadiness(t *testing.T, cluster *localcluster.Cluster, id, expectedCode int, expectedText string) {
	t.Helper()
	require.WaitUntil(t, detectionTimeout, fmt.Sprintf("/readyz returns %d with %q", expectedCode, expectedText), func() bool {
		code, body := getAdminPath(cluster, id, "/readyz")
		return code == expectedCode && strings.Contains(body, expectedText)
	})
}

func startCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func TestReplicaWithAStalledDiskIsUnavailableToItselfAndItsPeers(t *testing.T) {
	for name, test := range map[string]struct {
		injection string
		hasLoad   bool
	}{
		"held syncs when idle":   {"fdatasync:delay_enter=600s", false},
		"slow writes under load": {"pwrite64:delay_enter=3s", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
			if _, err := exec.LookPath("strace"); err != nil || os.Geteuid() != 0 && len(scope) > 0 && scope[0] != '0' {
				t.Skip("strace is missing or may not attach")
			}
			cluster := startCluster(t, 4)
			peerDirectory := config.GetReplicaPath(cluster.Directory, 0)
			waitForRestartAnswer(t, peerDirectory, 0)
			if test.hasLoad {
				startCommand(t, newViewsyncCommand(t, "bench", "--dir", cluster.Directory, "--rate", "1000", "--duration", "2m"))
			}
			tracer := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-e", "inject="+test.injection, "-p", fmt.Sprint(cluster.GetPID(3)))
			startCommand(t, tracer)

			waitForReadiness(t, cluster, 3, http.StatusServiceUnavailable, "log_stalled")
			requireContains(t, waitForRestartAnswer(t, peerDirectory, exitCodeRestartUnsafe), "Available: 3 of 4")
			_, metrics := getAdminPath(cluster, 3, "/metrics")
			requireContains(t, metrics, `viewsync_problem{problem="log_stalled",severity="critical"} 1`, "viewsync_voting 0")

			require.NoError(t, tracer.Process.Kill())
			waitForReadiness(t, cluster, 3, http.StatusOK, "")
			waitForRestartAnswer(t, peerDirectory, 0)
		})
	}
}

// startWithCustomReplica starts a cluster of 4 whose replica 3 is run by a command that edit has changed.
func startWithCustomReplica(t *testing.T, edit func(*exec.Cmd)) (*localcluster.Cluster, *os.Process) {
	cluster := createCluster(t, 4)
	require.NoError(t, cluster.Start(0, 1, 2))
	command := newViewsyncCommand(t, "replica", "--dir", config.GetReplicaPath(cluster.Directory, 3))
	edit(command)
	startCommand(t, command)
	waitForReadiness(t, cluster, 3, http.StatusOK, "")
	return cluster, command.Process
}

// requireCustomReplicaVotes restarts one peer and stops another, so commits need a new connection to replica 3.
func requireCustomReplicaVotes(t *testing.T, cluster *localcluster.Cluster) {
	cluster.Kill(0, 2)
	require.NoError(t, cluster.Start(0))
	waitForReadiness(t, cluster, 0, http.StatusOK, "")
	requireSuccess(t, "bench", "--dir", cluster.Directory, "--rate", "5000", "--duration", "1s")
	waitForReadiness(t, cluster, 3, http.StatusOK, "")
}

func TestConnectionsBeyondTheFileLimitStopNothing(t *testing.T) {
	const fileLimit = 256
	for name, prefix := range map[string]string{"idle": "", "unfinished": "GET"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startWithCustomReplica(t, func(command *exec.Cmd) { limitOpenFiles(command, fileLimit) })
			entry := cluster.Config.Replicas[3]
			for _, address := range []string{entry.AdminAddress, entry.ClientAddress, entry.PeerAddress, entry.GatewayAddress} {
				for range fileLimit {
					connection, err := net.Dial("tcp", address)
					require.NoError(t, err)
					defer connection.Close()
					_, _ = io.WriteString(connection, prefix) // The replica may have closed it already.
				}
			}
			requireCustomReplicaVotes(t, cluster)
		})
	}
}

func TestReplicaOutlivesItsTerminal(t *testing.T) {
	t.Parallel()
	cluster, process := startWithCustomReplica(t, func(*exec.Cmd) {})
	require.NoError(t, process.Signal(syscall.SIGHUP))
	requireCustomReplicaVotes(t, cluster)
}

func TestReplicaOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	cluster, _ := startWithCustomReplica(t, func(command *exec.Cmd) { command.Stderr = writer })
	require.NoError(t, reader.Close())
	requireCustomReplicaVotes(t, cluster)
}

func TestDashboardUsesOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	requireSuccess(t, "submit", "--dir", config.GetReplicaPath(cluster.Directory, 0), "../../examples/payments.csv")
	dashboard, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	require.NoError(t, err)
	require.Equal(t, json.Valid(dashboard), true)
	_, metrics := getAdminPath(cluster, 0, "/metrics")
	requireContains(t, metrics, regexp.MustCompile(`(viewsync|process)_\w+`).FindAllString(string(dashboard), -1)...)
}
