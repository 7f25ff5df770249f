package acceptance

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

var errHistoryBusy = errors.New("other calls are searching the member's history for reserved payments")

func getPosition(entry *query.Entry) payment.Position {
	return payment.Position{Sequence: uint64(entry.Sequence), Index: entry.Index}
}

// isIncomingReservation reports whether entry has reserved a payment for the member's decision.
func (s *Service) isIncomingReservation(entry *query.Entry) bool {
	if !payment.PeekIsReserved(entry.Result) {
		return false
	}
	result, err := payment.DecodeResult(entry.Result)
	return err == nil && result.CreditorMember == int(s.config.Member)
}

// FindTransfers sets the Transfer of each decision that names a reserved payment which the member may end with that verdict.
func (s *Service) FindTransfers(ctx context.Context, decisions []payment.Decision) error {
	var missing []*payment.Decision
	for index := range decisions {
		decision := &decisions[index]
		if final := s.cache.getFinal(decision.Reservation); final != nil && final.Instruction != nil {
			decision.Transfer = final.Instruction
		} else if entry, isKnown := s.cache.getReserved(decision.Reservation); isKnown {
			s.setTransfer(decision, entry)
		} else if decision.Reservation.Sequence > 0 {
			missing = append(missing, decision)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	slices.SortFunc(missing, func(a, b *payment.Decision) int { return a.Reservation.Compare(b.Reservation) })
	// A read of history would wait for a block that does not exist.
	if missing[len(missing)-1].Reservation.Sequence > uint64(s.getHead()) {
		if _, _, err := s.ReadPosition(ctx); err != nil {
			return err
		}
	}
	head := s.getHead()
	// Further decisions usually follow on the next blocks. A sweep has all of its releases at once.
	last := head
	if latest := missing[len(missing)-1]; latest.Verdict == payment.VerdictRelease {
		last = min(head, protocol.Sequence(latest.Reservation.Sequence))
	}
	reader := s.config.Statements.NewUnstoredPaymentReader()
	for _, decision := range missing {
		if decision.Reservation.Sequence > uint64(head) {
			break
		}
		entry, err := s.findReserved(ctx, reader, decision.Reservation, last)
		if err != nil {
			return err
		}
		s.setTransfer(decision, entry)
	}
	return nil
}

// findReleasedTransfers is FindTransfers for releases, which are in ascending order. It also finds the member's outgoing
// reservations that the feed has omitted, and those that it has inherited with a former member's accounts, which are not
// among its own entries.
func (s *Service) findReleasedTransfers(ctx context.Context, releases []payment.Decision) error {
	err := s.FindTransfers(ctx, releases)
	if s.config.Reader.IsParticipant() || err != nil {
		return err
	}
	if err := s.searchReleasedTransfers(ctx, releases, s.config.Statements.NewUnstoredPaymentReader().ReadEntries); err != nil {
		return err
	}
	return s.searchReleasedTransfers(ctx, releases, s.config.Reader.ReadEntries)
}

// entryReader is query.Reader.ReadEntries, or a selection of its entries.
type entryReader func(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error)

// searchReleasedTransfers sets each missing Transfer of releases that readEntries finds.
func (s *Service) searchReleasedTransfers(ctx context.Context, releases []payment.Decision, readEntries entryReader) (err error) {
	head := s.getHead()
	var entries []query.Entry
	var next protocol.Sequence
	for index := range releases {
		release := &releases[index]
		sequence := protocol.Sequence(release.Reservation.Sequence)
		if release.Transfer != nil || sequence == 0 || sequence > head {
			continue
		}
		if sequence >= next {
			entries, next, err = readEntries(ctx, sequence, head)
		}
		if err != nil {
			return err
		}
		offset, exists := slices.BinarySearchFunc(entries, release.Reservation, func(entry query.Entry, position payment.Position) int {
			return getPosition(&entry).Compare(position)
		})
		if exists && payment.PeekIsReserved(entries[offset].Result) {
			release.Transfer = bytes.Clone(entries[offset].Instruction)
		}
	}
	return nil
}

// setTransfer is FindTransfers for one decision and the entry of its reservation, which may be nil.
func (s *Service) setTransfer(decision *payment.Decision, entry *query.Entry) {
	if entry != nil && (decision.Verdict == payment.VerdictRelease || s.isIncomingReservation(entry)) {
		decision.Transfer = entry.Instruction
	}
}

// FindReserved returns the entry of a reservation whose Transfer FindTransfers has set. The caller must not modify it.
func (s *Service) FindReserved(ctx context.Context, reservation payment.Position) (*query.Entry, error) {
	return s.findReserved(ctx, s.config.Statements.NewUnstoredPaymentReader(), reservation, s.getHead())
}

// findReserved returns the entry that has reserved a payment of the member at position, whose block must exist, or nil.
// It reads ahead up to block last.
func (s *Service) findReserved(ctx context.Context, reader *statement.PaymentReader, position payment.Position, last protocol.Sequence) (*query.Entry, error) {
	for {
		if entry, isKnown := s.cache.getReserved(position); isKnown {
			return entry, nil
		}
		if err := s.loadPage(ctx, reader, protocol.Sequence(position.Sequence), last); err != nil {
			return nil, err
		}
	}
}

// findFinal returns the entry that has ended an incoming reservation by block last, which must exist, or nil.
func (s *Service) findFinal(ctx context.Context, reader *statement.PaymentReader, reservation payment.Position, last protocol.Sequence) (*query.Entry, error) {
	for first := protocol.Sequence(reservation.Sequence); ; {
		final, missing := s.cache.searchFinal(reservation, first)
		if final != nil || missing > last {
			return final, nil
		}
		if err := s.loadPage(ctx, reader, missing, last); err != nil {
			return nil, err
		}
		first = missing
	}
}

// loadPage adds block first, which must exist, to the cache. It reads one page ahead, up to block last, so that the calls which
// wait for a slot meanwhile usually need no read.
func (s *Service) loadPage(ctx context.Context, reader *statement.PaymentReader, first, last protocol.Sequence) (err error) {
	if s.historySlots.Acquire(ctx, 1) != nil {
		return errHistoryBusy
	}
	defer s.historySlots.Release(1)
	isCached := func() bool { return s.cache.findMissingBlock(first) > first }
	if isCached() {
		return nil
	}
	// The reply to a decision can precede the feed's page of its block.
	page := s.feed.raceHistory(ctx, first, isCached, func(ctx context.Context) {
		_, _, err = s.readPage(ctx, reader, first, max(first, last))
	})
	if page != nil {
		return nil
	}
	return err
}

// readPage is reader.ReadEntries, and adds the page to the cache.
func (s *Service) readPage(ctx context.Context, reader *statement.PaymentReader, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	entries, next, err = reader.ReadEntries(ctx, first, last)
	if err != nil {
		return nil, 0, err
	}
	s.cache.addPage(blockRange{first, next}, entries, s.config.Member)
	return entries, next, nil
}
