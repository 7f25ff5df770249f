package payment

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

// returnDigestSize keeps the hexadecimal digest within the 35 characters of an ISO 20022 identifier.
const returnDigestSize = 16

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
	// Date is the return's settlement date. As for a payment, ID is held for ever without one.
	Date Date
}

// NewTransfer returns the transfer that pays back original, from protocol version 3 on. Its InstructionID is
// the digest of r, so a gateway recognizes a resent request without reading the original again.
func (r *Return) NewTransfer(original *SettledPayment) Transfer {
	transfer := r.NewVersion2Transfer(original)
	transfer.InstructionID, transfer.EndToEndID = r.GetDigest(), original.Transfer.EndToEndID
	// A payment of protocol version 1 has no time limit, so its returns stay undated and count for ever.
	if original.Day != 0 {
		transfer.Date = r.Date
	}
	return transfer
}

// GetBankCodeAccounts marks the accounts of NewTransfer that the ledger must get as bank codes. A hidden creditor of original
// stays hidden as the debtor, because an account on the ledger with that IBAN may not be the one that was credited.
func (r *Return) GetBankCodeAccounts(original *SettledPayment) BankCodeAccounts {
	isCreditorBankCode := original.BankCodes.Creditor || original.HasHiddenCreditor
	return BankCodeAccounts{
		Debtor: r.Debtor == "" && isCreditorBankCode, Creditor: original.BankCodes.Debtor,
		HasOtherDebtor: r.Debtor != "" && !MayBeSameAccount(original.Transfer.Creditor, r.Debtor),
	}
}

// NewVersion2Transfer is NewTransfer for protocol version 2, whose ledger enforces the time limit only if the
// transfer has the date on which original executed. Its ID therefore expires.
func (r *Return) NewVersion2Transfer(original *SettledPayment) Transfer {
	paid := &original.Transfer
	return Transfer{
		Purpose: PurposeReturn, ID: r.ID, Amount: r.Amount, Reference: r.Reference, Date: original.Day,
		Debtor: cmp.Or(r.Debtor, paid.Creditor), Creditor: paid.Debtor, CreditorMember: original.Member, HasCreditorMember: true,
		Original: Original{Sequence: original.Sequence, Index: original.Index, Member: original.Member, ID: paid.ID, Amount: paid.Amount, ReturnReason: r.Reason},
	}
}

// IsVersion2Return reports whether the instruction has the form of NewVersion2Transfer, in which Date is not the caller's.
func (instruction *Instruction) IsVersion2Return() bool {
	return instruction.Purpose == PurposeReturn && len(instruction.InstructionID) == 0 && instruction.Envelope.State == EnvelopeAbsent
}

// GetDigest returns a hash of every field of a valid return. Recorded returns hold it, so it never changes.
func (r *Return) GetDigest() string {
	s := r.Original.getNormalized()
	numbers := fmt.Sprint(r.Amount, uint16(r.Date), s.Sequence, s.Index, s.HasMember, s.Member, s.HasCreditorMember, s.CreditorMember, s.Amount, uint16(s.Date))
	// No valid text has a control character.
	digest := sha256.Sum256([]byte(strings.Join([]string{
		"viewsync return 1", numbers, r.ID, NormalizeAccountID(r.Debtor), r.Reason, r.Reference,
		s.UETR, s.ID, s.TransactionID, s.InstructionID, s.EndToEndID, s.Debtor, s.Creditor, s.Reference,
	}, "\n")))
	return hex.EncodeToString(digest[:returnDigestSize])
}

// Validate returns a *FieldError for the first field that is invalid.
func (r *Return) Validate() error {
	anyOriginal := SettledPayment{Sequence: 1, Transfer: Transfer{ID: "-", Debtor: "-", Creditor: "-", Amount: 1}}
	return cmp.Or(r.NewVersion2Transfer(&anyOriginal).Validate(), r.Original.Validate())
}

// GetPublicDigest is GetDigest without the references and the accounts. See GetPublicContent.
func (r *Return) GetPublicDigest() string {
	public := *r
	public.Reference = ""
	public.Debtor = ""
	public.Original.Reference = ""
	public.Original.Debtor = ""
	public.Original.Creditor = ""
	return public.GetDigest()
}
