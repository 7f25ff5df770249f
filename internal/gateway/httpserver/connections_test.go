package httpserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyABoundedNumberOfDecisionsPassesTheConnectionLimit(t *testing.T) {
	const admittedCount = 2
	server := &Server{listeners: &listeners{apiConnections: listener.NewQueueing(nil, func() int { return admittedCount * overflowDecisionDivisor })}}
	admitRequest := func(ctx context.Context, path string) bool {
		return server.admitOverflowDecision(&route{pattern: "POST " + path}, new(http.Request).WithContext(ctx))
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

func TestOnlyAMessageWithDecisionsPassesTheConnectionLimit(t *testing.T) {
	server := &Server{listeners: &listeners{apiConnections: listener.NewQueueing(nil, func() int { return overflowDecisionDivisor })}}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.ISO20022Path, nil)
	require.Equal(t, server.admitOverflowDecision(&route{pattern: "POST " + api.ISO20022Path}, request), true)
	for root, hasDecisions := range map[string]bool{"FIToFIPmtStsRpt": true, "FIToFICstmrCdtTrf": false, "FIToFIPmtStsReq": false} {
		x := &exchange{request: request, body: []byte("<Document><" + root + "/></Document>")}
		require.Equal(t, checkOverflowMessage(&loggedWriter{exceedsConnectionLimit: true}, x) == nil, hasDecisions)
		require.NoError(t, checkOverflowMessage(&loggedWriter{}, x))
	}
}
