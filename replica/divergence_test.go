package replica_test

import (
	"encoding/binary"
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/testing/require"
)

// wrongResults keeps the state of a counter, but reports other results.
type wrongResults struct{ counter }

func (c *wrongResults) Execute(request *application.Request, results application.ResultWriter) {
	for range request.Instructions {
		c.count++
		results.WriteResult([]byte("wrong"))
	}
}

// wrongState reports the results of a counter, but captures another state.
type wrongState struct{ counter }

func (c *wrongState) Capture() application.Snapshot {
	return application.NewSnapshot(append(binary.BigEndian.AppendUint64(nil, c.count), 1))
}

func (c *testCluster) submitIncrements(count int) {
	member, err := client.Open(config.GetReplicaPath(c.directory, 0))
	require.NoError(c, err)
	defer member.Close()
	for range count {
		_, err := c.submitInstruction(member, "increment")
		require.NoError(c, err)
	}
}

func (c *testCluster) waitForDivergence(id int) {
	require.WaitUntil(c, testTimeout, "the replica reports its divergence", func() bool {
		return strings.Contains(c.waitForResponse(id, "/metrics", http.StatusOK), `viewsync_problem{problem="execution_diverged",severity="critical"} 1`)
	})
	c.waitForResponse(id, "/readyz", http.StatusServiceUnavailable)
	var status admin.Status
	require.NoError(c, json.Unmarshal([]byte(c.waitForResponse(id, "/v1/status", http.StatusOK)), &status))
	require.Equal(c, status.State, admin.StateDiverged)
	require.Equal(c, status.Voting, false)
}

// startWithOutlier runs app on the first leader, and returns its ID.
func (c *testCluster) startWithOutlier(app application.Application) int {
	const outlier = 1
	for _, id := range []int{0, 2, 3} {
		c.startReplica(id, &counter{})
	}
	c.startReplica(outlier, app)
	c.waitForResponse(outlier, "/readyz", http.StatusOK)
	return outlier
}

func TestReplicaWithOtherResultsHaltsBeforeACheckpoint(t *testing.T) {
	c := newTestCluster(t)
	outlier := c.startWithOutlier(&wrongResults{})
	c.submitIncrements(1)
	c.waitForDivergence(outlier)
	c.submitIncrements(1)

	c.stops[outlier]()
	c.startReplica(outlier, &counter{})
	c.waitForResponse(outlier, "/readyz", http.StatusOK)
	c.stops[3]()
	c.submitIncrements(1)
}

func TestReplicaWithAnotherStateHaltsWithoutExiting(t *testing.T) {
	c := newTestCluster(t)
	outlier := c.startWithOutlier(&wrongState{})
	c.submitIncrements(40)
	c.waitForDivergence(outlier)
	c.submitIncrements(1)
}
