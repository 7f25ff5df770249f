package submit

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// precedesVersion3 reports whether the block at sequence is in no known epoch of protocol version 3 or later.
func (s *sender) precedesVersion3(sequence protocol.Sequence) bool {
	committee := s.epochs.Latest()
	for committee.Epoch > 0 && sequence <= committee.Base.Sequence {
		committee = s.epochs.GetCommittee(committee.Epoch - 1)
	}
	return committee.Version < protocol.Version3
}

// mayBeVersion2Repeat reports whether outcome may refuse row only because of a column that version 2 did not read.
func (s *sender) mayBeVersion2Repeat(row *paymentfile.Payment, outcome *api.Outcome) bool {
	return row.HasVersion3Member && outcome.Reason == payment.ReasonDuplicateID.String() && s.precedesVersion3(1)
}

// lookUpVersion2Outcome replaces outcome if row was saved under protocol version 2, without its creditor member.
func (s *sender) lookUpVersion2Outcome(ctx context.Context, row *paymentfile.Payment, outcome *api.Outcome) error {
	var saved api.OrderedPayment
	err := s.findPayment(ctx, row.ID, &saved)
	if failure, isRefusal := errors.AsType[*api.Error](err); isRefusal && failure.Code == api.CodeInsufficientScope {
		outcome.Status = api.StatusUnknown
		return nil
	}
	if err != nil || saved.Sequence == 0 || !s.precedesVersion3(saved.Sequence) {
		return err
	}
	// A saved return has no such encoding, and equals no row.
	savedInstruction, _ := saved.EncodeInstruction(s.currency)
	transfer := row.Transfer
	transfer.CreditorMember, transfer.HasCreditorMember = 0, false
	rowInstruction, err := payment.AppendTransfer(nil, transfer)
	if err == nil && payment.HasSameContent(savedInstruction, rowInstruction) {
		*outcome = api.Outcome{ID: row.ID, Result: saved.Result, Position: &saved.Position, Time: saved.Time, Repeated: true}
	}
	return err
}
