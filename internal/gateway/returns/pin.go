package returns

// A gateway of v0.4.0 records no unknown_original. It repeats that refusal by ignoring each original that became returnable
// after the pin of the batch. This file does the same for a batch that such a gateway may have served.

import (
	"context"
	"errors"
	"math/big"
	"slices"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// requirePin is dispatch.Term.RequirePin, and sets Pin.Predecessors.
func (e *execution) requirePin(ctx context.Context, attempt *dispatch.Attempt) error {
	err := e.term.RequirePin(ctx, attempt)
	stale, isStale := errors.AsType[*dispatch.StaleError](err)
	if !isStale {
		return err
	}
	view, err := e.readLedgerView(ctx)
	if err != nil {
		return err
	}
	var predecessors big.Int
	for _, index := range view.predecessors {
		// No gateway of v0.4.0 runs in a cluster that has had a participant.
		if index.Identity.Member < protocol.MaxReplicas {
			predecessors.SetBit(&predecessors, int(index.Identity.Member), 1)
		}
	}
	stale.Pin.Predecessors = string(predecessors.Bytes())
	return stale
}

// isHiddenByPin reports whether an earlier attempt may have missed original without a record.
func (e *execution) isHiddenByPin(original *payment.SettledPayment) bool {
	if original == nil || !e.term.MayLackRefusals(e.pin) {
		return false
	}
	isInherited := original.CreditorMember != int(e.Member)
	if isInherited && new(big.Int).SetBytes([]byte(e.pin.Predecessors)).Bit(original.CreditorMember) == 0 {
		return true
	}
	isOriginal := func(outcome dispatch.Outcome) bool {
		record := outcome.Record
		return record != nil && uint64(record.Sequence) == original.Sequence && record.Index == original.Index
	}
	return original.Sequence > uint64(e.pin.Sequence) && !slices.ContainsFunc(e.outcomes, isOriginal)
}
