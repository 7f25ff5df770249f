package acceptance

import (
	"context"
	"fmt"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// DecisionOutcome is the final outcome of the payment that a decision names.
type DecisionOutcome struct {
	// Entry has passed api.ResolveDecision. It is nil if no payment was reserved for the member at that position.
	Entry *query.Entry
	// IsRepeated means that the reservation had ended before the decision.
	IsRepeated bool
}

// Decide orders those of the member's decisions for which FindTransfers has set a Transfer, and returns the outcome of
// each decision. After an error, any of them may have taken effect.
func (s *Service) Decide(ctx context.Context, decisions []payment.Decision) ([]DecisionOutcome, error) {
	known, indexes := selectKnown(decisions)
	entries, err := s.submitDecisions(ctx, known)
	if err != nil {
		return nil, err
	}
	outcomes := make([]DecisionOutcome, len(decisions))
	ended := map[payment.Position]*query.Entry{}
	var lastSequence protocol.Sequence
	for offset := range entries {
		if entry := &entries[offset]; api.ResolveDecision(entry) {
			outcomes[indexes[offset]].Entry = entry
		} else {
			ended[known[offset].Reservation] = nil
			lastSequence = max(lastSequence, entry.Sequence)
		}
	}
	if err := s.findFinalEntries(ctx, ended, lastSequence); err != nil {
		return nil, err
	}
	for _, index := range indexes {
		if outcomes[index].Entry == nil {
			outcomes[index] = DecisionOutcome{Entry: ended[decisions[index].Reservation], IsRepeated: true}
		}
	}
	return outcomes, nil
}

// selectKnown returns the decisions that have a Transfer, and their indexes.
func selectKnown(decisions []payment.Decision) (known []payment.Decision, indexes []int) {
	for index, decision := range decisions {
		if decision.Transfer != nil {
			known = append(known, decision)
			indexes = append(indexes, index)
		}
	}
	return known, indexes
}

// ReadPosition orders payment.AppendReadPosition, and returns its result and position.
func (s *Service) ReadPosition(ctx context.Context) (payment.Result, api.Position, error) {
	return s.OrderInstruction(ctx, payment.AppendReadPosition(nil))
}

// ErrVersion means that the cluster has not executed an instruction, because its protocol version lacks it.
var ErrVersion = fmt.Errorf("this call needs protocol version %d, which the cluster has not activated", payment.AcceptanceVersion)

// OrderInstruction executes a valid instruction of payment.AcceptanceVersion that needs no paying session.
func (s *Service) OrderInstruction(ctx context.Context, instruction []byte) (payment.Result, api.Position, error) {
	reply, err := s.config.Client.Submit(ctx, instruction)
	if err != nil {
		return payment.Result{}, api.Position{}, err
	}
	position := api.Position{Sequence: protocol.Sequence(reply.Sequence), Index: uint32(reply.Index)}
	s.config.Reader.RaiseMinimumSequence(position.Sequence)
	result, err := payment.DecodeResult(reply.Results[0])
	if result.Reason == payment.ReasonMalformed {
		err = ErrVersion
	}
	return result, position, err
}
