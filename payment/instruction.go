// Package payment encodes the instructions and results of the payment ledger.
//
// An instruction begins with its Kind, which also versions its layout:
//
//	transfer      kind, amount (8 bytes, little-endian), the lengths of ID, debtor and
//	              creditor (1 byte each), ID, debtor, creditor, reference
//	open account  kind, account ID
//	read balance  kind, account ID
package payment

import (
	"encoding/binary"
	"errors"
)

// Kind is the type of an instruction.
type Kind uint8

// The kinds of instruction.
const (
	KindTransfer Kind = iota + 1
	KindOpenAccount
	KindReadBalance
)

const transferHeaderSize = 12

// ErrMalformed means that bytes are not a valid instruction or result.
var ErrMalformed = errors.New("malformed payment instruction or result")

// Transfer is a payment from one account to another.
type Transfer struct {
	// ID is chosen by the member. The ledger records it but does not check that
	// it is unique; the member's gateway does.
	ID       string
	Debtor   string
	Creditor string
	// Amount is in minor units. The ledger rejects one that is not positive.
	Amount    int64
	Reference string
}

// Validate returns a *FieldError for the first text field that is invalid.
func (transfer Transfer) Validate() error {
	if err := paymentIDRule.validate("id", transfer.ID); err != nil {
		return err
	}
	if err := accountIDRule.validate("debtor", transfer.Debtor); err != nil {
		return err
	}
	if err := accountIDRule.validate("creditor", transfer.Creditor); err != nil {
		return err
	}
	return referenceRule.validate("reference", transfer.Reference)
}

// AppendTransfer validates transfer and appends its instruction to buffer.
func AppendTransfer(buffer []byte, transfer Transfer) ([]byte, error) {
	if err := transfer.Validate(); err != nil {
		return buffer, err
	}
	buffer = append(buffer, byte(KindTransfer))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(transfer.Amount))
	buffer = append(buffer, byte(len(transfer.ID)), byte(len(transfer.Debtor)), byte(len(transfer.Creditor)))
	buffer = append(buffer, transfer.ID...)
	buffer = append(buffer, transfer.Debtor...)
	buffer = append(buffer, transfer.Creditor...)
	return append(buffer, transfer.Reference...), nil
}

// AppendOpenAccount appends an instruction that opens an account with a zero
// balance, owned by the member that signs it.
func AppendOpenAccount(buffer []byte, accountID string) ([]byte, error) {
	return appendAccountInstruction(buffer, KindOpenAccount, accountID)
}

// AppendReadBalance appends an instruction that reads the balance of one of the
// signing member's accounts. It is ordered like a payment, so it is linearizable.
func AppendReadBalance(buffer []byte, accountID string) ([]byte, error) {
	return appendAccountInstruction(buffer, KindReadBalance, accountID)
}

func appendAccountInstruction(buffer []byte, kind Kind, accountID string) ([]byte, error) {
	if err := ValidateAccountID(accountID); err != nil {
		return buffer, err
	}
	return append(append(buffer, byte(kind)), accountID...), nil
}

// Instruction is a decoded instruction. Its slices point into the encoded bytes.
type Instruction struct {
	Kind Kind
	// Account is the debtor of a transfer, or the account to open or read.
	Account []byte
	// The remaining fields are set only in a transfer.
	Creditor  []byte
	ID        []byte
	Reference []byte
	Amount    int64
}

// Decode replaces instruction with the one in data, without allocating. If data
// is invalid, it returns ErrMalformed and Kind is zero.
func (instruction *Instruction) Decode(data []byte) error {
	*instruction = Instruction{}
	if len(data) == 0 {
		return ErrMalformed
	}
	kind, isValid := Kind(data[0]), false
	switch kind {
	case KindTransfer:
		isValid = instruction.decodeTransfer(data)
	case KindOpenAccount, KindReadBalance:
		instruction.Account = data[1:]
		isValid = accountIDRule.accepts(instruction.Account, false)
	}
	if !isValid {
		return ErrMalformed
	}
	instruction.Kind = kind
	return nil
}

func (instruction *Instruction) decodeTransfer(data []byte) bool {
	if len(data) < transferHeaderSize {
		return false
	}
	text := data[transferHeaderSize:]
	debtorOffset := int(data[9])
	creditorOffset := debtorOffset + int(data[10])
	referenceOffset := creditorOffset + int(data[11])
	if referenceOffset > len(text) {
		return false
	}
	instruction.Amount = int64(binary.LittleEndian.Uint64(data[1:]))
	instruction.ID = text[:debtorOffset]
	instruction.Account = text[debtorOffset:creditorOffset]
	instruction.Creditor = text[creditorOffset:referenceOffset]
	instruction.Reference = text[referenceOffset:]
	isASCII := isPrintableASCII(text)
	return paymentIDRule.accepts(instruction.ID, isASCII) &&
		accountIDRule.accepts(instruction.Account, isASCII) &&
		accountIDRule.accepts(instruction.Creditor, isASCII) &&
		referenceRule.accepts(instruction.Reference, isASCII)
}

// CopyTransfer returns the fields of an instruction of KindTransfer.
func (instruction *Instruction) CopyTransfer() Transfer {
	return Transfer{
		ID:        string(instruction.ID),
		Debtor:    string(instruction.Account),
		Creditor:  string(instruction.Creditor),
		Amount:    instruction.Amount,
		Reference: string(instruction.Reference),
	}
}
