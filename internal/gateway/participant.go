package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	keyCheckInterval = 250 * time.Millisecond
	// keyProblemDelay covers a rotation, and replicas that start.
	keyProblemDelay = 3 * time.Second
)

var errKeyRefused = fmt.Errorf("%w: it has been replaced or suspended, or the member has left; put the current key into %s",
	client.ErrKeyRefused, config.GatewayKeyFileName)

// followParticipantKey moves to another key of the directory once the replicas accept it in place of the gateway's, until ctx ends.
// Nothing shows whether a rotation or a vote has replaced the key, so the indexes then prove what rests on the earlier one.
func (g *Gateway) followParticipantKey(ctx context.Context) {
	refused := g.health.Register("gateway_key_refused", health.Critical, keyProblemDelay)
	defer refused.Report(nil)
	for wait.Sleep(ctx, keyCheckInterval) == nil {
		if !g.client.IsKeyRefused() {
			refused.Report(nil)
			continue
		}
		isReplaced, err := g.client.AdoptReplacementKey(ctx, g.directory, config.GatewayKeyFileName)
		if !isReplaced {
			refused.Report(errors.Join(errKeyRefused, err))
		}
	}
}
