package gateway

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// hasUnsequencedAttempt reports whether the member's status instruction has taken effect after block sequence, before
// position end and before protocol version 4. The ledger recognizes a repeat only from that version on.
func (s *server) hasUnsequencedAttempt(ctx context.Context, instruction []byte, sequence protocol.Sequence, end api.Position) (bool, error) {
	last, epochs := end.Sequence, s.client.GetEpochs()
	for epoch := range epochs.Latest().Epoch + 1 {
		if committee := epochs.GetCommittee(epoch); committee.Version >= protocol.Version4 {
			last = min(last, committee.Base.Sequence)
			break
		}
	}
	isAttempt := func(entry query.Entry) bool {
		if entry.Member != s.member || !bytes.Equal(entry.Instruction, instruction) {
			return false
		}
		result, err := payment.DecodeResult(entry.Result)
		return err == nil && result.Reason == payment.ReasonNone && api.Position{Sequence: entry.Sequence, Index: entry.Index}.Precedes(end)
	}
	for first := sequence + 1; first <= last; {
		entries, next, err := s.reader.ReadEntries(ctx, first, last)
		if err != nil {
			return false, fmt.Errorf("search blocks %d to %d for an earlier attempt of this status change; a new change needs no search: %w", sequence+1, last, err)
		}
		if slices.ContainsFunc(entries, isAttempt) {
			return true, nil
		}
		first = next
	}
	return false, nil
}
