package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
)

const (
	overflowPollInterval = 250 * time.Millisecond
	// overflowProblemDuration exceeds the usual interval between two scrapes.
	overflowProblemDuration = 20 * time.Second
)

// connectionState belongs to one connection, whose calls do not overlap, because the API does not offer HTTP/2.
type connectionState struct {
	// idleTime is when the connection was established or its latest answer began. The next call may have been sent at any time since.
	idleTime time.Time
	// hasFencedCall means that a fence has refused a call without a fencing token.
	hasFencedCall bool
}

type connectionStateKey struct{}

// addConnectionState is the ConnContext of an http.Server.
func addConnectionState(ctx context.Context, connection net.Conn) context.Context {
	ctx = listener.AddToContext(ctx, connection)
	// The connection may have waited in the accept queue since before a fence.
	var age time.Duration
	if tcp := listener.GetTCPConnection(ctx); tcp != nil {
		age = listener.GetMinimumAge(tcp)
	}
	return context.WithValue(ctx, connectionStateKey{}, &connectionState{idleTime: wallclock.GetMonotonicTime().Add(-age)})
}

// getConnectionState returns the state of a new connection if ctx has none.
func getConnectionState(ctx context.Context) *connectionState {
	if state, isSet := ctx.Value(connectionStateKey{}).(*connectionState); isSet {
		return state
	}
	return &connectionState{idleTime: wallclock.GetMonotonicTime()}
}

// closeAfterSecondRefusal follows a fence's refusal of a call without a token. If its retries rotate through idle
// connections, lookups of the ID could otherwise fence each of them.
func closeAfterSecondRefusal(writer http.ResponseWriter, request *http.Request) {
	state := getConnectionState(request.Context())
	if state.hasFencedCall {
		writer.Header().Set("Connection", "close")
	}
	state.hasFencedCall = true
}

// admitConnection applies the connection limit to a call that has shown a credential.
func admitConnection(writer http.ResponseWriter, request *http.Request) error {
	admission := listener.Admit(request.Context())
	if admission != listener.Persistent {
		writer.Header().Set("Connection", "close")
	}
	if admission == listener.Refused {
		return newOverloadedError(errors.New("the gateway is at its connection limit"))
	}
	return nil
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
