package httpserver

import (
	"context"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// describeEntry returns the payment in entry, which is a transfer or a cancellation, or has passed api.ResolveDecision.
func (s *Server) describeEntry(entry *query.Entry) (*iso20022.SavedPayment, error) {
	result, err := api.DecodeOutcome(entry.Instruction, entry.Result)
	if err != nil {
		return nil, err
	}
	saved, err := iso20022.DecodeSavedPayment(entry.Instruction, s.Keyring)
	if err != nil {
		return nil, err
	}
	saved.Position = payment.Position{Sequence: uint64(entry.Sequence), Index: entry.Index}
	saved.Time = entry.Time.ToTime()
	saved.Day = result.BusinessDay
	saved.Payer = int(entry.Member)
	if result.CreditorMember != nil {
		saved.Payee = int(*result.CreditorMember)
	}
	return saved, nil
}

// savedPaymentReader reads the member's payments by position, and keeps the latest block. It is for one goroutine.
type savedPaymentReader struct {
	server   *Server
	history  *statement.PaymentReader
	sequence protocol.Sequence
	entries  []query.Entry
}

func (s *Server) newSavedPaymentReader() *savedPaymentReader {
	return &savedPaymentReader{server: s, history: s.Statements.NewUnstoredPaymentReader()}
}

// readPayment returns the payment at position, whose block must exist, or nil if the member has neither sent nor received it.
func (r *savedPaymentReader) readPayment(ctx context.Context, position payment.Position) (*iso20022.SavedPayment, error) {
	if sequence := protocol.Sequence(position.Sequence); sequence != r.sequence {
		entries, _, err := r.history.ReadEntries(ctx, sequence, sequence)
		if err != nil {
			return nil, err
		}
		r.sequence = sequence
		r.entries = entries
	}
	found := query.FindEntry(r.entries, position.Index)
	if found == nil {
		return nil, nil
	}
	entry := *found
	api.ResolveDecision(&entry)
	return r.server.describeEntry(&entry)
}
