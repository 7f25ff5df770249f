package returns

import (
	"context"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/payment"
)

// FindIncoming returns the match of each selector among the payments of the duplicate window that the member, or a former owner
// of its accounts, had received before the call. No selector may have a position.
func (r *Resolver) FindIncoming(ctx context.Context, selectors []*payment.Selector) ([]incomingindex.Match, error) {
	e := &execution{Resolver: r, weight: r.limits.minWeight}
	view, err := e.readLedgerView(ctx)
	if err != nil {
		return nil, err
	}
	return e.searchIndexes(ctx, selectors, view)
}
