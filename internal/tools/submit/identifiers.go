package submit

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// checkIDs looks up the selected IDs of file that an earlier release may have saved in another way, before anything
// is sent. It refuses a new payment that has a RepeatOnlyError, and a payment that is saved under a misread ID.
func (s *sender) checkIDs(ctx context.Context, file *File, isSelected func(paymentID string) bool) error {
	// The programs that misread IDs cannot open the file of a cluster that began with version 4.
	mayBeMisread := file.hasMisreadID && s.epochs.GetCommittee(0).Version < protocol.Version4
	if !mayBeMisread && !file.hasRepeatOnlyError {
		return nil
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	isFirstError := true
	err := file.readPayments(func(row paymentfile.Payment) error {
		if !isSelected(row.ID) {
			return nil
		}
		if mayBeMisread && hasMisreadID(&row) {
			lookups.Go(func() error { return s.checkMisreadIDs(ctx, &row) })
		}
		if row.RepeatOnlyError != nil && isFirstError {
			// In a new file every lookup fails, and the error must name the first line.
			isFirstError = false
			return s.requireSavedID(ctx, &row)
		}
		if row.RepeatOnlyError != nil {
			lookups.Go(func() error { return s.requireSavedID(ctx, &row) })
		}
		return context.Cause(ctx)
	})
	return cmp.Or(lookups.Wait(), err)
}

// requireSavedID returns row.RepeatOnlyError unless a payment is saved under exactly the ID of row.
func (s *sender) requireSavedID(ctx context.Context, row *paymentfile.Payment) error {
	saved, err := s.findPayment(ctx, row.ID)
	switch {
	case err != nil:
		return fmt.Errorf("%w; it may only repeat a saved payment, and its lookup failed: %w", row.RepeatOnlyError, err)
	case saved == nil:
		return row.RepeatOnlyError
	}
	return nil
}

func hasMisreadID(row *paymentfile.Payment) bool {
	return row.MisreadID != "" || row.MisreadIDCandidates != ""
}

// checkMisreadIDs fails if row is saved under its MisreadID or one of its MisreadIDCandidates, because it would
// settle again under its ID.
func (s *sender) checkMisreadIDs(ctx context.Context, row *paymentfile.Payment) error {
	if payment.ValidatePaymentID(row.MisreadID) == nil {
		if err := s.refuseMisreadRepeat(ctx, row, row.MisreadID); err != nil {
			return err
		}
	}
	for line := range strings.Lines(row.MisreadIDCandidates) {
		err := s.refuseMisreadRepeat(ctx, row, strings.TrimSuffix(line, "\n"))
		// The file itself shows no misreading, so it stays payable without the scope read-own.
		if api.HasCode(err, api.CodeInsufficientScope) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) refuseMisreadRepeat(ctx context.Context, row *paymentfile.Payment, misreadID string) error {
	saved, err := s.findPayment(ctx, misreadID)
	if err != nil {
		return fmt.Errorf("line %d: look up ID %q, as which an earlier release read %q: %w", row.Line, misreadID, row.ID, err)
	}
	if saved != nil {
		return fmt.Errorf("line %d: an earlier release saved payment %q under the misread ID %q, with status %q; remove it from the file",
			row.Line, row.ID, misreadID, saved.Status)
	}
	return nil
}
