package statement

import (
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// booking is one debit or one credit. A transfer between two accounts of the member makes one of each.
type booking struct {
	payment.Transfer
	envelope payment.EnvelopeState
	isCredit bool
	// kind is the name of the transfer's purpose, or "reassignment".
	kind string
	// position and time are zero in a reassignment.
	position api.Position
	time     time.Time
	// Either member may be payment.NoMember.
	debtorMember, creditorMember int
	// returnWarning is api.OrderedPayment.ReturnWarning of a credit.
	returnWarning string
}

func writeReassignment(formatted encoder, amount int64, isCredit bool, balanceAfter int64) error {
	if amount == 0 {
		return nil
	}
	return formatted.writeBooking(&booking{
		Transfer: payment.Transfer{Amount: amount}, isCredit: isCredit, kind: "reassignment", debtorMember: payment.NoMember, creditorMember: payment.NoMember,
	}, balanceAfter)
}

// entryDecoder selects the entries that debit or credit member. It allocates nothing.
type entryDecoder struct {
	member                       protocol.MemberID
	instruction                  payment.Instruction
	debtorMember, creditorMember int
}

// decodeEntry applies api.ResolveDecision to entry, and reports whether it is selected.
func (d *entryDecoder) decodeEntry(entry *query.Entry) bool {
	api.ResolveDecision(entry)
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || result.Reason != payment.ReasonNone || entry.Member != d.member && result.CreditorMember != int(d.member) {
		return false
	}
	if d.instruction.Decode(entry.Instruction) != nil || d.instruction.Kind != payment.KindTransfer {
		return false
	}
	d.debtorMember, d.creditorMember = d.instruction.Purpose.GetParties(int(entry.Member), &result)
	return d.debtorMember == int(d.member) || d.creditorMember == int(d.member)
}

// getBalanceChange returns what the entry that decodeEntry has just selected adds to the member's balances.
func (d *entryDecoder) getBalanceChange() int64 {
	switch {
	case d.debtorMember == d.creditorMember:
		return 0
	case d.debtorMember == int(d.member):
		return -d.instruction.Amount
	}
	return d.instruction.Amount
}

// copyBooking returns the entry that decodeEntry has just selected.
func (d *entryDecoder) copyBooking(entry *query.Entry) booking {
	return booking{
		Transfer: d.instruction.CopyTransfer(), envelope: d.instruction.Envelope.State, kind: d.instruction.Purpose.String(),
		position: api.Position{Sequence: entry.Sequence, Index: entry.Index}, time: entry.Time.ToTime(),
		debtorMember: d.debtorMember, creditorMember: d.creditorMember,
	}
}
