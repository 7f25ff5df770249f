package httpserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/gateway/httpserver/poller"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	overflowPollInterval = 250 * time.Millisecond
	// overflowProblemDuration exceeds the usual interval between two scrapes.
	overflowProblemDuration = 20 * time.Second
	// Decisions may take half of the connections that the listener reserves for refusals.
	overflowDecisionDivisor, maxOverflowDecisions = 16, 512
	// Reads of reserved payments may take half as many again.
	overflowStreamDivisor = 2
)

// admitConnection applies the connection limit to a call that has shown a credential.
func admitConnection(writer http.ResponseWriter, request *http.Request) error {
	admission := listener.Admit(request.Context())
	if admission != listener.Persistent {
		writer.Header().Set("Connection", "close")
	}
	if admission == listener.Refused {
		return api.NewOverloadedError(errors.New("the gateway is at its connection limit"))
	}
	return nil
}

// admitOverflowCall reports whether to serve a request for current that the connection limit has refused. The member's own
// waiting payments may hold every connection, while the payments of other members wait until it has read and decided them.
func (s *Server) admitOverflowCall(current *route, request *http.Request) bool {
	limit := min(s.apiConnections.GetLimit()/overflowDecisionDivisor, maxOverflowDecisions)
	count := &s.overflowDecisionCount
	switch {
	case current.pattern == "POST "+api.DecisionsPath:
	case current.pattern == "POST "+api.ISO20022Path && peekMessageKind(request) == iso20022.KindDecisions:
	case isReservedRead(current, request):
		// A stream keeps its connection, so it must not use the share of the decisions.
		count, limit = &s.overflowStreamCount, limit/overflowStreamDivisor
	default:
		return false
	}
	context.AfterFunc(request.Context(), func() { count.Add(-1) })
	return count.Add(1) <= int64(limit)
}

func isReservedRead(current *route, request *http.Request) bool {
	if !strings.HasPrefix(current.pattern, "GET /v1/stream") {
		return false
	}
	isReserved, _ := parseBoolean(request.URL.Query(), "reserved") // An invalid value is false.
	return isReserved
}

// peekMessageKind reads the start of request.Body, and replaces that field so that it still returns the whole body.
func peekMessageKind(request *http.Request) iso20022.MessageKind {
	start, _ := io.ReadAll(io.LimitReader(request.Body, iso20022.MaxHeaderSize)) // A later read of the body fails too, or continues it.
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), request.Body), request.Body}
	return iso20022.FindMessageKind(start)
}

func registerConnectionMetrics(registry prometheus.Registerer, connections *listener.Queueing) {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_connections", Help: "Open connections to the HTTP API.",
	}, func() float64 { return float64(connections.CountConnections()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_connection_limit", Help: "Connections to the HTTP API that the open-file limit and the memory allow.",
	}, func() float64 { return float64(connections.GetLimit()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "viewsync_gateway_connection_overflows_total", Help: "Connections closed because of the limit: after one answer, or for showing no token.",
	}, func() float64 { return float64(connections.CountOverflows()) })
}

func registerPollerMetrics(registry prometheus.Registerer, connections *poller.Poller) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "viewsync_gateway_polled_connections", Help: "Connections whose single payments are handled in groups.",
	}, func() float64 { return float64(connections.CountConnections()) })
}

// reportOverflows maintains the problem gateway_connection_limit until ctx ends.
func reportOverflows(ctx context.Context, registry *health.Registry, connections *listener.Queueing) {
	condition := registry.Register("gateway_connection_limit", health.Warning, 0)
	var lastCount int64
	var overflowTime time.Time
	for wait.Sleep(ctx, overflowPollInterval) == nil {
		if count := connections.CountOverflows(); count > lastCount {
			lastCount, overflowTime = count, time.Now()
			condition.Report(fmt.Errorf("callers have reached the limit of %d connections, so new ones are closed after one answer; "+
				"use fewer, or raise the open-file limit and the memory", connections.GetLimit()))
		} else if time.Since(overflowTime) > overflowProblemDuration {
			condition.Report(nil)
		}
	}
}
