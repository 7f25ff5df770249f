package acceptance

import (
	"cmp"
	"context"
	"slices"

	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// WaitingReader reads the payments that waited for the member's decision when it was opened, and all that are reserved
// for the member later. It is for one goroutine.
type WaitingReader struct {
	service *Service
	history *statement.PaymentReader
	// first is the block of the oldest of those payments, or an earlier one.
	first protocol.Sequence
	// ended holds the reservations from first on that had ended.
	ended map[payment.Position]bool
}

// OpenWaitingReader returns a reader, and a block that follows every payment that was saved before the call.
func (s *Service) OpenWaitingReader(ctx context.Context) (_ *WaitingReader, head protocol.Sequence, _ error) {
	result, position, err := s.ReadPosition(ctx)
	if err != nil {
		return nil, 0, err
	}
	reader := &WaitingReader{
		service: s, history: s.config.Statements.NewPaymentReader(false), ended: map[payment.Position]bool{},
		first: cmp.Or(protocol.Sequence(result.Position.OldestIncomingSequence), position.Sequence),
	}
	err = s.visitFinalEntries(ctx, reader.first, position.Sequence, func(reservation payment.Position, _ *query.Entry) (isLast bool) {
		reader.ended[reservation] = true
		return false
	})
	return reader, position.Sequence, err
}

// ReadEntries is query.Reader.ReadEntries for those payments.
func (r *WaitingReader) ReadEntries(ctx context.Context, first, last protocol.Sequence) (entries []query.Entry, next protocol.Sequence, err error) {
	entries, next, err = r.history.ReadEntries(ctx, max(first, r.first), last)
	entries = slices.DeleteFunc(entries, func(entry query.Entry) bool {
		return !r.service.isIncomingReservation(&entry) || r.ended[getPosition(&entry)]
	})
	for index := range entries {
		r.service.transfers.addTransfer(getPosition(&entries[index]), entries[index].Instruction)
	}
	return entries, next, err
}
