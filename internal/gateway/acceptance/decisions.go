package acceptance

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// DecisionOutcome is the final outcome of the payment that a decision names.
type DecisionOutcome struct {
	// Entry has passed api.ResolveDecision. It is nil if no payment was reserved for the member at that position.
	// It must not be modified.
	Entry *query.Entry
	// IsRepeated means that the reservation had ended before the decision.
	IsRepeated bool
}

// Decide orders those of the member's decisions for which FindTransfers has set a Transfer, and returns the outcome of
// each decision. After an error, any of them may have taken effect.
func (s *Service) Decide(ctx context.Context, decisions []payment.Decision) ([]DecisionOutcome, error) {
	open, openIndexes := s.selectOpen(decisions)
	entries, err := s.submitDecisions(ctx, open)
	if err != nil {
		return nil, err
	}
	outcomes := make([]DecisionOutcome, len(decisions))
	for offset := range entries {
		if entry := &entries[offset]; api.ResolveDecision(entry) {
			outcomes[openIndexes[offset]].Entry = entry
		}
	}
	var lateIndexes []int
	for index, decision := range decisions {
		if decision.Transfer != nil && outcomes[index].Entry == nil {
			lateIndexes = append(lateIndexes, index)
		}
	}
	// In this order, the cache holds the pages that the next search needs, however many there are in all.
	slices.SortFunc(lateIndexes, func(a, b int) int { return decisions[a].Reservation.Compare(decisions[b].Reservation) })
	reader := s.config.Statements.NewUnstoredPaymentReader()
	for _, index := range lateIndexes {
		final, err := s.findFinal(ctx, reader, decisions[index].Reservation, s.getHead())
		if err != nil {
			return nil, err
		}
		if final != nil {
			final = new(*final)
			final.Instruction = decisions[index].Transfer
		}
		outcomes[index] = DecisionOutcome{Entry: final, IsRepeated: true}
	}
	return outcomes, nil
}

// selectOpen returns the decisions that have a Transfer and whose reservations are not known to have ended, and their indexes.
func (s *Service) selectOpen(decisions []payment.Decision) (open []payment.Decision, indexes []int) {
	for index, decision := range decisions {
		if decision.Transfer != nil && s.cache.getFinal(decision.Reservation) == nil {
			open = append(open, decision)
			indexes = append(indexes, index)
		}
	}
	return open, indexes
}

// ReadPosition orders payment.AppendReadPosition, and returns its result and position.
func (s *Service) ReadPosition(ctx context.Context) (payment.Result, api.Position, error) {
	return s.OrderInstruction(ctx, payment.AppendReadPosition(nil))
}

// ErrVersion means that the cluster has not executed an instruction, because its protocol version lacks it.
var ErrVersion = fmt.Errorf("this call needs protocol version %d, which the cluster has not activated", payment.AcceptanceVersion)

// OrderInstruction executes a valid instruction of payment.AcceptanceVersion that needs no paying session.
func (s *Service) OrderInstruction(ctx context.Context, instruction []byte) (payment.Result, api.Position, error) {
	reply, err := s.submitInstructions(ctx, instruction)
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
