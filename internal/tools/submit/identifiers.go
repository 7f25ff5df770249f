package submit

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
)

// checkIDs looks up the selected IDs of file that an earlier release may have saved in another way, before anything
// is sent. It refuses a new payment that has a RepeatOnlyError, and a payment that is saved under a misread ID.
func (s *sender) checkIDs(ctx context.Context, file *File, isSelected func(paymentID string) bool) error {
	mayBeMisread := file.hasMisreadID && iso20022.MayHaveMisreadIDs(s.epochs.GetCommittee(0).Version)
	if !mayBeMisread && !file.hasRepeatOnlyError {
		return nil
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	findStatus := func(paymentID string) (string, error) {
		saved, err := s.findPayment(ctx, paymentID)
		if saved == nil {
			return "", err
		}
		return saved.Status, nil
	}
	isFirstError := true
	err := file.readPayments(func(row paymentfile.Payment) error {
		if !isSelected(row.ID) {
			return nil
		}
		if mayBeMisread && row.HasMisreadID() {
			lookups.Go(func() error { return row.CheckMisreadIDs(findStatus) })
		}
		if row.RepeatOnlyError != nil && isFirstError {
			// In a new file every lookup fails, and the error must name the first line.
			isFirstError = false
			return row.RequireSavedID(findStatus)
		}
		if row.RepeatOnlyError != nil {
			lookups.Go(func() error { return row.RequireSavedID(findStatus) })
		}
		return context.Cause(ctx)
	})
	return cmp.Or(lookups.Wait(), err)
}
