package acceptance

import (
	"context"
	"slices"
	"time"

	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// A reader lags if its page has an entry that is older than maxReaderLag, or at least laggingPageLength blocks.
	maxReaderLag      = 2 * time.Second
	laggingPageLength = 64
)

// WaitingReader reads the payments that waited for the member's decision when it was opened, and those that are reserved
// for the member later. While it lags, it skips later ones that have ended. It is for one goroutine.
type WaitingReader struct {
	service *Service
	history *statement.PaymentReader
	// No payment before block first can still be decided. The read at readTime has shown that.
	first    protocol.Sequence
	readTime time.Time
	// ended holds the reservations from first on that had ended by block openSequence.
	ended        map[payment.Position]bool
	openSequence protocol.Sequence
}

// OpenWaitingReader returns a reader, and a block that follows every payment that was saved before the call.
func (s *Service) OpenWaitingReader(ctx context.Context) (_ *WaitingReader, head protocol.Sequence, err error) {
	r := &WaitingReader{service: s, history: s.config.Statements.NewUnstoredPaymentReader(), ended: map[payment.Position]bool{}}
	r.openSequence, err = r.updateFirstBlock(ctx)
	for next := r.first; err == nil && next <= r.openSequence; {
		var entries []query.Entry
		entries, next, err = s.readPage(ctx, r.history, next, r.openSequence)
		for index := range entries {
			result, _ := payment.DecodeResult(entries[index].Result) // The reader has selected the entry by its result.
			r.ended[result.Decided.Reservation] = true
		}
	}
	return r, r.openSequence, err
}

// updateFirstBlock orders a read of the oldest payment that waits, and returns the block of that read.
func (r *WaitingReader) updateFirstBlock(ctx context.Context) (head protocol.Sequence, _ error) {
	result, position, err := r.service.ReadPosition(ctx)
	r.readTime = time.Now()
	if err != nil {
		return 0, err
	}
	r.first = position.Sequence
	if oldest := result.Position.OldestIncomingSequence; oldest != 0 {
		r.first = protocol.Sequence(r.service.skipOverdue(ctx, oldest, uint64(position.Sequence)))
	}
	return position.Sequence, nil
}

// ReadEntries is query.Reader.ReadEntries for those payments.
func (r *WaitingReader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	if r.first > last {
		return nil, last + 1, nil
	}
	first = max(first, r.first)
	entries, next, err = r.service.readPage(ctx, r.history, first, last)
	if err != nil {
		return nil, 0, err
	}
	hasOldEntry := len(entries) > 0 && time.Since(entries[0].Time.ToTime()) > maxReaderLag
	isLagging := last > r.openSequence && (hasOldEntry || next-first >= laggingPageLength)
	if isLagging && time.Since(r.readTime) > maxReaderLag {
		readContext, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		_, _ = r.updateFirstBlock(readContext) // After a failure, the reader skips fewer payments.
	}
	return slices.DeleteFunc(entries, func(entry query.Entry) bool {
		position := getPosition(&entry)
		hasEnded := entry.Sequence < r.first || r.ended[position] || isLagging && r.service.cache.getFinal(position) != nil
		return hasEnded || !r.service.isIncomingReservation(&entry)
	}), next, nil
}
