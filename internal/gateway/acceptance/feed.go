package acceptance

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/recovery"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// feedIdleTimeout is the time without a waiting payment or stream after which the gateway leaves its feed.
	feedIdleTimeout = time.Minute
	// A feedWindow holds at most feedWindowSize bytes. Each page counts feedPageOverhead more than its entries.
	feedWindowSize, feedPageOverhead = 64 << 20, 16 << 10
)

// feedWindow holds the incoming reservations of the latest pages of the member's feed. It is safe for concurrent use.
type feedWindow struct {
	// demands signals a call of markUsed.
	demands chan struct{}

	mutex sync.Mutex
	// pages is in order of arrival, and size is the sum of their getPageSize.
	pages []*query.FeedPage
	size  int
	// last is the highest block of any page.
	last protocol.Sequence
	// added is closed and replaced when a page is added, which was at addTime.
	added            chan struct{}
	addTime, useTime time.Time
}

func newFeedWindow() *feedWindow {
	return &feedWindow{demands: make(chan struct{}, 1), added: make(chan struct{})}
}

func getPageSize(page *query.FeedPage) int {
	size := feedPageOverhead
	for index := range page.Entries {
		size += cacheEntryOverhead + len(page.Entries[index].Instruction)
	}
	return size
}

func (w *feedWindow) addPage(page *query.FeedPage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pages = append(w.pages, page)
	for w.size += getPageSize(page); w.size > feedWindowSize; w.pages = w.pages[1:] {
		w.size -= getPageSize(w.pages[0])
		w.pages[0] = nil
	}
	w.last = max(w.last, page.Last)
	w.addTime = time.Now()
	close(w.added)
	w.added = make(chan struct{})
}

// waitForPage returns the page that has block sequence, or nil once ctx has ended. A page may follow later ones.
func (w *feedWindow) waitForPage(ctx context.Context, sequence protocol.Sequence) *query.FeedPage {
	for {
		page, added := w.findPage(sequence)
		if page != nil && page.First <= sequence {
			return page
		}
		select {
		case <-added:
		case <-ctx.Done():
			return nil
		}
	}
}

// raceHistory calls readHistory, whose context ends if the page of block sequence arrives first and isSufficient then
// holds. It returns that page, or nil.
func (w *feedWindow) raceHistory(ctx context.Context, sequence protocol.Sequence, isSufficient func() bool, readHistory func(context.Context)) (page *query.FeedPage) {
	var waiting sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting.Go(func() {
		if found := w.waitForPage(ctx, sequence); found != nil && isSufficient() {
			page = found
			cancel()
		}
	})
	readHistory(ctx)
	cancel()
	waiting.Wait()
	return page
}

// findPage returns the page that has block sequence, or else the nearest later one, or nil. added signals the next page.
func (w *feedWindow) findPage(sequence protocol.Sequence) (nearest *query.FeedPage, added <-chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if sequence > w.last {
		return nil, w.added
	}
	for _, page := range slices.Backward(w.pages) {
		if page.First <= sequence && sequence <= page.Last {
			return page, w.added
		}
		if page.First > sequence && (nearest == nil || page.First < nearest.First) {
			nearest = page
		}
	}
	return nearest, w.added
}

// markUsed makes the gateway follow its feed for at least feedIdleTimeout.
func (w *feedWindow) markUsed() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.useTime = time.Now()
	wait.Notify(w.demands)
}

// getIdleTimes returns the times since the last page and since the last call of markUsed.
func (w *feedWindow) getIdleTimes() (sincePage, sinceUse time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Since(w.addTime), time.Since(w.useTime)
}

// followFeed passes the member's feed to the collector, the cache and the window while that is used, until ctx ends.
func (s *Service) followFeed(ctx context.Context) {
	for {
		select {
		case <-s.feed.demands:
		case <-ctx.Done():
			return
		}
		feedContext, cancel := context.WithCancel(ctx)
		var following sync.WaitGroup
		following.Go(func() {
			defer cancel()
			_ = recovery.Run(feedContext, func() { s.config.Reader.FollowFeed(feedContext, s.consumeFeedPage) }) // It has logged the cause.
		})
		for _, idleTime := s.feed.getIdleTimes(); idleTime < feedIdleTimeout; _, idleTime = s.feed.getIdleTimes() {
			if wait.Sleep(feedContext, feedIdleTimeout-idleTime) != nil {
				break
			}
		}
		cancel()
		following.Wait()
	}
}

// consumeFeedPage takes the entries that ledger.Ledger.SelectFeedMembers selects.
func (s *Service) consumeFeedPage(page *query.FeedPage) {
	outcomes := make([]feedOutcome, 0, len(page.Entries))
	final := map[payment.Position]*query.Entry{}
	reservedCount := 0
	for index := range page.Entries {
		entry := &page.Entries[index]
		if payment.PeekIsReserved(entry.Result) {
			reservedCount++
			continue
		}
		result, _ := payment.DecodeResult(entry.Result) // The ledger has selected the entry by its result.
		payer := protocol.MemberID(result.Decided.Payer)
		if payer == s.config.Member {
			outcomes = append(outcomes, newFeedOutcome(entry, &result))
		}
		if result.CreditorMember == int(s.config.Member) {
			final[result.Decided.Reservation] = &query.Entry{Sequence: entry.Sequence, Index: entry.Index, Time: entry.Time, Member: payer, Result: bytes.Clone(entry.Result)}
		}
	}
	s.mutex.Lock()
	current := s.collector
	s.mutex.Unlock()
	if current != nil && len(outcomes) > 0 {
		current.applyFeedOutcomes(outcomes)
	}
	reserved := make([]query.Entry, 0, reservedCount)
	for index := range page.Entries {
		if payment.PeekIsReserved(page.Entries[index].Result) {
			reserved = append(reserved, cloneEntry(&page.Entries[index]))
		}
	}
	s.cache.addFeedPage(blockRange{page.First, page.Last + 1}, reserved, final)
	s.raiseHead(page.Last, page.Time.ToTime())
	s.feed.addPage(&query.FeedPage{First: page.First, Last: page.Last, Entries: reserved})
}

// feedOutcome is the end of one of the member's outgoing reservations.
type feedOutcome struct {
	reservation    payment.Position
	reason         payment.Reason
	creditorMember int
	// decided is as in the result of payment.AppendRecordOutcome.
	decided payment.Decided
}

// newFeedOutcome takes the entry of a decision and its decoded result.
func newFeedOutcome(entry *query.Entry, result *payment.Result) feedOutcome {
	execution := payment.Execution{Sequence: uint64(entry.Sequence), Index: entry.Index, Time: int64(entry.Time)}
	return feedOutcome{
		reservation: result.Decided.Reservation, reason: result.Reason, creditorMember: result.CreditorMember,
		decided: payment.Decided{Day: result.Today, ReasonCode: result.Decided.ReasonCode, Execution: execution},
	}
}
