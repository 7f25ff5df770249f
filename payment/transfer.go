package payment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
)

// The first byte of a version 2 transfer is transferTag plus a flag for each optional field.
const (
	hasDate = 1 << iota
	hasCreditorMember
	hasUETR
	hasEndToEndID
	hasInstructionID
	hasTransactionID
	hasDebtorSpelling
	transferTag
)

// Transfer is a payment from one account to another. Every field is part of its content.
type Transfer struct {
	// ID is chosen by the member, whose paying session executes each ID once.
	ID       string
	Debtor   string
	Creditor string
	// Amount is in minor units. The ledger rejects one that is not positive.
	Amount int64

	// The remaining fields are optional.
	Reference string
	// Date is the settlement date. The ledger refuses one in the future or before the duplicate window.
	Date Date
	// UETR is a UUID in either case. The paying session executes each UETR once.
	UETR string
	// EndToEndID, InstructionID and TransactionID are EndToEndId, InstrId and TxId of ISO 20022.
	EndToEndID    string
	InstructionID string
	TransactionID string
	// CreditorMember must own Creditor if HasCreditorMember is set.
	CreditorMember    int
	HasCreditorMember bool

	// Purpose is PurposePayment by default. In a defunding, CreditorMember names the owner of Debtor.
	Purpose Purpose
	// Original is set in a return. See Return.NewTransfer.
	Original Original
}

// secondaryFields names the values of listSecondaryIDs, whose flags are hasUETR and those after it.
var secondaryFields = [...]string{"uetr", "end_to_end_id", "instruction_id", "transaction_id"}

func (transfer *Transfer) listSecondaryIDs() [len(secondaryFields)]string {
	return [...]string{transfer.UETR, transfer.EndToEndID, transfer.InstructionID, transfer.TransactionID}
}

// ValidateUETR returns a *FieldError unless uetr is empty or a UUID in lower case.
func ValidateUETR(uetr string) error {
	if uetr != "" && !isUUID([]byte(uetr)) {
		return &FieldError{Field: "uetr", Problem: "is not a UUID such as 8a562c67-ca16-48ba-b074-65581be6f011"}
	}
	return nil
}

// Validate returns a *FieldError for the first field that is invalid.
func (transfer Transfer) Validate() error { return transfer.normalizeAndValidate() }

func (transfer *Transfer) normalizeAndValidate() error {
	transfer.Debtor, transfer.Creditor = NormalizeAccountID(transfer.Debtor), NormalizeAccountID(transfer.Creditor)
	transfer.UETR = strings.ToLower(transfer.UETR)
	if err := paymentIDRule.validate("id", transfer.ID); err != nil {
		return err
	}
	if err := transfer.validatePurpose(); err != nil {
		return err
	}
	if err := accountIDRule.validate("debtor", transfer.Debtor); err != nil && transfer.Purpose != PurposeFunding {
		return err
	}
	if err := accountIDRule.validate("creditor", transfer.Creditor); err != nil && transfer.Purpose != PurposeDefunding {
		return err
	}
	if err := ValidateUETR(transfer.UETR); err != nil {
		return err
	}
	for index, id := range transfer.listSecondaryIDs() {
		if id == "" {
			continue
		}
		if err := paymentIDRule.validate(secondaryFields[index], id); err != nil {
			return err
		}
	}
	switch member := transfer.CreditorMember; {
	case member < 0 || member > math.MaxUint16:
		return &FieldError{Field: "creditor_member", Problem: fmt.Sprintf("is outside the range 0 to %d", math.MaxUint16)}
	case member != 0 && !transfer.HasCreditorMember:
		return &FieldError{Field: "creditor_member", Problem: "is set, but HasCreditorMember is false"}
	}
	return referenceRule.validate("reference", transfer.Reference)
}

// AppendTransfer validates transfer and appends its instruction to buffer. It normalizes both
// accounts and the UETR.
func AppendTransfer(buffer []byte, transfer Transfer) ([]byte, error) {
	spelling := transfer.Debtor
	if err := transfer.normalizeAndValidate(); err != nil {
		return buffer, err
	}
	buffer = transfer.appendPurpose(buffer)
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, transferTag), uint64(transfer.Amount))
	buffer = appendIdentifier(buffer, transfer.ID)
	if transfer.Purpose != PurposeFunding {
		buffer = appendIdentifier(buffer, transfer.Debtor)
	}
	if transfer.Purpose != PurposeDefunding {
		buffer = appendIdentifier(buffer, transfer.Creditor)
	}
	if transfer.Date != 0 {
		buffer[start] |= hasDate
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(transfer.Date))
	}
	if transfer.HasCreditorMember {
		buffer[start] |= hasCreditorMember
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(transfer.CreditorMember))
	}
	for index, id := range transfer.listSecondaryIDs() {
		switch id {
		case "":
			continue
		case transfer.ID:
			buffer = append(buffer, formSameAsID)
		default:
			buffer = appendIdentifier(buffer, id)
		}
		buffer[start] |= hasUETR << index
	}
	if spelling != transfer.Debtor && accountIDRule.accepts([]byte(spelling), false) {
		buffer[start] |= hasDebtorSpelling
		buffer = append(append(buffer, byte(len(spelling))), spelling...)
	}
	return append(buffer, transfer.Reference...), nil
}

func (instruction *Instruction) decodeTransfer(data []byte) bool {
	flags, buffers := data[0], &instruction.buffers
	amount, size := cutUvarint(data[1:])
	if size == 0 {
		return false
	}
	instruction.Amount, data = int64(amount), data[1+size:]
	const secondaryFlags = hasUETR | hasEndToEndID | hasInstructionID | hasTransactionID
	if instruction.MayOmitID && instruction.Purpose == PurposePayment && flags&secondaryFlags == 0 && len(data) > uuidSize && data[0] == formUUID {
		size = 1 + uuidSize
	} else if instruction.ID, size = cutIdentifier(data, &paymentIDRule, &buffers[0]); size == 0 {
		return false
	}
	data = data[size:]
	if instruction.Purpose != PurposeFunding {
		if instruction.Account, size = cutIdentifier(data, &accountIDRule, &buffers[1]); size == 0 {
			return false
		}
		data = data[size:]
	}
	if instruction.Purpose != PurposeDefunding {
		if instruction.Creditor, size = cutIdentifier(data, &accountIDRule, &buffers[2]); size == 0 {
			return false
		}
		data = data[size:]
	}
	isValid := true
	if flags != transferTag {
		data, isValid = instruction.cutOptionalFields(flags, data)
	}
	instruction.Reference = data
	return isValid && referenceRule.accepts(data, isPrintableASCII(data))
}

func (instruction *Instruction) cutOptionalFields(flags byte, data []byte) (rest []byte, isValid bool) {
	if flags&hasDate != 0 {
		if len(data) < 2 || data[0]|data[1] == 0 {
			return nil, false
		}
		instruction.Date, data = Date(binary.LittleEndian.Uint16(data)), data[2:]
	}
	if instruction.HasCreditorMember = flags&hasCreditorMember != 0; instruction.HasCreditorMember {
		if len(data) < 2 {
			return nil, false
		}
		instruction.CreditorMember, data = int(binary.LittleEndian.Uint16(data)), data[2:]
	}
	for index, id := range [...]*[]byte{&instruction.UETR, &instruction.EndToEndID, &instruction.InstructionID, &instruction.TransactionID} {
		if flags&(hasUETR<<index) == 0 {
			continue
		}
		text, size := cutSecondaryID(data, &instruction.buffers[3+index], instruction.ID)
		if size == 0 || id == &instruction.UETR && data[0] != formUUID && !isUUID(text) {
			return nil, false
		}
		*id, data = text, data[size:]
	}
	if flags&hasDebtorSpelling == 0 {
		return data, true
	}
	if len(data) == 0 || len(data) <= int(data[0]) {
		return nil, false
	}
	spelling, rest := data[1:1+int(data[0])], data[1+int(data[0]):]
	instruction.DebtorSpelling = spelling
	return rest, accountIDRule.accepts(spelling, false) && !bytes.Equal(spelling, instruction.Account) &&
		NormalizeAccountID(string(spelling)) == string(instruction.Account)
}

func cutSecondaryID(data []byte, buffer *identifierBuffer, paymentID []byte) (text []byte, size int) {
	if len(data) > 0 && data[0] == formSameAsID {
		return paymentID, 1
	}
	if text, size = cutIdentifier(data, &paymentIDRule, buffer); bytes.Equal(text, paymentID) {
		return nil, 0
	}
	return text, size
}

// cutUvarint returns a size of 0 unless data begins with the shortest varint of a value.
func cutUvarint(data []byte) (value uint64, size int) {
	if value, size = binary.Uvarint(data); size <= 0 || size > 1 && data[size-1] == 0 {
		return 0, 0
	}
	return value, size
}

// CopyTransfer returns the fields of an instruction of KindTransfer.
func (instruction *Instruction) CopyTransfer() Transfer {
	return Transfer{
		ID:                string(instruction.ID),
		Debtor:            string(instruction.Account),
		Creditor:          string(instruction.Creditor),
		Amount:            instruction.Amount,
		Reference:         string(instruction.Reference),
		Date:              instruction.Date,
		UETR:              string(instruction.UETR),
		EndToEndID:        string(instruction.EndToEndID),
		InstructionID:     string(instruction.InstructionID),
		TransactionID:     string(instruction.TransactionID),
		CreditorMember:    instruction.CreditorMember,
		HasCreditorMember: instruction.HasCreditorMember,
		Purpose:           instruction.Purpose,
		Original:          instruction.CopyOriginal(),
	}
}

// HasSameContent reports whether two encoded transfers are the same payment: all their fields are
// equal, whatever the spelling of an IBAN or of the ID. If either has the layout of version 1, only the
// fields of version 1 count. A cancellation has the content of its payment.
func HasSameContent(first, second []byte) bool {
	if bytes.Equal(first, second) {
		return true
	}
	var instruction Instruction
	var transfers [2]Transfer
	hasVersion1 := false
	for index, data := range [...][]byte{first, second} {
		if instruction.Interpret(data) != nil || instruction.Kind != KindTransfer {
			return false
		}
		transfers[index] = instruction.CopyTransfer()
		transfers[index].ID = CleanPaymentID(transfers[index].ID)
		hasVersion1 = hasVersion1 || instruction.Version == 1
	}
	if hasVersion1 {
		return getVersion1Content(transfers[0]) == getVersion1Content(transfers[1])
	}
	return transfers[0] == transfers[1]
}
