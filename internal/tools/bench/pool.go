package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
)

const (
	// poolLatency is the latency for which a pool has enough connections. A longer one opens more.
	poolLatency = 100 * time.Millisecond
	// maxConcurrentDials keeps the dials within the listeners' backlogs.
	maxConcurrentDials = 64
)

// OpenConnections opens the connections to gateways that a load of rate needs, as a firm's pool would hold them. The
// first second of the load would otherwise measure thousands of dials.
func (g *Generator) OpenConnections(ctx context.Context, rate int) error {
	callCounts := map[*gatewaySender]float64{}
	for _, s := range g.streams {
		sender, isGateway := s.sender.(*gatewaySender)
		switch {
		case !isGateway || sender.usesPaymentStream:
		case rate == 0:
			callCounts[sender] += float64(g.options.getWindowRequestCount())
		default:
			callCounts[sender] += s.share * float64(rate) / float64(g.options.RequestSize) * poolLatency.Seconds()
		}
	}
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentDials)
	for sender, callCount := range callCounts {
		if sender.isInstant {
			callCount *= instantConnectionFactor
		}
		for range min(int64(callCount), sender.getConnectionLimit()) - sender.workerCount.Load() {
			if ctx.Err() == nil {
				dials.Go(sender.addConnectedWorker)
			}
		}
	}
	return dials.Wait()
}

func (s *gatewaySender) newConnection() *gatewayConnection {
	return &gatewayConnection{endpoint: s.client.GetEndpoint(), fencingToken: &s.fencingToken}
}

// addConnectedWorker sends one request, because a gateway soon closes a connection that has had none. The status
// needs no commit, which would limit a pool to under 1,000 new connections a second.
func (s *gatewaySender) addConnectedWorker() error {
	connection := s.newConnection()
	connection.setRequest("/v1/status", nil)
	connection.request.Header.SetMethod(http.MethodGet)
	_, err := connection.postRequest(s.ctx)
	if _, hasResponded := errors.AsType[*api.Error](err); err != nil && !hasResponded {
		connection.closeSocket()
		return fmt.Errorf("open a connection to %s: %w", connection.endpoint.URL.Host, err)
	}
	s.workerCount.Add(1)
	s.workers.Go(func() { s.runWorker(connection) })
	return nil
}
