package replica_test

import (
	"encoding/binary"
	"net/http"
	"strings"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// faultyCounter violates the application's contract in the way that an instruction names.
type faultyCounter struct {
	counter
	snapshotFault string
}

func (c *faultyCounter) Execute(request *application.Request, results application.ResultWriter) {
	switch fault := string(request.Instructions[0]); fault {
	case "long result":
		results.WriteResult(make([]byte, application.MaxResultSize+1))
	case "missing result":
	case "extra result":
		results.WriteResult(nil)
		results.WriteResult(nil)
	case "panic":
		results.WriteResult([]byte("done"))
		panic(c)
	case "oversized chunk", "panic in Capture":
		c.snapshotFault = fault
		results.WriteResult(nil)
	default:
		c.counter.Execute(request, results)
	}
}

type oversizedSnapshot struct{ application.Snapshot }

func (oversizedSnapshot) AppendChunk(buffer []byte, _ int) []byte {
	return append(buffer, make([]byte, application.MaxChunkSize+1)...)
}

func (c *faultyCounter) Capture() application.Snapshot {
	switch c.snapshotFault {
	case "oversized chunk":
		return oversizedSnapshot{c.counter.Capture()}
	case "panic in Capture":
		panic(c)
	}
	return c.counter.Capture()
}

func (c *testCluster) countFailureReports() (count int) {
	for id := range replicaCount {
		if strings.Contains(c.waitForResponse(id, "/v1/status", http.StatusOK), "application_failure") {
			count++
		}
	}
	return count
}

// runWithFault submits fault, then passes a checkpoint, before and after a restart of every replica.
func runWithFault(t *testing.T, fault string, checkError func(error)) {
	c := newTestCluster(t)
	expectedCount := uint64(0)
	for range 2 {
		for id := range replicaCount {
			c.startReplica(id, &faultyCounter{})
		}
		member, err := client.Open(config.GetReplicaPath(c.directory, 0))
		require.NoError(t, err)
		_, err = c.submitInstruction(member, fault)
		checkError(err)
		for range 20 {
			result, err := c.submitInstruction(member, "increment")
			if expectedCount++; err != nil || binary.BigEndian.Uint64(result.Results[0]) != expectedCount {
				t.Fatalf("result is %v with error %v, expected count %d", result, err, expectedCount)
			}
		}
		member.Close()
		// A result takes f+1 executions. The other replicas may have fetched a snapshot past the fault.
		require.WaitUntil(t, testTimeout, "f+1 replicas report the failure", func() bool {
			return c.countFailureReports() > (replicaCount-1)/3
		})
		for _, stop := range c.stops {
			stop()
		}
	}
}

func TestInvalidResultsFailOnlyTheirRequest(t *testing.T) {
	t.Parallel()
	for fault, expected := range map[string]string{
		"long result": "a result of 81 bytes, expected at most 80", "missing result": "0 results for 1 instructions",
		"extra result": "2 results for 1 instructions", "panic": "Execute panicked",
	} {
		t.Run(fault, func(t *testing.T) {
			runWithFault(t, fault, func(err error) {
				require.ErrorIs(t, err, client.ErrApplicationFailed)
				require.ErrorContains(t, err, expected)
			})
		})
	}
}

func TestInvalidSnapshotSkipsOnlyItsCheckpoint(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"oversized chunk", "panic in Capture"} {
		t.Run(fault, func(t *testing.T) { runWithFault(t, fault, func(err error) { require.NoError(t, err) }) })
	}
}
