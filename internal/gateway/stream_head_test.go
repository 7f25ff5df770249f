package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

// silenceRecorder measures the longest time between two flushes.
type silenceRecorder struct {
	*httptest.ResponseRecorder
	flushTime  time.Time
	maxSilence time.Duration
}

func (r *silenceRecorder) SetWriteDeadline(time.Time) error { return nil }

func (r *silenceRecorder) Flush() {
	r.maxSilence, r.flushTime = max(r.maxSilence, time.Since(r.flushTime)), time.Now()
}

func TestFollowedStreamTellsMissingHistoryFromIdleness(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	s := gateway.gateway.server
	accepted, err := s.authenticator.AuthenticateSecret(t.Context(), gateway.token)
	require.NoError(t, err)
	for _, isHistoryMissing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			head := protocol.Sequence(1)
			recorder := &silenceRecorder{ResponseRecorder: httptest.NewRecorder(), flushTime: time.Now()}
			buffer := bufio.NewWriter(recorder)
			followed := &stream{isFollowing: true, writer: recorder, buffer: buffer, encoder: jsontext.NewEncoder(buffer), selection: &selection{
				server: s, caller: accepted, start: api.Position{Sequence: head + 1}, existingSequence: head,
				readHead: func(context.Context) (protocol.Sequence, error) {
					head++
					return head, nil
				},
				readEntries: func(ctx context.Context, first, _ protocol.Sequence) ([]query.Entry, protocol.Sequence, error) {
					if first > head || isHistoryMissing {
						<-ctx.Done()
					}
					return nil, head + 1, ctx.Err()
				},
			}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, followed.run(ctx), context.DeadlineExceeded)
			require.Equal(t, ctx.Err() == nil, isHistoryMissing)
			if recorder.maxSilence > 5*time.Second {
				t.Errorf("the longest time between two events is %v, expected at most 5s", recorder.maxSilence)
			}
		})
	}
}

func TestHeadRequestOfAFollowedStreamEnds(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	// Each call needs the connection of the previous one.
	pooled := gateway.client.WithTransport(func(*tls.Config) http.RoundTripper { return &http.Transport{MaxConnsPerHost: 1} })
	defer pooled.Close()
	for range maxStreams + 1 {
		require.NoError(t, pooled.Call(t.Context(), http.MethodHead, "/v1/stream?follow=true", nil, nil))
	}
}

func TestIdleStreamDoesNotClaimThePayingSession(t *testing.T) {
	cluster := newScriptedCluster(t)
	directory := cluster.newStandbyDirectory(1)
	directory.Settings.Gateway.AdvertiseAddress = cluster.directories[3].Settings.Listen.Gateway
	cluster.directories[0].Settings.Gateway.AdvertiseAddress = directory.Settings.Gateway.AdvertiseAddress
	gateway := cluster.startPayer()
	s := gateway.gateway.server
	accepted, err := s.authenticator.AuthenticateSecret(t.Context(), gateway.token)
	require.NoError(t, err)
	ctx := context.WithValue(t.Context(), callerKey{}, accepted)
	require.NoError(t, s.serveSelection(ctx, nil, func(selected *selection) error {
		position := startGateway(t, directory).requireSettled(newPayment("p", "1"))
		require.WaitUntil(t, 20*time.Second, "the gateway is idle", func() bool { return gateway.getStatus().Role == election.RoleIdle })
		head, err := selected.readHead(ctx)
		require.Equal(t, head >= position.Sequence, true)
		return err
	}))
	require.Equal(t, gateway.getStatus().ClaimCount, 1)
}
