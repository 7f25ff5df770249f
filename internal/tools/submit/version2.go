package submit

import (
	"context"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// precedesVersion3 reports whether the block at sequence is in no known epoch of protocol version 3 or later.
func precedesVersion3(epochs *protocol.Epochs, sequence protocol.Sequence) bool {
	committee := epochs.Latest()
	for committee.Epoch > 0 && sequence <= committee.Base.Sequence {
		committee = epochs.GetCommittee(committee.Epoch - 1)
	}
	return committee.Version < protocol.Version3
}

// mayBeVersion2Repeat reports whether outcome may refuse row only because of a column that version 2 did not read.
func (s *sender) mayBeVersion2Repeat(row *paymentfile.Payment, outcome *api.Outcome) bool {
	return row.HasVersion3Member && outcome.Reason == payment.ReasonDuplicateID.String() && precedesVersion3(s.epochs, 1)
}

// lookUpVersion2Outcome returns the first outcome of row if that was saved without its creditor member, in no known
// epoch after version 2. It returns nil if the token allows no lookup.
func (s *sender) lookUpVersion2Outcome(ctx context.Context, row *paymentfile.Payment) (repeat *api.Outcome, _ error) {
	saved, err := s.findPayment(ctx, row.ID)
	if api.HasCode(err, api.CodeInsufficientScope) {
		return nil, nil
	}
	if saved == nil || saved.Sequence == 0 || !precedesVersion3(s.epochs, saved.Sequence) {
		return nil, err
	}
	// A saved return has no such encoding, and equals no row.
	savedInstruction, _ := saved.EncodeInstruction(s.currency)
	transfer := row.Transfer
	transfer.CreditorMember, transfer.HasCreditorMember = 0, false
	rowInstruction, err := payment.AppendUnsealedTransfer(nil, transfer)
	if err == nil && payment.HasSameContent(savedInstruction, rowInstruction) {
		repeat = new(saved.GetRepeatOutcome())
	}
	return repeat, err
}

// applyVersion2Repeats replaces each of outcomes whose element of repeats was saved before version 3.
func (s *sender) applyVersion2Repeats(ctx context.Context, outcomes []api.Outcome, repeats []*api.Outcome) {
	var latest api.Position
	for _, repeat := range repeats {
		if repeat != nil && repeat.Sequence > latest.Sequence {
			latest = *repeat.Position
		}
	}
	if latest.Sequence == 0 {
		return
	}
	epochs, err := s.fetchEpochsThrough(ctx, latest)
	if err != nil {
		// The rows keep the status unknown.
		return
	}
	for index, repeat := range repeats {
		if repeat != nil && precedesVersion3(epochs, repeat.Sequence) {
			outcomes[index] = *repeat
		}
	}
}

// fetchEpochsThrough returns epochs for which precedesVersion3 is exact up to the payment at position. The directory
// may lack the one that activated version 3, and a receipt holds the proofs through that of its payment.
func (s *sender) fetchEpochsThrough(ctx context.Context, position api.Position) (*protocol.Epochs, error) {
	if s.epochs.Latest().Version >= protocol.Version3 {
		return s.epochs, nil
	}
	var issued receipt.Receipt
	if err := s.sendRequest(ctx, receipt.NewRequestByPosition(position, &issued)); err != nil {
		return nil, err
	}
	_, epochs, err := issued.Receipt.Verify(s.epochs)
	return epochs, err
}
