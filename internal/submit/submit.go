// Package submit sends a payment file through a member's gateway.
//
// It keeps no state of its own. The gateway answers a payment that it has seen with the original
// outcome, so running a file again resumes it.
package submit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/gateway/api"
	"mirova.example/viewsync/internal/paymentfile"
)

// File is a payment file whose whole content has been validated.
type File struct {
	// PaymentCount is the number of payments.
	PaymentCount int

	input   io.ReadSeeker
	options paymentfile.Options
}

// Validate reads all of input. An error in the content is a *paymentfile.Error.
func Validate(ctx context.Context, input io.ReadSeeker, options paymentfile.Options) (*File, error) {
	file := &File{input: input, options: options}
	return file, file.readPayments(func(paymentfile.Payment) error {
		file.PaymentCount++
		return ctx.Err()
	})
}

func (f *File) readPayments(visit func(paymentfile.Payment) error) error {
	if _, err := f.input.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("the input is read twice, so it must be a regular file: %w", err)
	}
	return paymentfile.ReadPayments(f.input, f.options, visit)
}

// Batch is a run of consecutive payments of a file, with their outcomes.
type Batch struct {
	Payments []paymentfile.Payment
	Outcomes []api.Outcome
}

// Send submits the payments and calls report for each batch, in file order. It gives up once a batch
// has had no outcome for timeout.
//
// Reading, sending and reporting overlap, but only one batch is at the gateway at a time: a later one
// could otherwise overtake a batch that was refused or lost.
func (f *File) Send(ctx context.Context, gateway *api.Client, timeout time.Duration, report func(Batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	unsent, sent := make(chan Batch), make(chan Batch)
	group.Go(func() error {
		defer close(unsent)
		return f.readBatches(ctx, unsent)
	})
	group.Go(func() (err error) {
		defer close(sent)
		for batch := range unsent {
			if batch.Outcomes, err = f.sendBatch(ctx, gateway, timeout, batch.Payments); err != nil {
				return fmt.Errorf("no outcome from line %d on; running the command again resumes safely: %w", batch.Payments[0].Line, err)
			}
			if err := passBatch(ctx, sent, batch); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		for batch := range sent {
			if err := report(batch); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func passBatch(ctx context.Context, output chan<- Batch, batch Batch) error {
	select {
	case output <- batch:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("interrupted; running the command again resumes safely: %w", context.Cause(ctx))
	}
}

func (f *File) readBatches(ctx context.Context, output chan<- Batch) error {
	errChanged := errors.New("the file has changed since it was validated")
	var payments []paymentfile.Payment
	remainingCount := f.PaymentCount
	err := f.readPayments(func(next paymentfile.Payment) error {
		if remainingCount == 0 {
			return errChanged
		}
		if payments == nil {
			payments = make([]paymentfile.Payment, 0, min(remainingCount, api.MaxBatchPayments))
		}
		remainingCount--
		if payments = append(payments, next); len(payments) < cap(payments) {
			return nil
		}
		batch := Batch{Payments: payments}
		payments = nil
		return passBatch(ctx, output, batch)
	})
	if err == nil && remainingCount > 0 {
		return errChanged
	}
	return err
}

func (f *File) sendBatch(ctx context.Context, gateway *api.Client, timeout time.Duration, rows []paymentfile.Payment) (outcomes []api.Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	payments := make([]api.Payment, len(rows))
	for index := range rows {
		payments[index] = api.NewPayment(rows[index].Transfer, f.options.Currency)
	}
	err = api.Retry(ctx, func() (err error) {
		outcomes, err = gateway.SubmitBatch(ctx, payments)
		return err
	})
	return outcomes, err
}
