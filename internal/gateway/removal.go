package gateway

import (
	"context"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/wait"
)

const removalCheckInterval = 250 * time.Millisecond

// checkRemovalAtStart returns config.ErrMemberRemoved if the gateway learns of its member's removal before it has first
// caught up. Replicas refuse a retired client key, so a gateway that has caught up started before the removal.
func (g *Gateway) checkRemovalAtStart(ctx context.Context) error {
	for wait.Sleep(ctx, removalCheckInterval) == nil && !g.elector.HasCaughtUp() {
		if g.client.IsMemberRemoved() {
			return fmt.Errorf("member %d: %w", g.member, config.ErrMemberRemoved)
		}
	}
	return nil
}
