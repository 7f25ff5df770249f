// Package returns turns a request for a return into a ledger instruction or a refusal. The ledger holds no payments, so
// the original is found in the member's index of incoming payments, or in history.
package returns

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Config holds the sources of a Resolver.
type Config struct {
	Member protocol.MemberID
	// GenesisVersion is the protocol version in which the cluster began.
	GenesisVersion  protocol.Version
	Client          *client.Client
	Reader          *query.Reader
	Incoming        *incomingindex.Index
	Predecessors    *incomingindex.Predecessors
	Version2Returns *reconcile.Version2Returns
	// MaxRequests bounds the requests with returns that are in progress.
	MaxRequests int
}

// Resolver executes the requests of one member that have returns. It is safe for concurrent use.
type Resolver struct {
	Config
	limits    *limits
	positions positionCache
	dayBlocks dayBlocksCache
}

// NewResolver returns a resolver. The caller runs the indexes in config.
func NewResolver(config Config) *Resolver {
	return &Resolver{Config: config, limits: newLimits(config.MaxRequests)}
}

// Batch is a request with at least one return. Its lists have one element for each row.
type Batch struct {
	Payments []api.Payment
	// Returns has nil for a row that is not a return.
	Returns []*payment.Return
	// Rows has a result of dispatch.NewUnresolvedReturn for each return. Execute replaces it.
	Rows     []dispatch.Row
	BodySize int64
}

// submission is one row of a Batch on its way to an outcome.
type submission struct {
	// Return is nil unless the row is a return.
	*payment.Return
	row     *dispatch.Row
	outcome *dispatch.Outcome
	// hasInstruction means that the original has been found.
	hasInstruction bool
	// conflict is the record with other content that held the ID of a return, or nil.
	conflict *outgoingindex.Record
	// mayHaveExpired means that the return may have settled under protocol version 2, and its record have expired.
	mayHaveExpired bool
}

// execution is one attempt of a Batch.
type execution struct {
	*Resolver
	term *dispatch.Term
	// weight is what the execution holds of limits.requests.
	weight int64
	pin    dispatch.Pin
	// outcomes has one element for each row of the batch.
	outcomes []dispatch.Outcome
}

// Execute is dispatch.Term.Submit for a batch with returns.
func (r *Resolver) Execute(ctx context.Context, term *dispatch.Term, batch *Batch, attempt *dispatch.Attempt) ([]dispatch.Outcome, error) {
	// No segment is accepted for the whole batch.
	attempt = new(*attempt)
	attempt.OnAccepted = nil
	e := &execution{Resolver: r, term: term, weight: max(batch.BodySize, r.limits.minWeight), pin: attempt.Pin}
	if !r.limits.requests.TryAcquire(e.weight) {
		return nil, api.NewOverloadedError(fmt.Errorf("%d requests with returns, or %d bytes of them, are in progress", r.MaxRequests, returnBudget))
	}
	defer r.limits.requests.Release(e.weight)
	outcomes := make([]dispatch.Outcome, len(batch.Rows))
	e.outcomes = outcomes
	dispatch.NumberRows(batch.Rows)
	submissions := make([]submission, len(batch.Rows))
	for index := range submissions {
		submissions[index] = submission{Return: batch.Returns[index], row: &batch.Rows[index], outcome: &outcomes[index]}
	}
	if err := e.executeSegments(ctx, batch, submissions, attempt); err != nil {
		if stale, isStale := errors.AsType[*dispatch.StaleError](err); isStale {
			stale.Pin.Marks = stale.Pin.Marks.AddFirstReports(outcomes)
		}
		return nil, err
	}
	if err := term.FinalizeRefusals(ctx, batch.Rows, outcomes); err != nil {
		return nil, dispatch.MarkUnknown(err)
	}
	for index := range submissions {
		outcomes[index].MayHaveExpired = submissions[index].mayHaveExpired
	}
	attempt.Pin.Marks.RestoreFirstReports(outcomes)
	return outcomes, nil
}
