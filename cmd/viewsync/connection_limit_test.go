package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func limitOpenFiles(command *exec.Cmd, fileLimit int) {
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, fileLimit)}, command.Args...)
}

// startRetryingCallers makes callerCount payments of directory's member at address, each on a connection of its own.
// Every attempt must be settled, or be answered with Retry-After.
func startRetryingCallers(t *testing.T, directory *config.Directory, address string, callerCount int) (refusedCount *atomic.Int64, wait func()) {
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	ctx, refusedCount := newTestContext(t), new(atomic.Int64)
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for index := range callerCount {
		client := &http.Client{Transport: &http.Transport{}}
		t.Cleanup(client.CloseIdleConnections)
		callers.Go(func() {
			for ; !t.Failed(); time.Sleep(100 * time.Millisecond) {
				response, err := client.Do(newPaymentRequest(ctx, "http://"+address+"/v1/payments", token, directory.Self.ID, index))
				if err != nil {
					t.Errorf("payment %d has no answer: %v", index, err)
					return
				}
				body, _ := io.ReadAll(response.Body)
				_ = response.Body.Close()
				if response.Header.Get("Retry-After") == "" {
					requireContains(t, string(body), `"settled"`)
					return
				}
				refusedCount.Add(1)
			}
		})
	}
	return refusedCount, callers.Wait
}

// requireRefusalOfALargeBatch sends the whole body before it reads, as many HTTP clients do.
func requireRefusalOfALargeBatch(t *testing.T, directory *config.Directory) {
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	connection, err := net.Dial("tcp", directory.Self.GatewayAddress)
	require.NoError(t, err)
	defer connection.Close()
	body := strings.Repeat(" ", 12<<20)
	_, err = fmt.Fprintf(connection, "POST /v1/payment-batches HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, len(body), body)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, response.StatusCode, http.StatusServiceUnavailable)
}

func TestCallersBeyondTheConnectionLimitAreAnswered(t *testing.T) {
	const callerCount = 200
	for name, limitResources := range map[string]func(*exec.Cmd){
		"few descriptors": func(command *exec.Cmd) { limitOpenFiles(command, 400) },
		"little memory":   func(command *exec.Cmd) { command.Env = append(os.Environ(), "GOMEMLIMIT=40MiB") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _ := startWithCustomReplica(t, limitResources)
			directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 3))
			require.NoError(t, err)
			cluster.Pause(0, 1)
			refusedCount, waitForCallers := startRetryingCallers(t, directory, directory.Self.GatewayAddress, callerCount)
			require.WaitUntil(t, detectionTimeout, "calls are refused", func() bool { return refusedCount.Load() > callerCount })
			requireRefusalOfALargeBatch(t, directory)
			waitForStatus(t, cluster, 3, "gateway_connection_limit")
			if overflowCount, err := cluster.SumCounter(t.Context(), 3, "viewsync_gateway_connection_overflows_total"); err != nil || overflowCount == 0 {
				t.Errorf("the number of overflows is %v (%v), expected more than 0", overflowCount, err)
			}
			cluster.Resume(0, 1)
			waitForCallers()
		})
	}
}

// A connection for each retry takes the CPU time that a busy firm needs to work off the backlog of a stall.
func TestCallersBeyondTheConnectionLimitRetryWithoutNewConnections(t *testing.T) {
	t.Parallel()
	const callerCount, retryCount = 200, 3
	cluster, _ := startWithCustomReplica(t, func(command *exec.Cmd) { limitOpenFiles(command, 400) })
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 3))
	require.NoError(t, err)
	cluster.Pause(0, 1)
	refusedCount, waitForCallers := startRetryingCallers(t, directory, directory.Self.GatewayAddress, callerCount)
	require.WaitUntil(t, detectionTimeout, "calls are refused", func() bool { return refusedCount.Load() > retryCount*callerCount })
	cluster.Resume(0, 1)
	waitForCallers()
	overflowCount, err := cluster.SumCounter(t.Context(), 3, "viewsync_gateway_connection_overflows_total")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "R3304", func(t testing.TB) {
		if overflowCount > callerCount {
			t.Errorf("%d callers opened %v connections beyond the limit, expected at most one each", callerCount, overflowCount)
		}
	})
}

func TestSilentConnectionsOfTheCallersOwnHostDoNotLockItOut(t *testing.T) {
	t.Parallel()
	cluster, _ := startWithCustomReplica(t, func(command *exec.Cmd) { limitOpenFiles(command, 256) })
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 3))
	require.NoError(t, err)
	for _, silentCount := range []int{0, 700} {
		for range silentCount {
			connection, err := net.Dial("tcp", directory.Self.GatewayAddress)
			require.NoError(t, err)
			defer connection.Close()
		}
		start := time.Now()
		_, waitForCallers := startRetryingCallers(t, directory, directory.Self.GatewayAddress, 1)
		// The limit is about 24, so a timeout that excluded the accept queue would add up to 150 s.
		if waitForCallers(); time.Since(start) > detectionTimeout {
			t.Errorf("the call behind %d silent connections took %v", silentCount, time.Since(start))
		}
	}
}
