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

// watchParticipantKey returns ErrKeyReplaced once the replicas accept another key of the directory in place of the
// gateway's. A new gateway verifies the outbox against the ledger, whether a rotation or a vote has replaced the key.
func (g *Gateway) watchParticipantKey(ctx context.Context) error {
	refused := g.health.Register("gateway_key_refused", health.Critical, keyProblemDelay)
	defer refused.Report(nil)
	for wait.Sleep(ctx, keyCheckInterval) == nil {
		if !g.client.IsKeyRefused() {
			refused.Report(nil)
			continue
		}
		key, err := g.client.FindReplacementKey(ctx, g.directory, config.GatewayKeyFileName)
		if key != nil {
			return ErrKeyReplaced
		}
		refused.Report(errors.Join(errKeyRefused, err))
	}
	return nil
}
