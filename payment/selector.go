package payment

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// Selector names a payment that a member received, by its position, UETR or ID. Every field that is set must match.
type Selector struct {
	// Sequence and Index are the position, unless Sequence is 0.
	Sequence uint64
	Index    uint32
	UETR     string
	// ID is the payer's payment ID. Beside a position or UETR, it may be any other identifier of the payment.
	ID string
	// Member is the payer if HasMember is set.
	Member    int
	HasMember bool
	// Amount is in minor units.
	Amount int64
}

// Validate returns a *FieldError unless the selector can name a payment.
func (s *Selector) Validate() error {
	switch {
	case s.Sequence == 0 && (s.Index != 0 || s.ID == "" && s.UETR == ""):
		return &FieldError{Field: "original", Problem: "needs a sequence and index, a UETR or an ID"}
	case s.Member < 0 || s.Member > math.MaxUint16 || s.Member != 0 && !s.HasMember:
		return &FieldError{Field: "original.member", Problem: "is outside the range 0 to 65535, or is set without HasMember"}
	case s.UETR != "" && !isUUID([]byte(strings.ToLower(s.UETR))):
		return &FieldError{Field: "original.uetr", Problem: "is not a UUID"}
	case s.ID != "":
		return paymentIDRule.validate("original.id", s.ID)
	}
	return nil
}

// Matches reports whether the selector names transfer, which member executed at sequence and index.
func (s *Selector) Matches(sequence uint64, index uint32, member int, transfer *Transfer) bool {
	identifiers := []string{transfer.ID, transfer.TransactionID, transfer.InstructionID, transfer.EndToEndID}
	return (s.Sequence == 0 || s.Sequence == sequence && s.Index == index) &&
		(s.UETR == "" || strings.EqualFold(s.UETR, transfer.UETR) || strings.EqualFold(s.UETR, transfer.ID)) &&
		(s.ID == "" || slices.Contains(identifiers, s.ID)) &&
		(!s.HasMember || s.Member == member) && (s.Amount == 0 || s.Amount == transfer.Amount)
}

// Return asks a gateway to pay back all or a part of a payment that its member received.
type Return struct {
	// ID is a new payment ID of the returning member.
	ID       string
	Original Selector
	// Amount is in minor units.
	Amount int64

	// The remaining fields are optional.

	// Debtor is the account that pays, by default the original's creditor.
	Debtor string
	// Reason is a code such as AC04.
	Reason    string
	Reference string
	// Date is the return's settlement date. It lets a gateway tell an unknown original from an expired one.
	Date Date
}

// NewTransfer returns the transfer that pays back the payment that member executed on day, at sequence and index.
func (r *Return) NewTransfer(sequence uint64, index uint32, member int, day Date, original *Transfer) Transfer {
	return Transfer{
		Purpose: PurposeReturn, ID: r.ID, Amount: r.Amount, Reference: r.Reference, Date: day,
		Debtor: cmp.Or(r.Debtor, original.Creditor), Creditor: original.Debtor, CreditorMember: member, HasCreditorMember: true,
		Original: Original{Sequence: sequence, Index: index, Member: member, ID: original.ID, Amount: original.Amount, ReturnReason: r.Reason},
	}
}

// Validate returns a *FieldError for the first field that is invalid.
func (r *Return) Validate() error {
	anyOriginal := Transfer{ID: "-", Debtor: "-", Creditor: "-", Amount: 1}
	return cmp.Or(r.NewTransfer(1, 0, 0, 0, &anyOriginal).Validate(), r.Original.Validate())
}
