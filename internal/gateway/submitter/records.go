package submitter

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/support/wait"
)

const pendingPollInterval = 20 * time.Millisecond

// ErrPending means that a payment of an earlier call had no outcome in time.
var ErrPending = errors.New("an earlier call with the same ID is pending")

// FindRecords returns the record that holds each payment ID, or nil if the payment is absent. It waits for the outcome
// of a pending one. A record that isFinal accepts needs no payer.
func (s *Submitter) FindRecords(ctx context.Context, paymentIDs []string, isFinal func(index int, record *outgoingindex.Record) bool) ([]*outgoingindex.Record, error) {
	return s.waitForRecords(ctx, paymentIDs, isFinal, fenceNone)
}

// FenceRefusedPayments is FindRecords after which no earlier call executes a payment under one of paymentIDs.
func (s *Submitter) FenceRefusedPayments(ctx context.Context, paymentIDs []string) ([]*outgoingindex.Record, error) {
	return s.waitForRecords(ctx, paymentIDs, func(int, *outgoingindex.Record) bool { return false }, fenceAbsentOrDated)
}

func (s *Submitter) waitForRecords(ctx context.Context, paymentIDs []string, isFinal func(int, *outgoingindex.Record) bool, scope fenceScope) ([]*outgoingindex.Record, error) {
	identifiers, records := make([]Identifier, len(paymentIDs)), make([]*outgoingindex.Record, len(paymentIDs))
	remaining := make([]int, len(paymentIDs))
	for index, paymentID := range paymentIDs {
		identifiers[index], remaining[index] = Identifier{Text: paymentID}, index
	}
	for index, record := range s.findAsStandby(ctx, newLookups(identifiers)) {
		if record != nil && isFinal(index, record) {
			records[index] = record
		}
	}
	remaining = slices.DeleteFunc(remaining, func(index int) bool { return records[index] != nil })
	for isPending := false; len(remaining) > 0; isPending = true {
		if isPending && wait.Sleep(ctx, pendingPollInterval) != nil {
			return nil, ErrPending
		}
		selected := make([]Identifier, len(remaining))
		for offset, index := range remaining {
			selected[offset] = identifiers[index]
		}
		outcomes, err := s.findWithPayer(ctx, selected, scope)
		if err != nil && isPending {
			return nil, errors.Join(ErrPending, err)
		} else if err != nil {
			return nil, err
		}
		var pending []int
		for offset, index := range remaining {
			if records[index] = outcomes[offset].Record; outcomes[offset].State == StatePending {
				pending = append(pending, index)
			}
		}
		remaining = pending
	}
	return records, nil
}

func (s *Submitter) findWithPayer(ctx context.Context, identifiers []Identifier, scope fenceScope) (outcomes []Outcome, _ error) {
	err := s.callPayer(ctx, func(current payer) (err error) {
		outcomes, err = current.findPayments(ctx, identifiers, scope)
		return err
	})
	return outcomes, err
}

// newLookups returns the argument of findRecords that finds identifiers.
func newLookups(identifiers []Identifier) []*instruction {
	lookups := make([]*instruction, len(identifiers))
	for index := range identifiers {
		lookups[index] = &instruction{identifiers: identifiers[index : index+1]}
	}
	return lookups
}
