package api

import (
	"fmt"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// DecodeTransfer decodes entry into instruction, and reports whether it is the final outcome of a payment of any
// purpose. Streams, statements, exports and receipts show only those entries: after any other, the same ID can
// still settle, or has an outcome elsewhere. It first applies ResolveDecision to entry.
func DecodeTransfer(entry *query.Entry, instruction *payment.Instruction) (result payment.Result, isPayment bool, err error) {
	ResolveDecision(entry)
	_ = instruction.Interpret(entry.Instruction) // A malformed instruction has no Kind.
	if instruction.Kind != payment.KindTransfer {
		return result, false, nil
	}
	if result, err = payment.DecodeOutcome(entry.Instruction, entry.Result); err != nil {
		return result, false, fmt.Errorf("result at sequence %d, index %d: %w", entry.Sequence, entry.Index, err)
	}
	return result, result.IsFinalFor(&instruction.Fields), nil
}

// DecodeEntry returns the payment in entry, or nil unless DecodeTransfer reports one. It does not change entry.
func DecodeEntry(entry *query.Entry, currency payment.Currency, opener payment.Opener) (*OrderedPayment, error) {
	var instruction payment.Instruction
	entry = new(*entry)
	result, isPayment, err := DecodeTransfer(entry, &instruction)
	if !isPayment {
		return nil, err
	}
	return openPayment(entry, &instruction, &result, currency, opener)
}

// DecodeReservedEntry returns the payment of an entry that satisfies payment.PeekIsReserved.
func DecodeReservedEntry(entry *query.Entry, currency payment.Currency, opener payment.Opener) (*OrderedPayment, error) {
	var instruction payment.Instruction
	result, _, err := DecodeTransfer(entry, &instruction)
	if err != nil {
		return nil, err
	}
	return openPayment(entry, &instruction, &result, currency, opener)
}

func openPayment(entry *query.Entry, instruction *payment.Instruction, result *payment.Result, currency payment.Currency, opener payment.Opener) (*OrderedPayment, error) {
	if err := opener.OpenEnvelope(entry.Instruction, instruction); err != nil {
		return nil, err
	}
	ordered := NewOrderedPayment(entry, instruction.CopyTransfer(), result, currency)
	ordered.Envelope = instruction.Envelope.State.String()
	return ordered, nil
}

// NewOrderedPayment returns the JSON form of transfer and result, which were decoded from entry.
func NewOrderedPayment(entry *query.Entry, transfer payment.Transfer, result *payment.Result, currency payment.Currency) *OrderedPayment {
	return &OrderedPayment{
		Position: Position{Sequence: entry.Sequence, Index: entry.Index},
		Time:     entry.Time.ToTime(),
		Member:   entry.Member,
		Payment:  NewPayment(transfer, currency),
		Result:   newResult(result),
	}
}

// DecodeOutcome returns the JSON form of the ledger's result of a transfer or of its cancellation.
func DecodeOutcome(instruction, result []byte) (Result, error) {
	decoded, err := payment.DecodeOutcome(instruction, result)
	return newResult(&decoded), err
}
