package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
	"mirova.example/viewsync/paymentclient"
)

// gatewayProcess is a gateway with a directory of its own.
type gatewayProcess struct {
	t         *testing.T
	path, url string
	client    *api.Client
	command   *exec.Cmd
	kill      func()
}

func createGatewayDirectory(t *testing.T, cluster *localcluster.Cluster, member int) *gatewayProcess {
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.BasePort)
	g := &gatewayProcess{t: t, path: t.TempDir(), url: "http://" + address}
	for _, name := range []string{config.ClusterFileName, config.DescriptorFileName, config.GatewayKeyFileName, config.GatewayTokenFileName} {
		content, err := os.ReadFile(filepath.Join(config.GetReplicaPath(cluster.Directory, member), name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(g.path, name), content, 0o600))
	}
	require.NoError(t, os.WriteFile(filepath.Join(g.path, config.SettingsFileName), fmt.Appendf(nil, "[listen]\ngateway = %q\n", address), 0o600))
	return g
}

// startGatewayProcess starts a gateway of member 0.
func startGatewayProcess(t *testing.T, cluster *localcluster.Cluster) *gatewayProcess {
	return createGatewayDirectory(t, cluster, 0).openClientAndStart()
}

func (g *gatewayProcess) openClientAndStart() *gatewayProcess {
	var err error
	_, g.client, err = (&gatewayOptions{directoryPath: g.path}).openGateway()
	require.NoError(g.t, err)
	g.t.Cleanup(g.client.Close)
	g.start()
	return g
}

func (g *gatewayProcess) start() {
	g.command = newViewsyncCommand(g.t, "gateway", "--dir", g.path)
	g.kill = startProcess(g.t, g.command)
}

type gatewayStatus struct {
	election.Status
	Problems []health.Problem `json:"problems"`
}

// getStatus returns the zero status while the gateway does not answer.
func (g *gatewayProcess) getStatus() (status gatewayStatus) {
	_ = g.client.Call(g.t.Context(), http.MethodGet, "/v1/status", nil, &status)
	return status
}

// repeatingLoad sends the same series of batches through each gateway, and records every answer.
type repeatingLoad struct {
	t          *testing.T
	directory  string
	batchCount atomic.Int64
	isStopped  atomic.Bool
	senders    sync.WaitGroup
	outcomes   [][]paymentclient.Outcome
}

func startRepeatingLoad(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, gateways ...*gatewayProcess) *repeatingLoad {
	load := &repeatingLoad{t: t, directory: config.GetReplicaPath(cluster.Directory, 0), outcomes: make([][]paymentclient.Outcome, len(gateways))}
	t.Cleanup(load.senders.Wait)
	for index, gateway := range gateways {
		member, err := paymentclient.Open(load.directory, gateway.url, gateways[(index+1)%len(gateways)].url)
		require.NoError(t, err)
		load.senders.Go(func() {
			defer member.Close()
			for !load.isStopped.Load() {
				transfers := make([]payment.Transfer, 40+index)
				for offset := range transfers {
					transfers[offset] = payment.Transfer{
						ID: strconv.Itoa(len(load.outcomes[index]) + offset), Debtor: payment.GenerateAccount(0, 4).ID, Creditor: payment.GenerateAccount(1, 4).ID, Amount: 1,
					}
				}
				outcomes, err := member.PayBatch(ctx, transfers)
				if err != nil {
					t.Error(err)
					return
				}
				load.outcomes[index] = append(load.outcomes[index], outcomes...)
				load.batchCount.Add(1)
			}
		})
	}
	return load
}

func (l *repeatingLoad) waitForProgress() {
	expected := l.batchCount.Load() + 30
	require.WaitUntil(l.t, testTimeout, "batches are answered", func() bool { return l.batchCount.Load() >= expected })
}

// requireExactlyOnce stops the load and compares every answer with the cluster's history.
func (l *repeatingLoad) requireExactlyOnce(cluster *localcluster.Cluster) {
	l.isStopped.Store(true)
	l.senders.Wait()
	_, err := cluster.WaitForAgreement(newTestContext(l.t))
	require.NoError(l.t, err)
	rows := parseRows(l.t, requireSuccess(l.t, "export", "payments", "--dir", l.directory), paymentHeader)
	for index, row := range rows {
		require.Equal(l.t, row[3], strconv.Itoa(index))
	}
	for _, outcomes := range l.outcomes {
		for index, outcome := range outcomes {
			require.Equal(l.t, fmt.Sprintln(outcome.Sequence, outcome.Index, outcome.Status), fmt.Sprintln(rows[index][0], rows[index][1], rows[index][7]))
		}
	}
}

func TestPaymentsSettleOnceWhileGatewaysFail(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	gateways := []*gatewayProcess{startGatewayProcess(t, cluster), startGatewayProcess(t, cluster), startGatewayProcess(t, cluster)}
	load := startRepeatingLoad(newTestContext(t), t, cluster, gateways...)
	for _, fault := range []string{"kill", "pause", "lost disk", "pause", "lost disk", "kill"} {
		load.waitForProgress()
		var payer *gatewayProcess
		require.WaitUntil(t, testTimeout, "a gateway is paying", func() bool {
			for _, payer = range gateways {
				if payer.getStatus().Role == election.RolePaying {
					return true
				}
			}
			return false
		})
		if fault == "pause" {
			require.NoError(t, payer.command.Process.Signal(syscall.SIGSTOP))
			load.waitForProgress()
			require.NoError(t, payer.command.Process.Signal(syscall.SIGCONT))
			continue
		}
		if payer.kill(); fault == "lost disk" {
			require.NoError(t, os.RemoveAll(filepath.Join(payer.path, config.DataDirectoryName)))
		}
		load.waitForProgress()
		payer.start()
	}
	load.requireExactlyOnce(cluster)
}

// limitFileSize makes writes beyond size fail, as they do on a full disk.
func (g *gatewayProcess) limitFileSize(size uint64) {
	require.NoError(g.t, unix.Prlimit(g.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

func (g *gatewayProcess) waitForWriteFailure() {
	require.WaitUntil(g.t, testTimeout, "the gateway reports the failed write", func() bool {
		return strings.Contains(fmt.Sprint(health.CheckReadiness(g.getStatus().Problems)), syscall.EFBIG.Error())
	})
}

func TestUnwritableOutboxIsReportedAndTheGatewayResumesOrStops(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	gateway := startGatewayProcess(t, cluster)
	load := startRepeatingLoad(newTestContext(t), t, cluster, gateway)
	load.waitForProgress()
	gateway.limitFileSize(0)
	gateway.waitForWriteFailure()
	require.ErrorContains(t, gateway.client.Call(t.Context(), http.MethodGet, "/readyz?timeout_ms=2000", nil, nil), syscall.EFBIG.Error())
	gateway.limitFileSize(unix.RLIM_INFINITY)
	load.waitForProgress()
	require.WaitUntil(t, testTimeout, "the problem is resolved", func() bool { return len(gateway.getStatus().Problems) == 0 })

	gateway.limitFileSize(0)
	gateway.waitForWriteFailure()
	require.NoError(t, gateway.command.Process.Signal(syscall.SIGTERM))
	_ = gateway.command.Wait() // The exit code reports the failed write.
	require.Equal(t, gateway.command.ProcessState.Exited(), true)
	gateway.start()
	load.requireExactlyOnce(cluster)
}

func TestGatewayWithAnUnwritableOutboxPaysThroughAnother(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	failing, other := startGatewayProcess(t, cluster), startGatewayProcess(t, cluster)
	// Only the failing gateway gets calls.
	load := startRepeatingLoad(newTestContext(t), t, cluster, failing)
	load.waitForProgress()
	require.WaitUntil(t, testTimeout, "the other gateway is a standby", func() bool {
		role := other.getStatus().Role
		if role == election.RolePaying { // One late probe makes a standby take over.
			other.kill()
			load.waitForProgress()
			other.start()
		}
		return role == election.RoleStandby
	})
	failing.limitFileSize(0)
	failing.waitForWriteFailure()
	load.waitForProgress()
	load.requireExactlyOnce(cluster)
}
