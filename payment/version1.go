package payment

import (
	"cmp"
	"encoding/binary"
)

const version1HeaderSize = 12

// AppendVersion1Transfer appends a transfer as protocol version 1 encodes it, which later versions do
// not execute: KindTransfer, amount (8 bytes), the sizes of ID, debtor and creditor (1 byte each), ID,
// debtor, creditor, reference.
func AppendVersion1Transfer(buffer []byte, transfer Transfer) ([]byte, error) {
	err := cmp.Or(transfer.Validate(), accountIDRule.validate("debtor", transfer.Debtor), accountIDRule.validate("creditor", transfer.Creditor))
	if err == nil && transfer.Purpose != PurposePayment {
		err = &FieldError{Field: "purpose", Problem: "is not payment, the only one in protocol version 1"}
	}
	if err != nil {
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

func (instruction *Instruction) decodeVersion1Transfer(data []byte) bool {
	if len(data) < version1HeaderSize {
		return false
	}
	text := data[version1HeaderSize:]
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

func getVersion1Content(transfer Transfer) Transfer {
	return Transfer{
		ID: transfer.ID, Debtor: NormalizeAccountID(transfer.Debtor), Creditor: NormalizeAccountID(transfer.Creditor),
		Amount: transfer.Amount, Reference: transfer.Reference, Purpose: transfer.Purpose,
	}
}

// AppendVersion1Result appends result as protocol version 1 encodes it: the reason (1 byte), followed by
// whichever of CreditorMember (2 bytes) and Balance (8 bytes) is not zero.
func AppendVersion1Result(buffer []byte, result Result) []byte {
	buffer = append(buffer, byte(result.Reason))
	switch {
	case result.CreditorMember != 0:
		return binary.LittleEndian.AppendUint16(buffer, uint16(result.CreditorMember))
	case result.Balance != 0:
		return binary.LittleEndian.AppendUint64(buffer, uint64(result.Balance))
	}
	return buffer
}

func decodeVersion1Result(data []byte) (Result, error) {
	var result Result
	switch len(data) {
	case 1:
		if Reason(data[0]) <= ReasonMalformed {
			return Result{Reason: Reason(data[0])}, nil
		}
	case 3:
		result.CreditorMember = int(binary.LittleEndian.Uint16(data[1:]))
	case 9:
		result.Balance = int64(binary.LittleEndian.Uint64(data[1:]))
	}
	if result.CreditorMember == 0 && result.Balance <= 0 || Reason(data[0]) != ReasonNone {
		return Result{}, ErrMalformed
	}
	return result, nil
}
