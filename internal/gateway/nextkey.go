package gateway

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
)

const nextKeyCheckInterval = time.Second

// keepNextKeyLoaded loads gateway.key.next as soon as it exists, until ctx ends. A keys.load_command that fails then is reported
// before the rotation, and one that fails later stops nothing.
func (g *Gateway) keepNextKeyLoaded(ctx context.Context, report func(error)) {
	for wait.Sleep(ctx, nextKeyCheckInterval) == nil {
		report(g.loadNextKey())
	}
}

func (g *Gateway) loadNextKey() error { return g.directory.LoadNextKeys(config.GatewayKeyFileName) }
