package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
)

const removalCheckInterval = 250 * time.Millisecond

// checkRemovalAtStart returns config.ErrMemberRemoved if the gateway learns of its member's removal before it has first
// caught up. Replicas refuse a retired client key, so a gateway that has caught up started before the removal.
func (s *server) checkRemovalAtStart(ctx context.Context) error {
	for wait.Sleep(ctx, removalCheckInterval) == nil && !s.elector.HasCaughtUp() {
		if !s.client.GetEpochs().Latest().IsActive(s.member) {
			return fmt.Errorf("member %d: %w", s.member, config.ErrMemberRemoved)
		}
	}
	return nil
}

// explainRemoval replaces a failure that had no effect, and that no retry can cure because the member has left.
func (s *server) explainRemoval(err error) error {
	if _, isAnswer := errors.AsType[*api.Error](err); err == nil || isAnswer || s.client.GetEpochs().Latest().IsActive(s.member) {
		return err
	}
	return newError(http.StatusGone, api.CodeMemberRemoved, fmt.Sprintf("member %d has been removed from the cluster; this call sent nothing, "+
		"and no later one will; a remaining member's export shows whether an earlier call paid", s.member))
}
