package election

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// FindKnownOutcomes returns the outcomes of rows if this gateway's outbox has all of them, and otherwise nil. It needs
// no payer, so known outcomes stay readable without a quorum.
func (e *Elector) FindKnownOutcomes(ctx context.Context, rows []dispatch.Row) (outcomes []dispatch.Outcome) {
	e.readTrustedOutbox(ctx, func(outbox *outgoingindex.Outbox) (err error) {
		outcomes, err = e.reads.FindRepeats(ctx, outbox, rows)
		return err
	})
	return outcomes
}

// FindUndatedRecord is FindKnownOutcomes for a lookup. Only the payer knows whether a later payment has taken the
// identifier of a dated one.
func (e *Elector) FindUndatedRecord(ctx context.Context, subject payment.Subject) (record *outgoingindex.Record) {
	e.readTrustedOutbox(ctx, func(outbox *outgoingindex.Outbox) error {
		holders, err := e.reads.FindHolders(ctx, outbox, []payment.Subject{subject})
		if err == nil && holders[0] != nil && dispatch.GetPartition(holders[0]) == 0 {
			record = holders[0]
		}
		return err
	})
	return record
}

// readTrustedOutbox calls read if the records of the outbox are known to be genuine, although some may be missing.
func (e *Elector) readTrustedOutbox(ctx context.Context, read func(*outgoingindex.Outbox) error) {
	select {
	case <-e.outboxOpened:
	case <-ctx.Done():
		return
	}
	if !e.outbox.IsTrusted() {
		return
	}
	err := read(e.outbox)
	if err != nil && !errors.Is(err, dispatch.ErrReadUnfinished) {
		wait.Notify(e.changes) // Run meets the same error, and repairs or reports it.
	}
}
