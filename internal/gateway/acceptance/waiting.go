package acceptance

import (
	"context"
	"math"
	"slices"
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
	// A gap in the feed of more than maxShortGapLength blocks is read as a backlog.
	maxShortGapLength = 32

	rejoinTimeout, rejoinPollInterval = 2 * time.Second, 20 * time.Millisecond
)

// WaitingReader reads the payments that waited for the member's decision when it was opened, and those that are reserved
// for the member later. It skips earlier ones that have ended or are overdue, and such later ones while it lags. It is for one goroutine.
type WaitingReader struct {
	service *Service
	history *statement.PaymentReader
	// No payment before block first can still be decided. The read at readTime has shown that.
	first    protocol.Sequence
	readTime time.Time
	// openSequence is the block of the ordered read that has opened the reader.
	openSequence protocol.Sequence
	// isFollowingFeed means that the previous page was from the feed.
	isFollowingFeed bool
}

// OpenWaitingReader returns a reader, and a block that follows every payment that was saved before the call.
func (s *Service) OpenWaitingReader(ctx context.Context) (_ *WaitingReader, head protocol.Sequence, err error) {
	// The feed then has the blocks that are saved while the reader reads the earlier ones.
	s.feed.markUsed()
	r := &WaitingReader{service: s, history: s.config.Statements.NewUnstoredPaymentReader()}
	r.openSequence, err = r.updateFirstBlock(ctx)
	if err != nil {
		return nil, 0, err
	}
	if r.openSequence-r.first >= laggingPageLength {
		s.waitForOwnReplica(ctx)
	}
	return r, r.openSequence, nil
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
		entries, next, err = r.service.readBacklog(ctx, first, min(last, r.openSequence))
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
	headTime := r.service.getHeadTime()
	var transfer payment.Instruction
	return slices.DeleteFunc(entries, func(entry query.Entry) bool {
		if entry.Sequence < r.first || !r.service.isIncomingReservation(&entry) {
			return true
		}
		if !isLagging && entry.Sequence > r.openSequence {
			return false
		}
		// A decision on an overdue payment could only cost a search for its release.
		_ = transfer.Decode(entry.Instruction) // The ledger has reserved it.
		return transfer.ExpiresAt.HasPassed(headTime) || r.service.cache.getFinal(getPosition(&entry)) != nil
	}), next, nil
}

// readNewPage returns a page from block first on, from the feed or from history, whichever has it earlier.
func (r *WaitingReader) readNewPage(ctx context.Context, first protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	feed, delay := r.service.feed, historyInterval
	feed.markUsed()
	if nearest, _ := feed.findPage(first); nearest != nil && nearest.First > first+maxShortGapLength {
		return r.service.readBacklog(ctx, first, nearest.First-1)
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
