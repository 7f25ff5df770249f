package server

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// steppedClock is an Interceptor that adds step, in nanoseconds, to the wall clock.
type steppedClock struct {
	environment.Environment
	step *atomic.Int64
}

func (c steppedClock) ReadWallClock() protocol.Timestamp {
	return c.Environment.ReadWallClock() + protocol.Timestamp(c.step.Load())
}

func (steppedClock) Start(func([]*protocol.Request) (int, error))           {}
func (steppedClock) AcceptMessage(protocol.MemberID, protocol.Message) bool { return true }
func (steppedClock) IsForgingReplies() bool                                 { return false }
func (steppedClock) ForgeReplies([]*protocol.Request) []protocol.Reply      { return nil }

// startWithClockSteps runs one replica for each element of steps, and returns the directory of the last.
func startWithClockSteps(t *testing.T, steps []atomic.Int64) (last *config.Directory) {
	ports, err := localcluster.ReservePorts(len(steps))
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	path, options := t.TempDir(), config.NewInitOptions(len(steps))
	options.BasePort, options.AccountCount = ports.BasePort, 100
	_, err = setup.Initialize(path, options)
	require.NoError(t, err)
	var replicas sync.WaitGroup
	t.Cleanup(replicas.Wait)
	for id := range steps {
		directory, err := config.LoadDirectory(config.GetReplicaPath(path, id))
		require.NoError(t, err)
		ledger, err := ledgerconfig.NewLedger(directory)
		require.NoError(t, err)
		intercept := func(inner environment.Environment, _ protocol.Identity) (Interceptor, error) {
			return steppedClock{inner, &steps[id]}, nil
		}
		replicas.Go(func() {
			if err := Run(t.Context(), directory, Options{Application: ledger, Logger: slog.New(slog.DiscardHandler), Intercept: intercept}); err != nil {
				t.Error(err)
			}
		})
		last = directory
	}
	return last
}

func waitForAdminText(t *testing.T, directory *config.Directory, path, expected string) {
	t.Helper()
	require.WaitUntil(t, 30*time.Second, path+" contains "+expected, func() bool {
		response, err := http.Get("http://" + directory.Self.AdminAddress + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), expected)
	})
}

func TestClockStepIsReportedAndClosesNoDay(t *testing.T) {
	t.Parallel()
	steps := make([]atomic.Int64, 4)
	directory := startWithClockSteps(t, steps)
	key, err := directory.ReadGatewayKey()
	require.NoError(t, err)
	connection, err := client.New(directory.Cluster, key)
	require.NoError(t, err)
	defer connection.Close()
	waitForAdminText(t, directory, "/v1/status", `"available_count":4`)

	for id := range steps {
		steps[id].Store(int64(9 * 24 * time.Hour))
	}
	waitForAdminText(t, directory, "/v1/status", "has stepped 216h0m0s ahead of")
	waitForAdminText(t, directory, "/metrics", `viewsync_problem{problem="clock_skew",severity="warning"} 1`)
	waitForAdminText(t, directory, "/metrics", "viewsync_clock_skew_seconds 777")
	reply, err := connection.Submit(t.Context(), payment.AppendReadDay(nil, payment.CurrentDay))
	require.NoError(t, err)
	require.Equal(t, time.Since(reply.Time).Round(time.Hour), 0)

	for id := range steps {
		steps[id].Store(0)
	}
	waitForAdminText(t, directory, "/v1/status", `"problems":[]`)
}
