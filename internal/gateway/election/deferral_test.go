package election

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// deferringPayer defers every request but "ordinary", and echoes it once isDecided is closed.
type deferringPayer struct {
	term         *ownTerm
	isDecided    chan struct{}
	waitingCount atomic.Int32
	// lostPollCount is the number of further responses to polls that do not arrive.
	lostPollCount atomic.Int32
}

func startDeferringPayer(t *testing.T) (*deferringPayer, *Peer) {
	term := dispatch.NewTerm(t.Context(), dispatch.Config{Reads: dispatch.NewReadMonitor(nil)})
	payer := &deferringPayer{term: &ownTerm{Term: term, credential: testCredential}, isDecided: make(chan struct{})}
	return payer, connectPeer(t, payer.serveRequest)
}

func (d *deferringPayer) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == DeferredPath && d.lostPollCount.Add(-1) >= 0 {
		writer = httptest.NewRecorder()
	}
	standby := (&Elector{term: d.term}).AuthenticateStandby(writer, request)
	if request.URL.Path == DeferredPath {
		standby.ServeDeferredPoll()
		return
	}
	standby.ServeDeferrable(request, func(request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if string(body) != "ordinary" {
			d.waitingCount.Add(1)
			defer d.waitingCount.Add(-1)
			standby.DeferResponse()
			select {
			case <-d.isDecided:
			case <-request.Context().Done():
			}
		}
		standby.WriteResponse(&Response{Status: http.StatusOK, Header: http.Header{api.FenceHeader: {"0.7"}}, Body: body})
	})
}

func (d *deferringPayer) waitUntilEmpty(t *testing.T) {
	require.WaitUntil(t, 30*time.Second, "the payer holds no request", func() bool {
		d.term.deferred.mutex.Lock()
		defer d.term.deferred.mutex.Unlock()
		return d.waitingCount.Load() == 0 && len(d.term.deferred.cancels)+len(d.term.deferred.responses) == 0
	})
}

func forwardEcho(ctx context.Context, remote *Peer, body string, onDeferral func()) error {
	response, err := remote.Forward(ctx, &Request{Method: http.MethodPost, Target: "/v1/payments", Body: []byte(body), Timeout: time.Minute, OnDeferral: onDeferral})
	if err == nil && (string(response.Body) != body || response.Header.Get(api.FenceHeader) != "0.7") {
		err = fmt.Errorf("the response is %+v, expected the body %q and its header", response, body)
	}
	return err
}

func TestDeferredRequestsHoldNoConnectionAndAreNoStall(t *testing.T) {
	const requestCount = 20 * testConnectionLimit
	payer, remote := startDeferringPayer(t)
	var deferredCount atomic.Int32
	var callers errgroup.Group
	for index := range requestCount {
		callers.Go(func() error {
			return forwardEcho(t.Context(), remote, fmt.Sprint(index), func() { deferredCount.Add(1) })
		})
	}
	require.WaitUntil(t, time.Minute, "every request is deferred", func() bool { return deferredCount.Load() == requestCount })
	require.Equal(t, remote.getLongestWait(), 0)
	require.NoError(t, forwardEcho(t.Context(), remote, "ordinary", nil))
	payer.lostPollCount.Store(2)
	close(payer.isDecided)
	require.NoError(t, callers.Wait())
	payer.waitUntilEmpty(t)
}

func TestDeferredResponseSurvivesALostPoll(t *testing.T) {
	payer, remote := startDeferringPayer(t)
	payer.lostPollCount.Store(2)
	close(payer.isDecided)
	require.NoError(t, forwardEcho(t.Context(), remote, "instant", nil))
	payer.waitUntilEmpty(t)
}

func TestPayerEndsADeferredRequestWhoseCallerHasGone(t *testing.T) {
	payer, remote := startDeferringPayer(t)
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorContains(t, forwardEcho(ctx, remote, "instant", cancel), "the amount is reserved")
	payer.waitUntilEmpty(t)
}
