package dispatch

// The ledger's filters of other agents' evicted fundings and defundings also refuse some new IDs. The gateway then searches
// history, and tells the ledger. See journal/bugs/w2009-false-positives-of-the-eviction-filter.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/incomingindex"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// maxSearchWait bounds the wait of a request for the scans, which continue without it.
const maxSearchWait = 5 * time.Second

// searchedLiquidity holds the identifiers of the fundings and defundings that other members saved in the blocks after windowBase and
// up to cursor, which begin with the duplicate window or earlier. It has the undated ones up to undatedLast if isUndatedComplete is set.
type searchedLiquidity struct {
	mutex                           sync.Mutex
	windowBase, cursor, undatedLast protocol.Sequence
	isUndatedComplete               bool
	// isUsed has the results of getCleanSubject.
	isUsed map[payment.Subject]bool
	// windowScanned and undatedScanned are closed at the end of the running scan, and are nil without one.
	windowScanned, undatedScanned chan struct{}
	// undatedAgents holds the block at which each member's chain continues. Only the scan of undated transfers uses it.
	undatedAgents []payment.UndatedAgent
}

// getSearch returns what the scans have covered, and whether they have found one of subjects.
func (x *searchedLiquidity) getSearch(subjects ...payment.Subject) (_ payment.LiquiditySearch, isUsed bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	search := payment.LiquiditySearch{LastSequence: uint64(x.cursor), CoversUndated: x.isUndatedComplete && x.undatedLast >= x.windowBase}
	return search, slices.ContainsFunc(subjects, func(subject payment.Subject) bool { return x.isUsed[getCleanSubject(subject)] })
}

// addEntries adds the fundings and defundings among entries. The caller holds the mutex.
func (x *searchedLiquidity) addEntries(entries []query.Entry) {
	if x.isUsed == nil {
		x.isUsed = map[payment.Subject]bool{}
	}
	for _, entry := range entries {
		if transfer := DecodeTransfer(NewRecord(&entry)); transfer.Purpose.IsLiquidity() {
			x.isUsed[getCleanSubject(payment.Subject{Kind: payment.SubjectPaymentID, Text: transfer.ID})] = true
			x.isUsed[getCleanSubject(payment.Subject{Kind: payment.SubjectUETR, Text: transfer.UETR})] = true
		}
	}
}

func isRefusedAsExpired(outcome *Outcome) bool {
	return outcome.State == StateRefused && outcome.Reason == payment.ReasonExpiredDate
}

// newSearchContext bounds the waits of one request for the scans.
func newSearchContext(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := maxSearchWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, timeout)
}

// resubmitAfterSearch takes the outcomes of row, a funding or defunding. If the ledger's filters may have refused it wrongly, it returns
// those of another submission. It searches the undated transfers only if the search of the window has not sufficed.
func (t *Term) resubmitAfterSearch(ctx context.Context, row Row, attempt *Attempt, outcomes []Outcome) ([]Outcome, error) {
	if !isRefusedAsExpired(&outcomes[0]) || attempt.IsCancellation || row.hasExpired(t.GetCutoff()) || t.config.GetVersion() < payment.LiquiditySearchVersion {
		return outcomes, nil
	}
	searchContext, cancel := newSearchContext(ctx)
	defer cancel()
	var stated *payment.LiquiditySearch
	var rows []Row
	for _, scan := range []func(context.Context){t.scanWindowLiquidity, t.scanUndatedLiquidity} {
		scan(searchContext)
		search, isUsed := t.searchedLiquidity.getSearch(row.subjects...)
		if isUsed || stated != nil && stated.CoversUndated == search.CoversUndated {
			break
		}
		stated = &search
		rows = []Row{newRecordRow(t.encodeRefusal(search.NewRefusal(row.subjects[0].Text))), row}
		resubmitted, err := t.Submit(ctx, rows, attempt)
		if err != nil {
			return nil, err
		}
		if outcomes = resubmitted[1:]; !isRefusedAsExpired(&outcomes[0]) {
			return outcomes, nil
		}
	}
	if stated == nil {
		return outcomes, nil
	}
	// The caller may now choose another ID, so no delayed copy may pass after a longer scan.
	outcomes[0].isPermanent = false
	return outcomes, MarkUnknown(t.FinalizeRefusals(ctx, rows[1:], outcomes))
}

// IsLiquidityAbsent reports whether history shows that no other agent has an unexpired funding or defunding with subject, up to the
// term's latest block. It waits for the scans as a transfer does.
func (t *Term) IsLiquidityAbsent(ctx context.Context, subject payment.Subject) bool {
	ctx, cancel := newSearchContext(ctx)
	defer cancel()
	last := t.GetLatestSequence()
	t.scanWindowLiquidity(ctx)
	if _, isUsed := t.searchedLiquidity.getSearch(subject); isUsed {
		return false
	}
	t.scanUndatedLiquidity(ctx)
	search, isUsed := t.searchedLiquidity.getSearch(subject)
	return !isUsed && search.CoversUndated && search.LastSequence >= uint64(last)
}

// scanWindowLiquidity continues the scan of the window up to the term's latest block.
func (t *Term) scanWindowLiquidity(ctx context.Context) {
	t.joinLiquidityScan(ctx, &t.searchedLiquidity.windowScanned, t.readWindowLiquidity)
}

// scanUndatedLiquidity continues the scan of the undated transfers before the window.
func (t *Term) scanUndatedLiquidity(ctx context.Context) {
	t.joinLiquidityScan(ctx, &t.searchedLiquidity.undatedScanned, t.readUndatedLiquidity)
}

// joinLiquidityScan starts read unless running is set, and returns at the end of that scan or of ctx.
func (t *Term) joinLiquidityScan(ctx context.Context, running *chan struct{}, read func() error) {
	mutex := &t.searchedLiquidity.mutex
	mutex.Lock()
	if *running == nil {
		*running = make(chan struct{})
		go t.runTask(func() {
			_ = read() // A search that has ended too early lets nothing pass, and the next one continues it.
			mutex.Lock()
			defer mutex.Unlock()
			close(*running)
			*running = nil
		})
	}
	scanned := *running
	mutex.Unlock()
	select {
	case <-scanned:
	case <-ctx.Done():
	}
}

func (t *Term) readWindowLiquidity() error {
	source, index := t.config.EarlyLiquidity, &t.searchedLiquidity
	reader, last := source.config.Client.GetReader(), t.GetLatestSequence()
	first, err := t.findWindowStart(reader)
	if err != nil {
		return err
	}
	index.mutex.Lock()
	if first > index.cursor+1 {
		index.windowBase, index.cursor = first-1, first-1
	}
	cursor := index.cursor
	index.mutex.Unlock()
	scan := query.Scan[earlyLiquidity]{Reader: reader, Timeout: earlyLiquidityPageTimeout, ConvertPage: source.listTransfers}
	return scan.Run(t.lifetime, cursor+1, last, func(page earlyLiquidity) error {
		index.mutex.Lock()
		defer index.mutex.Unlock()
		index.addEntries(page.entries)
		index.cursor = page.cursor
		return nil
	})
}

func (t *Term) readUndatedLiquidity() error {
	reader, index := t.config.EarlyLiquidity.config.Client.GetReader(), &t.searchedLiquidity
	index.mutex.Lock()
	windowBase, undatedLast := index.windowBase, index.undatedLast
	index.mutex.Unlock()
	if windowBase > undatedLast {
		ctx, cancel := context.WithTimeout(t.lifetime, earlyLiquidityPageTimeout)
		defer cancel()
		reader.RaiseMinimumSequence(t.GetLatestSequence())
		response, err := reader.QueryAgreedAnswer(ctx, payment.AppendQueryUndatedAgents(nil, uint64(windowBase)))
		if err != nil {
			return err
		}
		agents, err := payment.DecodeUndatedAgents(response)
		if err != nil {
			return err
		}
		index.mutex.Lock()
		index.undatedAgents, index.undatedLast, index.isUndatedComplete = agents, windowBase, false
		index.mutex.Unlock()
	}
	for offset := range index.undatedAgents {
		agent := &index.undatedAgents[offset]
		chain := incomingindex.UndatedChain{Reader: reader, Member: protocol.MemberID(agent.Member)}
		if err := chain.Walk(t.lifetime, protocol.Sequence(agent.LastSequence), func(entries []query.Entry, _, next protocol.Sequence) error {
			index.mutex.Lock()
			defer index.mutex.Unlock()
			index.addEntries(entries)
			agent.LastSequence = uint64(next)
			return nil
		}); err != nil {
			return err
		}
	}
	index.mutex.Lock()
	defer index.mutex.Unlock()
	index.isUndatedComplete = true
	return nil
}

// findWindowStart returns the first block of the duplicate window.
func (t *Term) findWindowStart(reader *query.Reader) (protocol.Sequence, error) {
	ctx, cancel := context.WithTimeout(t.lifetime, earlyLiquidityPageTimeout)
	defer cancel()
	current := t.calendar.Load()
	for date := int(current.cutoff); date <= int(current.today); date++ {
		day, err := dayreport.QueryDay(ctx, reader, payment.Date(date), current.today)
		if err != nil {
			return 0, err
		}
		if int(day.Date) == date {
			return protocol.Sequence(day.FirstSequence), nil
		}
	}
	return 1, nil
}
