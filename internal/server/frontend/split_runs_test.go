package frontend_test

import (
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

// newRunSubmit returns a Submit whose requestCount requests share one signature.
func (c *rawClient) newRunSubmit(firstNumber, requestCount uint64) *clientapi.Submit {
	submit := c.newSubmit(0, firstNumber, 1)
	for number := firstNumber + 1; number < firstNumber+requestCount; number++ {
		submit.Requests = append(submit.Requests, c.newSubmit(0, number, 1).Requests...)
	}
	c.committee.SignRequests(submit.Requests, c.signer)
	return submit
}

// A deferred turn keeps both parts of the run in the queue, so that they would verify together in the next turn.
func TestRunThatSpansTwoSubmitsClosesItsConnection(t *testing.T) {
	var isLaneFull, isDeferred atomic.Bool
	isLaneFull.Store(true)
	cluster, f := startCluster(t, frontendtest.Hooks{Admit: func(_ int, requests []*protocol.Request) (int, error) {
		if isLaneFull.Load() {
			isDeferred.Store(true)
			return 0, frontend.ErrOverloaded
		}
		return len(requests), nil
	}})
	correct, faulty := dialAsMember(t, cluster, 1), dialAsMember(t, cluster, 1)
	whole := correct.newRunSubmit(1, 3)
	require.Equal(t, whole.Requests[0].OmitsSignature, true)
	correct.sendMessage(whole)
	require.WaitUntil(t, testTimeout, "the member's turn is deferred", isDeferred.Load)

	split := faulty.newRunSubmit(4, 2)
	faulty.sendMessage(&clientapi.Submit{SubmitHeader: clientapi.SubmitHeader{FirstNumber: 4}, Requests: split.Requests[:1]})
	faulty.sendMessage(&clientapi.Submit{SubmitHeader: clientapi.SubmitHeader{FirstNumber: 5}, Requests: split.Requests[1:]})
	faulty.sendMessage(&clientapi.Ping{})
	if _, err := faulty.ReadFrame(clientapi.MaxReplicaFrameSize); err == nil {
		t.Fatal("the connection is open after a Submit that ends inside a run")
	}
	isLaneFull.Store(false)
	require.WaitUntil(t, testTimeout, "only the whole run is accepted", func() bool { return f.Counters.AcceptedRequests.Load() == 3 })
}
