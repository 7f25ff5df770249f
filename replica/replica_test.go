package replica_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/replica"
)

const (
	replicaCount = 4
	// testTimeout only ends a test that has already failed.
	testTimeout = time.Minute
)

// counter answers each instruction with the number executed so far, which exposes a lost or repeated one.
type counter struct {
	count uint64
	// loadGenesis, if set, replaces the result of LoadGenesis.
	loadGenesis func() error
}

func (c *counter) LoadGenesis() error {
	c.count = 0
	if c.loadGenesis != nil {
		return c.loadGenesis()
	}
	return nil
}

func (c *counter) Execute(request *application.Request, results application.ResultWriter) {
	for range request.Instructions {
		c.count++
		results.WriteResult(binary.BigEndian.AppendUint64(nil, c.count))
	}
}

func (c *counter) Capture() application.Snapshot {
	return application.NewSnapshot(binary.BigEndian.AppendUint64(nil, c.count))
}

func (c *counter) Restore(source application.Source) error {
	state, err := application.ReadState(source)
	if err == nil {
		c.count = binary.BigEndian.Uint64(state)
	}
	return err
}

type testCluster struct {
	*testing.T
	directory string
	config    *config.Cluster
	stops     [replicaCount]func()
}

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	ports, err := localcluster.ReservePorts(replicaCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	options := config.NewInitOptions(replicaCount)
	options.BasePort, options.Checkpoint.IntervalBlocks = ports.BasePort, 16
	c := &testCluster{T: t, directory: filepath.Join(t.TempDir(), "cluster")}
	if c.config, err = setup.Initialize(c.directory, options); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *testCluster) runReplica(ctx context.Context, id int, app application.Application) error {
	logger := slog.New(slog.NewTextHandler(c.Output(), nil)).With("replica", id)
	return replica.Run(ctx, config.GetReplicaPath(c.directory, id), app, replica.Options{Logger: logger})
}

func (c *testCluster) startReplica(id int, app application.Application) {
	ctx, cancel := context.WithCancel(c.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := c.runReplica(ctx, id, app); err != nil {
			c.Errorf("replica %d: %v", id, err)
		}
	})
	c.stops[id] = func() {
		cancel()
		group.Wait()
	}
	c.Cleanup(c.stops[id])
}

func (c *testCluster) startAll() {
	for id := range replicaCount {
		c.startReplica(id, &counter{})
	}
	for id := range replicaCount {
		c.waitForResponse(id, "/readyz", http.StatusOK)
	}
}

// waitForResponse polls until the admin address answers path with expectedCode, and returns the body.
func (c *testCluster) waitForResponse(id int, path string, expectedCode int) string {
	c.Helper()
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: testTimeout}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		var body []byte
		response, err := httpClient.Get("http://" + c.config.Replicas[id].AdminAddress + path)
		if err == nil {
			body, err = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		if err == nil && response.StatusCode == expectedCode {
			return string(body)
		}
		if time.Now().After(deadline) {
			c.Fatalf("replica %d answered %s with %q, %v; expected status %d", id, path, body, err, expectedCode)
		}
	}
}

func (c *testCluster) getStatus(id int) (status admin.Status) {
	c.Helper()
	if err := json.Unmarshal([]byte(c.waitForResponse(id, "/v1/status", http.StatusOK)), &status); err != nil {
		c.Fatal(err)
	}
	return status
}

// submitInstruction gives each request its own testTimeout, since a slow disk delays every one.
func (c *testCluster) submitInstruction(member *client.Client, instruction string) (client.Result, error) {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	return member.Submit(ctx, []byte(instruction))
}

func TestCounterSurvivesLeaderRestartsAndLostDisk(t *testing.T) {
	c := newTestCluster(t)
	c.startAll()
	member, err := client.Open(config.GetReplicaPath(c.directory, 0))
	if err != nil {
		t.Fatal(err)
	}
	defer member.Close()

	expected := uint64(0)
	for round := range replicaCount + 1 {
		before := c.getStatus(0)
		c.stops[before.Leader]()
		for range 20 {
			result, err := c.submitInstruction(member, "increment")
			if expected++; err != nil || binary.BigEndian.Uint64(result.Results[0]) != expected {
				t.Fatalf("round %d returned %v, %v; expected count %d", round, result, err, expected)
			}
		}
		if round == 2 {
			if err := os.RemoveAll(filepath.Join(config.GetReplicaPath(c.directory, before.Leader), config.DataDirectoryName)); err != nil {
				t.Fatal(err)
			}
		}
		// The next round needs this replica's vote.
		c.startReplica(before.Leader, &counter{})
		c.waitForResponse(before.Leader, "/readyz", http.StatusOK)
		if after := c.getStatus(before.Leader); after.View <= before.View {
			t.Fatalf("restarted leader is in view %d, expected a view after %d", after.View, before.View)
		}
	}
}

func TestAdminAddressAnswersDuringDiskRecovery(t *testing.T) {
	c := newTestCluster(t)
	release := make(chan struct{})
	defer close(release)
	c.startReplica(1, &counter{loadGenesis: func() error {
		<-release
		return nil
	}})
	if status := c.getStatus(1); status.ID != 1 || status.State != admin.StateStarting || status.Voting || status.CanRestart {
		t.Fatalf("status is %+v, expected replica 1 starting, not voting and unable to evaluate a restart", status)
	}
	c.waitForResponse(1, "/livez", http.StatusOK)
	c.waitForResponse(1, "/readyz", http.StatusServiceUnavailable)
	c.waitForResponse(1, "/metrics", http.StatusOK)
}

func TestStartErrorsNameTheirCause(t *testing.T) {
	c := newTestCluster(t)
	c.startReplica(0, &counter{})
	for c.getStatus(0).BlockHash == "" {
		time.Sleep(time.Millisecond)
	}
	if err := c.runReplica(t.Context(), 0, &counter{}); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("second replica in one directory returned %v, expected %v", err, storage.ErrLocked)
	}
	expected := errors.New("genesis is unreadable")
	if err := c.runReplica(t.Context(), 1, &counter{loadGenesis: func() error { return expected }}); !errors.Is(err, expected) {
		t.Errorf("failing application returned %v, expected %v", err, expected)
	}
	addresses := c.config.Replicas[1].Addresses
	for name, address := range map[string]string{"admin": addresses.AdminAddress, "peer": addresses.PeerAddress, "client": addresses.ClientAddress} {
		occupant, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if err := c.runReplica(t.Context(), 1, &counter{}); err == nil || !strings.Contains(err.Error(), name+" address: listen tcp "+address) {
			t.Errorf("occupied %s address returned %v", name, err)
		}
		_ = occupant.Close()
	}
}

func TestMetricsFollowConventionsAndCoverAlertsAndDocumentation(t *testing.T) {
	c := newTestCluster(t)
	c.startAll()
	body := c.waitForResponse(0, "/metrics", http.StatusOK)
	if problems, err := promlint.New(strings.NewReader(body)).Lint(); err != nil || len(problems) > 0 {
		t.Fatalf("lint returned %v, %v", problems, err)
	}
	namePattern := regexp.MustCompile(`viewsync_\w+`)
	exported := namePattern.FindAllString(body, -1)
	for _, path := range []string{"../deploy/alerts.yml", "../docs/operating/monitoring.md", "../docs/reference/metrics.md"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range namePattern.FindAllString(string(content), -1) {
			if !slices.Contains(exported, name) {
				t.Errorf("%s uses %s, which is not exported", path, name)
			}
		}
	}
}
