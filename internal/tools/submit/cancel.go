package submit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
)

// maxConcurrentCancellations lets the cancellations of a large file share blocks.
const maxConcurrentCancellations = 256

// Cancel cancels the payments that have no outcome yet, and calls report with the final outcomes, in file order. If
// paymentIDs is not empty, it selects the payments. Cancel gives up once a payment has had no outcome for timeout.
func (f *File) Cancel(ctx context.Context, gateway *api.Client, epochs *protocol.Epochs, timeout time.Duration, paymentIDs []string, report func(Batch) error) error {
	s := &sender{gateway: gateway, epochs: epochs, currency: f.options.Currency, timeout: timeout}
	isSelected, err := f.newSelection(paymentIDs)
	if err == nil {
		err = s.checkIDs(ctx, f, isSelected)
	}
	if err != nil {
		return fmt.Errorf("%w; nothing was cancelled", err)
	}
	return f.readGroups(func(rows []paymentfile.Payment) error {
		rows = slices.DeleteFunc(rows, func(row paymentfile.Payment) bool { return !isSelected(row.ID) })
		outcomes, err := s.cancelRows(ctx, rows)
		if err == nil {
			err = s.recordConflicts(ctx, rows, outcomes)
		}
		if err != nil {
			return describeMissingOutcomes(rows, err)
		}
		return report(Batch{Payments: rows, Outcomes: outcomes})
	})
}

func selectAll(string) bool { return true }

// newSelection returns a test for paymentIDs, or an error if the file lacks one of them.
func (f *File) newSelection(paymentIDs []string) (isSelected func(paymentID string) bool, _ error) {
	if len(paymentIDs) == 0 {
		return selectAll, nil
	}
	isFound := make(map[string]bool, len(paymentIDs))
	for _, paymentID := range paymentIDs {
		isFound[paymentID] = false
	}
	err := f.readPayments(func(row paymentfile.Payment) error {
		if _, isListed := isFound[row.ID]; isListed {
			isFound[row.ID] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, paymentID := range paymentIDs {
		if !isFound[paymentID] {
			return nil, fmt.Errorf("the file has no payment with the ID %q", paymentID)
		}
	}
	return func(paymentID string) bool { return isFound[paymentID] }, nil
}

func (s *sender) cancelRows(ctx context.Context, rows []paymentfile.Payment) ([]api.Outcome, error) {
	outcomes := make([]api.Outcome, len(rows))
	cancellations, ctx := errgroup.WithContext(ctx)
	cancellations.SetLimit(maxConcurrentCancellations)
	for index, row := range rows {
		cancellations.Go(func() error {
			if !isSent(row) {
				return s.lookUpOutcome(ctx, &row, &outcomes[index])
			}
			submitted := row.ToAPI(s.currency)
			return s.sendRequest(ctx, api.NewCancellationRequest(&submitted, &outcomes[index]))
		})
	}
	return outcomes, cancellations.Wait()
}
