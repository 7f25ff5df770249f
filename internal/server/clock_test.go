package server

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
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

func initializeClockCluster(t *testing.T, replicaCount int) (path string) {
	ports, err := localcluster.ReservePorts(replicaCount)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	path, options := t.TempDir(), config.NewInitOptions(replicaCount)
	options.BasePort, options.AccountCount = ports.BasePort, 100
	_, err = setup.Initialize(path, options)
	require.NoError(t, err)
	return path
}

// startWithClockStep runs replica id of the cluster at path until stop is called or the test ends.
func startWithClockStep(t *testing.T, path string, id int, step *atomic.Int64) (_ *config.Directory, stop func()) {
	directory, err := config.LoadDirectory(config.GetReplicaPath(path, id))
	require.NoError(t, err)
	ledger, err := ledgerconfig.NewLedger(directory)
	require.NoError(t, err)
	intercept := func(inner environment.Environment, _ protocol.Identity) (Interceptor, error) {
		return steppedClock{inner, step}, nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var replica sync.WaitGroup
	replica.Go(func() {
		if err := Run(ctx, directory, Options{Application: ledger, Logger: slog.New(slog.DiscardHandler), Intercept: intercept}); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		replica.Wait()
	}
	t.Cleanup(stop)
	return directory, stop
}

// startWithClockSteps runs one replica for each element of steps, and returns the directory of the last.
func startWithClockSteps(t *testing.T, steps []atomic.Int64) (last *config.Directory) {
	path := initializeClockCluster(t, len(steps))
	for id := range steps {
		last, _ = startWithClockStep(t, path, id, &steps[id])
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
	waitForAdminText(t, directory, "/v1/status", "is 216h0m0s ahead of the time that the replica signs")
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

func TestClockOriginIsValidOnlyInItsBoot(t *testing.T) {
	path, origin := filepath.Join(t.TempDir(), clockFileName), time.Unix(1_800_000_000, 5).UTC()
	requireOrigin := func(expected time.Time) {
		t.Helper()
		loaded, err := loadClockOrigin(path)
		require.NoError(t, err)
		require.Equal(t, loaded, expected)
	}
	requireOrigin(time.Time{})
	require.NoError(t, saveClockOrigin(path, origin))
	requireOrigin(origin)
	require.NoError(t, os.WriteFile(path, []byte(`{"boot_id":"another","origin":"2027-01-01T00:00:00Z"}`), 0o600))
	requireOrigin(time.Time{})
}

func TestRestartDetectsAClockStep(t *testing.T) {
	t.Parallel()
	var step atomic.Int64
	path := initializeClockCluster(t, 4)
	for id := range 3 {
		startWithClockStep(t, path, id, new(atomic.Int64))
	}
	clockPath := filepath.Join(config.GetReplicaPath(path, 3), "data", clockFileName)
	require.NoError(t, os.WriteFile(clockPath, []byte("damaged"), 0o600))
	_, stop := startWithClockStep(t, path, 3, &step)
	require.WaitUntil(t, 30*time.Second, "the origin is saved", func() bool {
		origin, _ := loadClockOrigin(clockPath)
		return !origin.IsZero()
	})
	stop()

	// A replica of another cluster has no peer that could reveal the step.
	isolatedPath := initializeClockCluster(t, 4)
	require.NoError(t, os.Rename(clockPath, filepath.Join(config.GetReplicaPath(isolatedPath, 3), "data", clockFileName)))
	step.Store(int64(9 * 24 * time.Hour))
	directory, _ := startWithClockStep(t, isolatedPath, 3, &step)
	waitForAdminText(t, directory, "/v1/status", "is 216h0m0s ahead of the time that the replica signs")
}

// The test is not parallel, because it replaces processStartTime.
func TestReplicaRefusesAStartWithoutAMonotonicReading(t *testing.T) {
	directory, err := config.LoadDirectory(config.GetReplicaPath(initializeClockCluster(t, 4), 0))
	require.NoError(t, err)
	ledger, err := ledgerconfig.NewLedger(directory)
	require.NoError(t, err)
	require.NoError(t, CheckStartTime())

	original := processStartTime
	defer func() { processStartTime = original }()
	processStartTime = original.Add(200 * 365 * 24 * time.Hour) // Like time.Now, Add drops the monotonic reading after 2157.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorContains(t, Run(ctx, directory, Options{Application: ledger, Logger: slog.New(slog.DiscardHandler)}), "correct the clock")
}
