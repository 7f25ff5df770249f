// Package submit sends or cancels a payment file through a member's gateway.
//
// It keeps no state of its own. The gateway answers a payment that it has seen with the original
// outcome, so running a file again resumes it.
package submit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"math/big"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/pipeline"
)

// File is a payment file whose whole content has been validated.
type File struct {
	// PaymentCount is the number of payments.
	PaymentCount int
	// ShortenedCount is the number of payments with a shortened reference.
	ShortenedCount int
	// OmittedDetailsCount is the number of payments with paymentfile.Payment.HasOmittedDetails.
	OmittedDetailsCount int

	input   io.ReadSeeker
	options paymentfile.Options
	// blockHashes identifies the validated bytes.
	blockHashes        [][sha256.Size]byte
	isXML              bool
	hasMisreadID       bool
	hasRepeatOnlyError bool
}

// Validate reads all of input. An error in the content is a *paymentfile.Error.
func Validate(ctx context.Context, input io.ReadSeeker, options paymentfile.Options) (*File, error) {
	file := &File{input: input, options: options}
	content, err := file.rewindInput()
	if err != nil {
		return nil, err
	}
	file.isXML, err = iso20022.IsXML(content)
	if err != nil {
		return nil, err
	}
	var sum, amount big.Int
	err = file.readPayments(func(next paymentfile.Payment) error {
		if next.HasShortenedReference {
			file.ShortenedCount++
		}
		if next.HasOmittedDetails {
			file.OmittedDetailsCount++
		}
		file.PaymentCount++
		file.hasMisreadID = file.hasMisreadID || next.HasMisreadID()
		file.hasRepeatOnlyError = file.hasRepeatOnlyError || next.RepeatOnlyError != nil
		sum.Add(&sum, amount.SetInt64(next.Amount))
		return context.Cause(ctx)
	})
	if err != nil {
		return nil, err
	}
	return file, file.checkTotals(&sum)
}

// checkTotals compares the file, whose amounts add up to sum, with the totals that its options expect.
func (f *File) checkTotals(sum *big.Int) error {
	expectedCount := f.options.ExpectedCount
	if expectedCount != nil && *expectedCount != f.PaymentCount {
		return fmt.Errorf("the file has %d payments, but --expected-count is %d", f.PaymentCount, *expectedCount)
	}
	expectedSum := f.options.ExpectedSum
	formatAmount := f.options.Currency.FormatAmount
	switch {
	case expectedSum == nil:
	case !sum.IsInt64():
		return fmt.Errorf("the sum of the amounts exceeds 64-bit minor units, but --expected-sum is %s", formatAmount(*expectedSum))
	case sum.Int64() != *expectedSum:
		return fmt.Errorf("the amounts add up to %s, but --expected-sum is %s", formatAmount(sum.Int64()), formatAmount(*expectedSum))
	}
	return nil
}

// rewindInput begins a pass over the bytes of the file.
func (f *File) rewindInput() (io.Reader, error) {
	if _, err := f.input.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("the input is read twice, so it must be a regular file: %w", err)
	}
	return &pinnedReader{input: f.input, hashes: &f.blockHashes}, nil
}

func (f *File) readPayments(visit func(paymentfile.Payment) error) error {
	content, err := f.rewindInput()
	if err != nil {
		return err
	}
	if f.isXML {
		return iso20022.ReadPayments(content, f.options, visit)
	}
	return csvfile.ReadPayments(content, f.options, visit)
}

// Batch is a run of consecutive payments of a file, with their outcomes.
type Batch struct {
	Payments []paymentfile.Payment
	Outcomes []api.Outcome
}

// Send submits the payments and calls report for each batch, in file order. It gives up once a batch
// has had no outcome for timeout.
//
// Reading and encoding, sending, and decoding and reporting overlap. Without a payment stream, only one batch is at
// the gateway at a time: a later one could otherwise overtake a batch that was refused or lost.
func (f *File) Send(ctx context.Context, gateway *api.Client, epochs *protocol.Epochs, timeout time.Duration, report func(Batch) error) error {
	s := &sender{gateway: gateway, epochs: epochs, currency: f.options.Currency, timeout: timeout, maxBodySize: math.MaxInt}
	if err := s.checkIDs(ctx, f, selectAll); err != nil {
		return fmt.Errorf("%w; nothing was sent", err)
	}
	sendBatches := func(ctx context.Context, emit func(sentBatch) error) error {
		return f.sendBatches(ctx, newStreamSender(ctx, s, emit))
	}
	err := pipeline.Run(ctx, 0, sendBatches, func(batch sentBatch) error {
		outcomes, err := s.collectOutcomes(ctx, batch)
		if err != nil {
			return describeMissingOutcomes(batch.payments, err)
		}
		return report(Batch{Payments: batch.payments, Outcomes: outcomes})
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("interrupted; running the command again resumes safely: %w", context.Cause(ctx))
	}
	return err
}

// sendBatches finishes the batches that precede a failure to read the file, and then returns that failure.
func (f *File) sendBatches(ctx context.Context, s *streamSender) error {
	var readError error
	readBatches := func(ctx context.Context, emit func(preparedBatch) error) error {
		readError = f.readBatches(ctx, emit)
		return nil
	}
	if err := pipeline.Run(ctx, 0, readBatches, func(batch preparedBatch) error { return s.addBatch(ctx, batch) }); err != nil {
		return err
	}
	return cmp.Or(s.finishBatches(ctx, 0), readError)
}

func describeMissingOutcomes(payments []paymentfile.Payment, cause error) error {
	return fmt.Errorf("no outcome from line %d on; running the command again resumes safely: %w", payments[0].Line, cause)
}

// maxBatchSize bounds the sum of estimateRowSize over a batch, and so the memory: two batches and those on the stream are in progress, each also as JSON.
const maxBatchSize = 768 << 10

// estimateRowSize returns the approximate size of row as JSON.
func estimateRowSize(row *paymentfile.Payment) int {
	const overheadSize = 100
	size := overheadSize + len(row.ID) + len(row.Debtor) + len(row.Creditor) + len(row.Reference) +
		len(row.UETR) + len(row.EndToEndID) + len(row.InstructionID) + len(row.TransactionID)
	if request := row.Return; request != nil {
		original := &request.Original
		size += len(request.Debtor) + len(request.Reference) + len(original.Debtor) + len(original.Creditor) + len(original.Reference) +
			len(original.UETR) + len(original.EndToEndID) + len(original.InstructionID) + len(original.TransactionID)
	}
	return size
}

func (f *File) readBatches(_ context.Context, emit func(preparedBatch) error) error {
	return f.readGroups(func(rows []paymentfile.Payment) error {
		batch, err := prepareBatch(rows, f.options.Currency)
		if err != nil {
			return err
		}
		return emit(batch)
	})
}

// readGroups passes consecutive payments that fit one batch to visit, which may keep them.
func (f *File) readGroups(visit func([]paymentfile.Payment) error) error {
	var rows []paymentfile.Payment
	remainingCount := f.PaymentCount
	batchSize, messageIDsSize := 0, 0
	return f.readPayments(func(next paymentfile.Payment) error {
		batchSize += estimateRowSize(&next)
		if rows == nil {
			rows = make([]paymentfile.Payment, 0, min(remainingCount, api.MaxBatchPayments, maxBatchSize/batchSize))
		}
		remainingCount--
		if len(rows) == 0 {
			messageIDsSize = 0
		}
		if len(rows) == 0 || next.Original.MessageID != rows[len(rows)-1].Original.MessageID {
			messageIDsSize += len(api.FormatMessageRun(api.MaxBatchPayments, next.Original.MessageID)) + len(",")
		}
		rows = append(rows, next)
		if len(rows) < cap(rows) && batchSize < maxBatchSize && messageIDsSize < api.MaxMessageIDsSize {
			return nil
		}
		group := rows
		rows = nil
		batchSize = 0
		return visit(group)
	})
}
