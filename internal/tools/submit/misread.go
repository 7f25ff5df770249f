package submit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// refuseMisreadRepeats fails if a payment of file is saved under its MisreadID or one of its MisreadIDCandidates,
// because it would settle again under its ID.
func (s *sender) refuseMisreadRepeats(ctx context.Context, file *File) error {
	// The programs that misread IDs cannot open the file of a cluster that began with version 4.
	if !file.hasMisreadID || s.epochs.GetCommittee(0).Version >= protocol.Version4 {
		return nil
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	err := file.readPayments(func(row paymentfile.Payment) error {
		if row.MisreadID != "" || row.MisreadIDCandidates != "" {
			lookups.Go(func() error { return s.checkMisreadIDs(ctx, &row) })
		}
		return context.Cause(ctx)
	})
	return cmp.Or(lookups.Wait(), err)
}

func (s *sender) checkMisreadIDs(ctx context.Context, row *paymentfile.Payment) error {
	if payment.ValidatePaymentID(row.MisreadID) == nil {
		if err := s.refuseMisreadRepeat(ctx, row, row.MisreadID); err != nil {
			return err
		}
	}
	for line := range strings.Lines(row.MisreadIDCandidates) {
		err := s.refuseMisreadRepeat(ctx, row, strings.TrimSuffix(line, "\n"))
		// The file itself shows no misreading, so it stays payable without the scope read-own.
		if failure, isRefusal := errors.AsType[*api.Error](err); isRefusal && failure.Code == api.CodeInsufficientScope {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) refuseMisreadRepeat(ctx context.Context, row *paymentfile.Payment, misreadID string) error {
	var saved api.OrderedPayment
	if err := s.findPayment(ctx, misreadID, &saved); err != nil {
		return fmt.Errorf("line %d: look up ID %q, as which an earlier release read %q: %w", row.Line, misreadID, row.ID, err)
	}
	if saved.Sequence != 0 {
		return fmt.Errorf("line %d: an earlier release saved payment %q under the misread ID %q, with status %q; remove it from the file",
			row.Line, row.ID, misreadID, saved.Status)
	}
	return nil
}
