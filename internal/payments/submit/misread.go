package submit

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// refuseMisreadRepeats fails if a payment of file is saved under its MisreadID, because it would settle again under its ID.
func (s *sender) refuseMisreadRepeats(ctx context.Context, file *File) error {
	// The programs that misread IDs cannot open the file of a cluster that began with version 4.
	if !file.hasMisreadID || s.epochs.GetCommittee(0).Version >= protocol.Version4 {
		return nil
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	err := file.readPayments(func(row paymentfile.Payment) error {
		if payment.ValidatePaymentID(row.MisreadID) == nil {
			lookups.Go(func() error { return s.refuseMisreadRepeat(ctx, &row) })
		}
		return context.Cause(ctx)
	})
	return cmp.Or(lookups.Wait(), err)
}

func (s *sender) refuseMisreadRepeat(ctx context.Context, row *paymentfile.Payment) error {
	var saved api.OrderedPayment
	if err := s.findPayment(ctx, row.MisreadID, &saved); err != nil {
		return fmt.Errorf("line %d: look up ID %q, as which an earlier release read %q: %w", row.Line, row.MisreadID, row.ID, err)
	}
	if saved.Sequence != 0 {
		return fmt.Errorf("line %d: an earlier release saved payment %q under the misread ID %q, with status %q; remove it from the file",
			row.Line, row.ID, row.MisreadID, saved.Status)
	}
	return nil
}
