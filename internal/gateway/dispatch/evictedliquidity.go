package dispatch

// The ledger's filter of other agents' evicted fundings and defundings also refuses some new IDs. The gateway then searches the
// history of the duplicate window, and tells the ledger. See journal/bugs/w2009-false-positives-of-the-eviction-filter.md.

import (
	"context"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// maxSearchWait bounds the wait of a request for a scan, which continues without it.
const maxSearchWait = 5 * time.Second

// windowLiquidity holds the identifiers of the fundings and defundings that other members saved from the start of the duplicate
// window up to block cursor.
type windowLiquidity struct {
	mutex  sync.Mutex
	cursor protocol.Sequence
	// isUsed has the results of getCleanSubject.
	isUsed map[payment.Subject]bool
	// scanned is closed at the end of the running scan, and is nil without one.
	scanned chan struct{}
}

// resubmitAfterSearch takes the outcomes of row, a funding or defunding. If the ledger's filter may have refused it wrongly, it returns
// those of another submission.
func (t *Term) resubmitAfterSearch(ctx context.Context, row Row, attempt *Attempt, outcomes []Outcome) ([]Outcome, error) {
	isRefused := outcomes[0].State == StateRefused && outcomes[0].Reason == payment.ReasonExpiredDate
	if !isRefused || attempt.IsCancellation || row.hasExpired(t.GetCutoff()) || t.config.GetVersion() < payment.LiquiditySearchVersion {
		return outcomes, nil
	}
	timeout := maxSearchWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	select {
	case <-t.scanWindowLiquidity():
	case <-time.After(timeout):
	}
	index := &t.windowLiquidity
	index.mutex.Lock()
	cursor := index.cursor
	isUsed := slices.ContainsFunc(row.subjects, func(subject payment.Subject) bool { return index.isUsed[getCleanSubject(subject)] })
	index.mutex.Unlock()
	if isUsed {
		return outcomes, nil
	}
	search := newRecordRow(t.encodeRefusal(payment.NewLiquiditySearch(row.subjects[0].Text, uint64(cursor))))
	rows := []Row{search, row}
	outcomes, err := t.Submit(ctx, rows, attempt)
	if err != nil {
		return nil, err
	}
	// The caller may now choose another ID, so no delayed copy may pass after a longer scan.
	if refused := &outcomes[1]; refused.State == StateRefused && refused.Reason == payment.ReasonExpiredDate {
		refused.isPermanent = false
		err = MarkUnknown(t.FinalizeRefusals(ctx, rows[1:], outcomes[1:]))
	}
	return outcomes[1:], err
}

// scanWindowLiquidity continues t.windowLiquidity up to the term's latest block unless a scan is running, and returns its signal.
func (t *Term) scanWindowLiquidity() <-chan struct{} {
	index := &t.windowLiquidity
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.scanned != nil {
		return index.scanned
	}
	if index.isUsed == nil {
		index.isUsed = map[payment.Subject]bool{}
	}
	index.scanned = make(chan struct{})
	cursor := index.cursor
	go t.runTask(func() {
		_ = t.readWindowLiquidity(cursor) // The ledger refuses a search that has ended too early, and the next one continues it.
		index.mutex.Lock()
		defer index.mutex.Unlock()
		close(index.scanned)
		index.scanned = nil
	})
	return index.scanned
}

func (t *Term) readWindowLiquidity(cursor protocol.Sequence) error {
	source := t.config.EarlyLiquidity
	reader, last := source.config.Client.GetReader(), t.GetLatestSequence()
	first, err := t.findWindowStart(reader)
	if err != nil {
		return err
	}
	scan := query.Scan[earlyLiquidity]{Reader: reader, Timeout: earlyLiquidityPageTimeout, ConvertPage: source.listTransfers}
	return scan.Run(t.lifetime, max(first, cursor+1), last, func(page earlyLiquidity) error {
		index := &t.windowLiquidity
		index.mutex.Lock()
		defer index.mutex.Unlock()
		for _, entry := range page.entries {
			transfer := DecodeTransfer(NewRecord(&entry))
			index.isUsed[getCleanSubject(payment.Subject{Kind: payment.SubjectPaymentID, Text: transfer.ID})] = true
			index.isUsed[getCleanSubject(payment.Subject{Kind: payment.SubjectUETR, Text: transfer.UETR})] = true
		}
		index.cursor = page.cursor
		return nil
	})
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
