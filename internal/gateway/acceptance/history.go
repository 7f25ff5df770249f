package acceptance

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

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
	return s.findTransfers(ctx, decisions, s.config.Statements.NewPaymentReader(false))
}

// entryReader reads the entries of blocks, or those that concern the member.
type entryReader interface {
	ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error)
}

func (s *Service) findTransfers(ctx context.Context, decisions []payment.Decision, reader entryReader) error {
	missing := map[protocol.Sequence][]*payment.Decision{}
	for index := range decisions {
		decision := &decisions[index]
		if decision.Transfer == nil {
			decision.Transfer = s.transfers.getTransfer(decision.Reservation)
		}
		if sequence := protocol.Sequence(decision.Reservation.Sequence); decision.Transfer == nil && sequence > 0 {
			missing[sequence] = append(missing[sequence], decision)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	// A read of history would wait for a block that does not exist.
	_, head, err := s.ReadPosition(ctx)
	if err != nil {
		return err
	}
	if s.historySlots.Acquire(ctx, 1) != nil {
		return errHistoryBusy
	}
	defer s.historySlots.Release(1)
	for _, sequence := range slices.Sorted(maps.Keys(missing)) {
		if sequence > head.Sequence {
			break
		}
		entries, _, err := reader.ReadEntries(ctx, sequence, sequence)
		if err != nil {
			return err
		}
		for _, decision := range missing[sequence] {
			decision.Transfer = s.selectTransfer(entries, decision)
		}
	}
	return nil
}

// selectTransfer is FindTransfers for one decision and the member's entries of its block.
func (s *Service) selectTransfer(entries []query.Entry, decision *payment.Decision) []byte {
	index, exists := slices.BinarySearchFunc(entries, decision.Reservation, func(entry query.Entry, position payment.Position) int {
		return getPosition(&entry).Compare(position)
	})
	if !exists {
		return nil
	}
	entry := &entries[index]
	isRelease := decision.Verdict == payment.VerdictRelease && payment.PeekIsReserved(entry.Result)
	if !isRelease && !s.isIncomingReservation(entry) {
		return nil
	}
	return bytes.Clone(entry.Instruction)
}

// findFinalEntries sets the final outcome of each reservation in entries, all of which have ended by block last.
func (s *Service) findFinalEntries(ctx context.Context, entries map[payment.Position]*query.Entry, last protocol.Sequence) error {
	if len(entries) == 0 {
		return nil
	}
	first := slices.MinFunc(slices.Collect(maps.Keys(entries)), payment.Position.Compare)
	missingCount := len(entries)
	return s.visitFinalEntries(ctx, protocol.Sequence(first.Sequence), last, func(reservation payment.Position, entry *query.Entry) (isLast bool) {
		if _, isMissing := entries[reservation]; isMissing {
			entries[reservation] = new(*entry)
			missingCount--
		}
		return missingCount == 0
	})
}

// visitFinalEntries calls visit with the member's entries of the blocks first through last that end a reservation.
func (s *Service) visitFinalEntries(ctx context.Context, first, last protocol.Sequence, visit func(payment.Position, *query.Entry) (isLast bool)) error {
	if s.historySlots.Acquire(ctx, 1) != nil {
		return errHistoryBusy
	}
	defer s.historySlots.Release(1)
	reader := s.config.Statements.NewPaymentReader(false)
	for first <= last {
		entries, next, err := reader.ReadEntries(ctx, first, last)
		if err != nil {
			return err
		}
		for index := range entries {
			result, _ := payment.DecodeResult(entries[index].Result) // The reader has selected the entry by its result.
			if reservation := result.Decided.Reservation; reservation.Sequence != 0 && visit(reservation, &entries[index]) {
				return nil
			}
		}
		first = next
	}
	return nil
}
