package incomingindex

// The indexes of a former member lack the decision on a reservation if that follows the member's last block or, for an undated
// payment, if the member left without recording it. See journal/bugs/m3765-reserved-when-the-payer-left.md.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// maxDecisionWait bounds the wait of a request for a scan, which continues without it.
const maxDecisionWait = 2 * time.Second

var errDecisionsFound = errors.New("the scan has found every requested decision")

// decisionSearch scans history, on demand, for the decisions on the reservations of a former member. It is safe for concurrent use.
type decisionSearch struct {
	reader  *query.Reader
	member  protocol.MemberID
	demands chan struct{}
	// The latest scans have read the blocks from first up to, but excluding, next. Only Run uses these fields.
	first, next protocol.Sequence

	mutex sync.Mutex
	// byReservation omits the decisions that member has recorded, so the ledger's limit of its reservations bounds the size.
	byReservation map[payment.Position]query.Entry
	// requested holds the reservations for the next scan, at whose end scanned is closed.
	requested map[payment.Position]bool
	scanned   chan struct{}
}

func newDecisionSearch(reader *query.Reader, member protocol.MemberID) *decisionSearch {
	return &decisionSearch{
		reader: reader, member: member, demands: make(chan struct{}, 1), scanned: make(chan struct{}),
		byReservation: map[payment.Position]query.Entry{}, requested: map[payment.Position]bool{},
	}
}

// IsReserved reports whether entry, which may be nil, is a payment without a final outcome.
func IsReserved(entry *query.Entry) bool { return entry != nil && payment.PeekIsReserved(entry.Result) }

// ApplyDecisions overwrites each of entries, which are results of FindSent, with its decision if it is reserved. An entry stays
// reserved if the gateway finds no decision within maxDecisionWait.
func (x *Index) ApplyDecisions(ctx context.Context, entries ...*query.Entry) {
	if !slices.ContainsFunc(entries, IsReserved) {
		return
	}
	scanned := x.decisions.applyKnownDecisions(entries)
	if scanned == nil {
		return
	}
	wait.Notify(x.decisions.demands)
	timeout := maxDecisionWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	select {
	case <-scanned:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	x.decisions.applyKnownDecisions(entries)
}

// applyKnownDecisions returns nil if no entry stays reserved, and otherwise the signal of the next scan, which searches for those.
func (s *decisionSearch) applyKnownDecisions(entries []*query.Entry) (scanned <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		if !IsReserved(entry) {
			continue
		}
		if decision, exists := s.byReservation[getPosition(entry)]; exists {
			*entry = decision
		} else {
			s.requested[getPosition(entry)] = true
			scanned = s.scanned
		}
	}
	return scanned
}

// Run implements task. It reports no failure, because the next request repeats a scan that has failed.
func (s *decisionSearch) Run(ctx context.Context, _ func(error)) {
	for {
		select {
		case <-s.demands:
		case <-ctx.Done():
			return
		}
		s.mutex.Lock()
		requested, scanned := s.requested, s.scanned
		s.requested, s.scanned = map[payment.Position]bool{}, make(chan struct{})
		for reservation := range s.byReservation {
			delete(requested, reservation)
		}
		s.mutex.Unlock()
		if len(requested) > 0 {
			_ = s.scanHistory(ctx, requested)
		}
		close(scanned)
	}
}

// scanHistory reads blocks until it has a decision for each of requested, or has reached the last block that a replica reports.
func (s *decisionSearch) scanHistory(ctx context.Context, requested map[payment.Position]bool) error {
	queryContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, last, err := s.reader.QueryApplication(queryContext, payment.AppendFindDay(nil, 0))
	if err != nil {
		return err
	}
	oldest := last + 1
	for reservation := range requested {
		oldest = min(oldest, protocol.Sequence(reservation.Sequence))
	}
	if oldest < s.first || oldest > s.next {
		s.first, s.next = oldest, oldest
	}
	scan := query.Scan[page]{Reader: s.reader, Timeout: readTimeout, ConvertPage: s.selectEntries}
	return scan.Run(ctx, s.next, last, func(selected page) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, entry := range selected.entries {
			result, _ := payment.DecodeResult(entry.Result) // selectEntries has decoded it.
			if result.Decided.Reservation.Sequence == 0 {
				delete(s.byReservation, payment.GetRecordedReservation(entry.Instruction))
			} else {
				s.byReservation[result.Decided.Reservation] = entry
				delete(requested, result.Decided.Reservation)
			}
		}
		s.next = selected.last + 1
		if len(requested) == 0 {
			return errDecisionsFound
		}
		return nil
	})
}

// selectEntries returns the decisions on the member's reservations, and its outcome records. They share no memory with blocks.
func (s *decisionSearch) selectEntries(blocks []protocol.ExecutedBlock) (page, error) {
	selected := page{last: blocks[len(blocks)-1].Block.Sequence}
	entries, err := query.ListEntries(blocks)
	var instruction payment.Instruction
	for _, entry := range entries {
		isDecision := api.ResolveDecision(&entry)
		if entry.Member != s.member {
			continue
		}
		result, err := payment.DecodeResult(entry.Result)
		if isDecision || err == nil && result.Decided.Execution.Sequence != 0 && isOutcomeRecord(&entry, &instruction) {
			entry.Instruction, entry.Result = bytes.Clone(entry.Instruction), bytes.Clone(entry.Result)
			selected.entries = append(selected.entries, entry)
		}
	}
	return selected, err
}
