package httpserver

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyABoundedNumberOfDecisionsPassesTheConnectionLimit(t *testing.T) {
	const admittedCount = 2
	server := newServerWithOverflowLimit(admittedCount)
	admitRequest := func(ctx context.Context, path string) bool {
		return server.admitOverflowCall(&route{pattern: "POST " + path}, new(http.Request).WithContext(ctx))
	}
	ctx, endRequests := context.WithCancel(t.Context())
	require.Equal(t, admitRequest(ctx, api.PaymentsPath), false)
	for index := range admittedCount + 1 {
		require.Equal(t, admitRequest(ctx, api.DecisionsPath), index < admittedCount)
	}
	endRequests()
	require.WaitUntil(t, time.Minute, "the requests have ended", func() bool { return server.overflowDecisionCount.Load() == 0 })
	require.Equal(t, admitRequest(t.Context(), api.DecisionsPath), true)
}

func newServerWithOverflowLimit(decisionCount int) *Server {
	return &Server{listeners: &listeners{apiConnections: listener.NewQueueing(nil, func() int { return decisionCount * overflowDecisionDivisor })}}
}

// The limit has one decision, which no other message may use.
func TestOnlyAMessageWithDecisionsPassesTheConnectionLimit(t *testing.T) {
	server := newServerWithOverflowLimit(1)
	for _, root := range []string{"FIToFICstmrCdtTrf", "FIToFIPmtStsReq", "FIToFIPmtStsRpt"} {
		message := "<Document><" + root + "/>" + strings.Repeat(" ", iso20022.MaxHeaderSize) + "</Document>"
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.ISO20022Path, strings.NewReader(message))
		require.Equal(t, server.admitOverflowCall(&route{pattern: "POST " + api.ISO20022Path}, request), root == "FIToFIPmtStsRpt")
		body, err := io.ReadAll(request.Body)
		require.NoError(t, err)
		require.Equal(t, string(body) == message, true)
	}
}

func TestReservedStreamsPassTheConnectionLimitBesideDecisions(t *testing.T) {
	const decisionCount = 2 * overflowStreamDivisor
	server := newServerWithOverflowLimit(decisionCount)
	admitRequest := func(method, target string) bool {
		request := httptest.NewRequestWithContext(t.Context(), method, target, nil)
		return server.admitOverflowCall(&route{pattern: method + " " + request.URL.Path}, request)
	}
	require.Equal(t, admitRequest(http.MethodGet, "/v1/stream"), false)
	require.Equal(t, admitRequest(http.MethodGet, "/v1/position?reserved=true"), false)
	require.Equal(t, admitRequest(http.MethodGet, "/v1/stream?reserved=true"), true)
	require.Equal(t, admitRequest(http.MethodGet, "/v1/stream/page?reserved=true"), true)
	require.Equal(t, admitRequest(http.MethodGet, "/v1/stream?reserved=true"), false)
	for range decisionCount {
		require.Equal(t, admitRequest(http.MethodPost, api.DecisionsPath), true)
	}
}
