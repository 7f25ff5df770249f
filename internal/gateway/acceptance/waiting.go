package acceptance

import (
	"context"
	"math"
	"slices"
	"sync"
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
	// A reader at the newest block waits for the feed alone for feedTimeout if that has had its previous page, and otherwise
	// for historyInterval, since each page of history costs f+1 queries.
	feedTimeout, historyInterval = 400 * time.Millisecond, 5 * time.Millisecond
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
	// isFollowingFeed means that the previous page was from the feed.
	isFollowingFeed bool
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
	if first > r.openSequence && last == math.MaxUint64 {
		entries, next, err = r.readNewPage(ctx, first)
	} else {
		entries, next, err = r.service.readPage(ctx, r.history, first, last)
	}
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

// readNewPage returns a page from block first on, from the feed or from history, whichever has it earlier.
func (r *WaitingReader) readNewPage(ctx context.Context, first protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	feed, delay := r.service.feed, historyInterval
	feed.markUsed()
	if r.isFollowingFeed {
		delay = feedTimeout
	}
	feedContext, cancel := context.WithTimeout(ctx, delay)
	page := feed.waitForPage(feedContext, first)
	cancel()
	if page == nil {
		historyContext, cancel := context.WithCancel(ctx)
		var waiting sync.WaitGroup
		waiting.Go(func() {
			if page = feed.waitForPage(historyContext, first); page != nil {
				cancel()
			}
		})
		entries, next, err = r.service.readPage(historyContext, r.history, first, math.MaxUint64)
		cancel()
		waiting.Wait()
	}
	if r.isFollowingFeed = page != nil; r.isFollowingFeed {
		return slices.Clone(page.Entries), page.Last + 1, nil
	}
	return entries, next, err
}
