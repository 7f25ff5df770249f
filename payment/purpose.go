package payment

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// Purpose says why a transfer moves money. All purposes share a member's payment IDs.
type Purpose uint8

// The purposes. The instruction of any but PurposePayment begins with purposeTag plus its value.
const (
	PurposePayment Purpose = iota
	// PurposeFunding credits an account with money from outside the ledger. It has no debtor, and only
	// the settlement agent may sign it.
	PurposeFunding
	// PurposeDefunding is the inverse of PurposeFunding. It has no creditor.
	PurposeDefunding
	// PurposeReturn pays back all or a part of Transfer.Original.
	PurposeReturn

	purposeTag = 0x40
)

// NoMember is the party of a funding or defunding that is outside the ledger.
const NoMember = -1

var (
	purposeNames      = [...]string{"payment", "funding", "defunding", "return"}
	errUnknownPurpose = &FieldError{Field: "purpose", Problem: "is not payment, funding, defunding or return"}
	reasonCodeRule    = textRule{maxLength: 35, countsBytes: true}
)

// String returns the name used in files and JSON.
func (purpose Purpose) String() string {
	if int(purpose) >= len(purposeNames) {
		return "invalid"
	}
	return purposeNames[purpose]
}

// IsLiquidity reports whether purpose is PurposeFunding or PurposeDefunding.
func (purpose Purpose) IsLiquidity() bool {
	return purpose == PurposeFunding || purpose == PurposeDefunding
}

// ParsePurpose is the inverse of Purpose.String. Empty text is PurposePayment.
func ParsePurpose(name string) (Purpose, error) {
	if index := slices.Index(purposeNames[:], cmp.Or(name, purposeNames[PurposePayment])); index >= 0 {
		return Purpose(index), nil
	}
	return 0, errUnknownPurpose
}

// GetParties returns the members that a settled transfer of signer debited and credited. One may be NoMember.
func (purpose Purpose) GetParties(signer int, result *Result) (debtorMember, creditorMember int) {
	switch purpose {
	case PurposeFunding:
		return NoMember, result.CreditorMember
	case PurposeDefunding:
		return result.CreditorMember, NoMember
	default:
		return signer, result.CreditorMember
	}
}

// Original is the payment that a return pays back. The ledger holds no payments, so the returning member's
// gateway checks these fields against history, and that all returns together do not exceed Amount.
type Original struct {
	Sequence uint64
	Index    uint32
	// Member signed the payment, under its payment ID.
	Member int
	ID     string
	// Amount is that of the payment, less what former owners of its creditor have returned.
	Amount int64
	// ReturnReason is optional, such as the ISO 20022 code AC04.
	ReturnReason string
}

func (transfer *Transfer) validatePurpose() error {
	original := &transfer.Original
	switch purpose := transfer.Purpose; {
	case purpose > PurposeReturn:
		return errUnknownPurpose
	case purpose == PurposeFunding && transfer.Debtor != "":
		return &FieldError{Field: "debtor", Problem: "is set in a funding"}
	case purpose == PurposeDefunding && transfer.Creditor != "":
		return &FieldError{Field: "creditor", Problem: "is set in a defunding"}
	case purpose != PurposeReturn && *original != Original{}:
		return &FieldError{Field: "original", Problem: "is set in a " + purpose.String()}
	case purpose != PurposeReturn:
		return nil
	case original.Sequence == 0 || original.Amount <= 0 || original.Member < 0 || original.Member > math.MaxUint16:
		return &FieldError{Field: "original", Problem: "lacks a valid sequence, member or amount"}
	}
	if err := paymentIDRule.validate("original_id", original.ID); err != nil {
		return err
	}
	return reasonCodeRule.validate("return_reason", original.ReturnReason)
}

// originalFixedSize covers the sequence, index, member and amount, and the sizes of the ID and the reason.
const originalFixedSize = 8 + 4 + 2 + 8 + 1 + 1

func (transfer *Transfer) appendPurpose(buffer []byte) []byte {
	if transfer.Purpose != PurposePayment {
		buffer = append(buffer, purposeTag+byte(transfer.Purpose))
	}
	if transfer.Purpose != PurposeReturn {
		return buffer
	}
	original, order := &transfer.Original, binary.LittleEndian
	buffer = order.AppendUint32(order.AppendUint64(buffer, original.Sequence), original.Index)
	buffer = order.AppendUint64(order.AppendUint16(buffer, uint16(original.Member)), uint64(original.Amount))
	buffer = append(buffer, byte(len(original.ID)), byte(len(original.ReturnReason)))
	return append(append(buffer, original.ID...), original.ReturnReason...)
}

// AppendLiquidityContent appends what AppendTransfer does for CopyTransfer of a decoded funding or defunding, without
// copying or validating it again.
func (fields *Fields) AppendLiquidityContent(buffer []byte) []byte {
	normalized := *fields
	normalized.DebtorSpelling = nil
	return append(normalized.appendVersion2Fields(append(buffer, purposeTag+byte(fields.Purpose))), fields.Reference...)
}

func isPurposeTag(tag byte) bool { return tag > purposeTag && tag <= purposeTag+byte(PurposeReturn) }

// decodeAnyPurpose decodes a result of AppendTransfer.
func (instruction *Instruction) decodeAnyPurpose(data []byte) bool {
	switch {
	case len(data) == 0:
		return false
	case isPurposeTag(data[0]):
		return instruction.decodeWithPurpose(data)
	}
	return instruction.decodeTransfer(data)
}

func (instruction *Instruction) decodeWithPurpose(data []byte) bool {
	instruction.Purpose, data = Purpose(data[0]-purposeTag), data[1:]
	if instruction.Purpose == PurposeReturn {
		if len(data) < originalFixedSize {
			return false
		}
		idEnd := originalFixedSize + int(data[originalFixedSize-2])
		end := idEnd + int(data[originalFixedSize-1])
		if end > len(data) || binary.LittleEndian.Uint64(data) == 0 {
			return false
		}
		instruction.OriginalAmount = int64(binary.LittleEndian.Uint64(data[14:]))
		if instruction.OriginalAmount <= 0 || !paymentIDRule.accepts(data[originalFixedSize:idEnd], false) || !reasonCodeRule.accepts(data[idEnd:end], false) {
			return false
		}
		instruction.original, data = data[:end], data[end:]
	}
	return instruction.decodeTransfer(data)
}

// GetOriginalSequence returns the block of the payment that a return pays back.
func (fields *Fields) GetOriginalSequence() uint64 {
	return binary.LittleEndian.Uint64(fields.original)
}

// CopyOriginal returns the payment that a return pays back, or zeros for any other instruction.
func (fields *Fields) CopyOriginal() Original {
	data, order := fields.original, binary.LittleEndian
	if data == nil {
		return Original{}
	}
	idEnd := originalFixedSize + int(data[originalFixedSize-2])
	return Original{
		Sequence: order.Uint64(data), Index: order.Uint32(data[8:]), Member: int(order.Uint16(data[12:])), Amount: fields.OriginalAmount,
		ID: string(data[originalFixedSize:idEnd]), ReturnReason: string(data[idEnd:]),
	}
}
