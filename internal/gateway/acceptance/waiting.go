package acceptance

import (
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// A reader lags if its page has an entry that is older than maxReaderLag, or at least laggingPageLength blocks.
	maxReaderLag      = 2 * time.Second
	laggingPageLength = 64
	// A reader at the newest block waits for the feed alone for feedTimeout if that has had its previous page, and otherwise
	// for historyInterval, since each page of history costs f+1 queries.
	feedTimeout, historyInterval = 400 * time.Millisecond, 5 * time.Millisecond
	// maxGapScanLength bounds the blocks of one scan of a gap in the feed.
	maxGapScanLength = 256

	rejoinTimeout, rejoinPollInterval = 2 * time.Second, 20 * time.Millisecond
)

// WaitingReader reads the payments that waited for the member's decision when it was opened, and those that are reserved
// for the member later. While it lags, it skips later ones that have ended. It is for one goroutine.
type WaitingReader struct {
	service *Service
	history *statement.PaymentReader
	// No payment before block first can still be decided. The read at readTime has shown that.
	first    protocol.Sequence
	readTime time.Time
	// backlog holds the unread reservations that waited after block openSequence, in order.
	backlog      []query.Entry
	openSequence protocol.Sequence
	// isFollowingFeed means that the previous page was from the feed.
	isFollowingFeed bool
}

// OpenWaitingReader returns a reader, and a block that follows every payment that was saved before the call.
func (s *Service) OpenWaitingReader(ctx context.Context) (_ *WaitingReader, head protocol.Sequence, err error) {
	// The feed then has the blocks that are saved while the reader scans the earlier ones.
	s.feed.markUsed()
	r := &WaitingReader{service: s, history: s.config.Statements.NewUnstoredPaymentReader()}
	r.openSequence, err = r.updateFirstBlock(ctx)
	if err != nil {
		return nil, 0, err
	}
	if r.openSequence-r.first >= laggingPageLength {
		s.waitForOwnReplica(ctx)
	}
	r.backlog, _, err = r.scanWaiting(ctx, r.first, r.openSequence)
	return r, r.openSequence, err
}

// waitForOwnReplica leaves the link and the processors to a rejoin, for at most rejoinTimeout.
func (s *Service) waitForOwnReplica(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	for s.config.IsReplicaCaughtUp != nil && !s.config.IsReplicaCaughtUp() {
		if wait.Sleep(ctx, rejoinPollInterval) != nil {
			return
		}
	}
}

// scanWaiting reads the blocks first through last concurrently, because one page at a time is no faster than a loaded
// cluster. It returns the incoming reservations of those before next that have not ended there, also with an error.
func (r *WaitingReader) scanWaiting(ctx context.Context, first, last protocol.Sequence) (waiting []query.Entry, next protocol.Sequence, err error) {
	open := map[payment.Position]query.Entry{}
	next = first
	err = r.history.ScanPages(ctx, first, last, func(entries []query.Entry, following protocol.Sequence) {
		r.service.cache.addPage(blockRange{next, following}, entries, r.service.config.Member)
		next = following
		for index := range entries {
			if entry := &entries[index]; r.service.isIncomingReservation(entry) {
				open[getPosition(entry)] = cloneEntry(entry)
			} else {
				result, _ := payment.DecodeResult(entry.Result) // The reader has selected the entry by its result.
				delete(open, result.Decided.Reservation)
			}
		}
	})
	return slices.SortedFunc(maps.Values(open), func(a, b query.Entry) int { return getPosition(&a).Compare(getPosition(&b)) }), next, err
}

// takeBacklog removes the entries of backlog up to block last, and returns those from block first on.
func (r *WaitingReader) takeBacklog(first, last protocol.Sequence) []query.Entry {
	start := sort.Search(len(r.backlog), func(index int) bool { return r.backlog[index].Sequence >= first })
	end := sort.Search(len(r.backlog), func(index int) bool { return r.backlog[index].Sequence > last })
	taken := r.backlog[start:end:end]
	r.backlog = slices.Clone(r.backlog[end:])
	return taken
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

// ReadEntries is query.Reader.ReadEntries for those payments. No call may return to a block that an earlier one has covered.
func (r *WaitingReader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	if r.first > last {
		return nil, last + 1, nil
	}
	first = max(first, r.first)
	switch {
	case first <= r.openSequence:
		next = min(last, r.openSequence) + 1
		entries = r.takeBacklog(first, next-1)
	case last == math.MaxUint64:
		entries, next, err = r.readNewPage(ctx, first)
	default:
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
		hasEnded := entry.Sequence < r.first || isLagging && r.service.cache.getFinal(position) != nil
		return hasEnded || !r.service.isIncomingReservation(&entry)
	}), next, nil
}

// readNewPage returns a page from block first on, from the feed or from history, whichever has it earlier.
func (r *WaitingReader) readNewPage(ctx context.Context, first protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	feed, delay := r.service.feed, historyInterval
	feed.markUsed()
	if nearest, _ := feed.findPage(first); nearest != nil && nearest.First > first+query.ScanRangeBlocks {
		entries, next, err = r.scanWaiting(ctx, first, min(nearest.First, first+maxGapScanLength)-1)
		if next > first {
			return entries, next, nil
		}
		return nil, 0, err
	} else if nearest == nil && r.isFollowingFeed {
		delay = feedTimeout
	}
	feedContext, cancel := context.WithTimeout(ctx, delay)
	page := feed.waitForPage(feedContext, first)
	cancel()
	if page == nil {
		page = feed.raceHistory(ctx, first, func() bool { return true }, func(ctx context.Context) {
			entries, next, err = r.service.readPage(ctx, r.history, first, math.MaxUint64)
		})
	}
	if r.isFollowingFeed = page != nil; r.isFollowingFeed {
		return slices.Clone(page.Entries), page.Last + 1, nil
	}
	return entries, next, err
}
