package export

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"sync"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/pipeline"
	"mirova.example/viewsync/payment"
)

// Consecutive ranges of blocks are read and formatted concurrently, and written in order. At most
// (rangeQueueLength + 2) * (pageQueueLength + 1) formatted pages are held.
const (
	rangeBlockCount  = 32
	rangeQueueLength = 4
	pageQueueLength  = 8
)

var paymentColumns = []string{"sequence", "index", "member", "id", "debtor", "creditor", "amount", "status", "reason", "time"}

// blockRange delivers the CSV text of consecutive blocks.
type blockRange struct {
	pages chan []byte
	// err is set before pages is closed.
	err error
}

// WritePayments writes the ordered payments from block first through the replica's last executed block.
// After an error the output is a prefix of them.
func (e *Exporter) WritePayments(ctx context.Context, output io.Writer, first protocol.Sequence) error {
	last, err := e.waitForReplica(ctx)
	if err != nil {
		return err
	}
	if err := writeHeader(output, paymentColumns); err != nil {
		return err
	}

	var formatters sync.WaitGroup
	defer formatters.Wait()
	// The formatters outlive the producer that starts them, and end when this function returns.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return pipeline.Run(ctx, rangeQueueLength, func(_ context.Context, emit func(*blockRange) error) error {
		for start := max(first, 1); start <= last; start += rangeBlockCount {
			current := &blockRange{pages: make(chan []byte, pageQueueLength)}
			formatters.Go(func() {
				defer close(current.pages)
				current.err = e.formatRange(ctx, start, min(start+rangeBlockCount-1, last), current.pages)
			})
			if err := emit(current); err != nil {
				return err
			}
		}
		return nil
	}, func(current *blockRange) error {
		for page := range current.pages {
			if _, err := output.Write(page); err != nil {
				return err
			}
		}
		if current.err != nil {
			return fmt.Errorf("the export is incomplete: %w", current.err)
		}
		return nil
	})
}

// formatRange sends the pages of blocks first through last.
func (e *Exporter) formatRange(ctx context.Context, first, last protocol.Sequence, pages chan<- []byte) error {
	for first <= last {
		page, next, err := e.formatPage(ctx, first, last)
		if err != nil {
			return err
		}
		select {
		case pages <- page:
			first = next
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (e *Exporter) formatPage(ctx context.Context, first, last protocol.Sequence) (text []byte, next protocol.Sequence, err error) {
	const typicalRowSize = 160
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	entries, next, err := e.Reader.ReadEntries(ctx, first, last)
	if err != nil {
		return nil, 0, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, typicalRowSize*len(entries)))
	rows := paymentfile.NewCSVWriter(buffer)
	err = cmp.Or(writePayments(rows, entries, e.Currency), rows.Flush())
	return buffer.Bytes(), next, err
}

func writePayments(rows *paymentfile.CSVWriter, entries []query.Entry, currency payment.Currency) error {
	for index := range entries {
		ordered, err := api.DecodeEntry(&entries[index], currency)
		if err == nil && ordered != nil {
			err = rows.WriteRow(formatInteger(ordered.Sequence), formatInteger(ordered.Index), formatInteger(ordered.Member),
				ordered.ID, ordered.Debtor, ordered.Creditor, ordered.Amount, ordered.Status, ordered.Reason, paymentfile.FormatTime(ordered.Time))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func formatInteger[T ~uint16 | ~uint32 | ~uint64](value T) string {
	return strconv.FormatUint(uint64(value), 10)
}
