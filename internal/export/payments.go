package export

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"

	"mirova.example/viewsync/internal/gateway/api"
	"mirova.example/viewsync/internal/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// Consecutive ranges of blocks are read and formatted concurrently, and written in order. At most
// (rangeQueueLength + 2) * (pageQueueLength + 1) formatted pages are held.
const (
	rangeBlockCount  = 32
	rangeQueueLength = 4
	pageQueueLength  = 8
)

var paymentColumns = []string{"sequence", "index", "member", "id", "debtor", "creditor", "amount", "status", "reason"}

// formattedPage is the CSV text of one page of blocks, or the error that ends its range.
type formattedPage struct {
	text []byte
	err  error
}

// WritePayments writes the ordered payments from block first through the replica's last executed block.
// After an error the output is a prefix of them.
func (e *Exporter) WritePayments(ctx context.Context, output io.Writer, first protocol.Sequence) error {
	last, err := e.waitForReplica(ctx)
	if err != nil {
		return err
	}
	header := paymentfile.NewCSVWriter(output)
	if err := cmp.Or(header.WriteRow(paymentColumns...), header.Flush()); err != nil {
		return err
	}

	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ranges := make(chan chan formattedPage, rangeQueueLength)
	goroutines.Go(func() {
		defer close(ranges)
		for start := max(first, 1); start <= last; start += rangeBlockCount {
			pages := make(chan formattedPage, pageQueueLength)
			if !sendUnlessDone(ctx, ranges, pages) {
				return
			}
			goroutines.Go(func() { e.formatRange(ctx, start, min(start+rangeBlockCount-1, last), pages) })
		}
	})
	for pages := range ranges {
		for page := range pages {
			if page.err != nil {
				return fmt.Errorf("the export is incomplete: %w", page.err)
			}
			if _, err := output.Write(page.text); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			break // The range may have ended early.
		}
	}
	return context.Cause(ctx)
}

func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// formatRange sends the pages of blocks first through last, and closes pages.
func (e *Exporter) formatRange(ctx context.Context, first, last protocol.Sequence, pages chan<- formattedPage) {
	defer close(pages)
	for next := first; next <= last; {
		var page formattedPage
		page.text, next, page.err = e.formatPage(ctx, next, last)
		if !sendUnlessDone(ctx, pages, page) || page.err != nil {
			return
		}
	}
}

func (e *Exporter) formatPage(ctx context.Context, first, last protocol.Sequence) (text []byte, next protocol.Sequence, err error) {
	const typicalRowSize = 112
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
				ordered.ID, ordered.Debtor, ordered.Creditor, ordered.Amount, ordered.Status, ordered.Reason)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
