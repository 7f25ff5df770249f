package returns

import (
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// ledgerView is what returns depend on, after every payment that was saved before the request.
type ledgerView struct {
	sequence                protocol.Sequence
	firstDay, cutoff, today payment.Date
	predecessors            []*incomingindex.Index
}

func (v *ledgerView) hasExpired(date payment.Date) bool { return date != 0 && date < v.cutoff }

func (e *execution) readLedgerView(ctx context.Context) (*ledgerView, error) {
	encoded, sequence, err := e.Predecessors.OrderRead(ctx, e.Client, payment.AppendReadDay(nil, 0))
	if err != nil {
		return nil, err
	}
	calendar, err := payment.DecodeResult(encoded)
	return &ledgerView{
		sequence: sequence, firstDay: calendar.Partition, cutoff: calendar.Cutoff, today: calendar.Today,
		predecessors: e.Predecessors.ListIndexes(),
	}, err
}

func (r *submission) setRefusal(reason payment.Reason) {
	r.row.Replace(dispatch.NewUnresolvedReturn(r.Return, reason))
	r.hasInstruction = false
}

// resolveReturns sets the instruction or the refusal of each return.
func (e *execution) resolveReturns(ctx context.Context, returns []*submission) error {
	if len(returns) == 0 {
		return nil
	}
	// The view is read after the records, so its cutoff covers every record that was dropped.
	view, err := e.readLedgerView(ctx)
	if err != nil {
		return err
	}
	hasExpiredReturns := e.GenesisVersion < protocol.Version3 && view.firstDay < view.cutoff
	var selectors []*payment.Selector
	returns = slices.DeleteFunc(returns, func(r *submission) bool {
		r.mayHaveExpired = hasExpiredReturns && r.Date == 0 && r.Original.Sequence == 0
		if r.conflict != nil && view.hasExpired(dispatch.GetPartition(r.conflict)) {
			r.conflict = nil
		}
		switch {
		case view.hasExpired(r.Date):
			r.setRefusal(payment.ReasonExpiredDate)
		case r.conflict != nil && (!hasExpiredReturns || r.Original.Sequence == 0):
			r.setRefusal(payment.ReasonDuplicateID)
		case r.Date > view.today:
			r.setRefusal(payment.ReasonFutureDate)
		default:
			selectors = append(selectors, &r.Original)
			return false
		}
		return true
	})
	if err := e.addDateBlocks(ctx, selectors, view); err != nil {
		return err
	}
	originals, err := e.findOriginals(ctx, selectors, view)
	for index, original := range originals {
		if e.isHiddenByPin(original.Payment) {
			original.Payment = nil
		}
		returns[index].setInstruction(original)
	}
	if err != nil {
		return err
	}
	return e.refuseExpiredReturns(ctx, returns, view)
}

// refuseExpiredReturns keeps a return of protocol version 2 from paying back a later payment with the same identifiers.
func (e *execution) refuseExpiredReturns(ctx context.Context, returns []*submission, view *ledgerView) error {
	returns = slices.DeleteFunc(returns, func(r *submission) bool { return !r.mayHaveExpired || !r.hasInstruction })
	if len(returns) == 0 {
		return nil
	}
	if err := e.refuseListedReturns(ctx, returns, e.Version2Returns, view.sequence); err != nil {
		return err
	}
	for _, index := range view.predecessors {
		inherited := e.Version2Returns.GetInherited(index.Identity.Member)
		if inherited == nil {
			continue
		}
		if err := e.refuseListedReturns(ctx, returns, inherited, index.GetRetirement()); err != nil {
			return err
		}
	}
	return nil
}

// refuseListedReturns refuses each of returns whose ID is in listed, once that covers the blocks up to last.
func (e *execution) refuseListedReturns(ctx context.Context, returns []*submission, listed *reconcile.Version2Returns, last protocol.Sequence) error {
	if !listed.IsCovered(last) {
		if !e.limits.indexWaits.TryAcquire(e.weight) {
			return api.NewOverloadedError(errors.New("too many requests are waiting for the returns of protocol version 2"))
		}
		defer e.limits.indexWaits.Release(e.weight)
		if err := listed.WaitUntilCovered(ctx, last); err != nil {
			return err
		}
	}
	for _, current := range returns {
		if listed.HasID(current.ID) {
			current.setRefusal(payment.ReasonExpiredDate)
		}
	}
	return nil
}

func (r *submission) setInstruction(original foundOriginal) {
	switch {
	case original.isExpired:
		r.setRefusal(payment.ReasonExpiredDate)
	case r.conflict != nil:
		r.setRefusal(payment.ReasonDuplicateID)
	case original.IsAmbiguous:
		r.setRefusal(payment.ReasonAmbiguousOriginal)
	case original.Payment == nil:
		r.setRefusal(payment.ReasonUnknownOriginal)
	case original.Payment.Transfer.Amount == 0:
		r.setRefusal(payment.ReasonReturnExceedsOriginal)
	default:
		r.row.Replace(dispatch.NewResolvedReturn(r.Return, original.Payment))
		r.hasInstruction = true
	}
}
