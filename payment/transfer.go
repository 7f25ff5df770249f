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

	secondaryFlags = hasUETR | hasEndToEndID | hasInstructionID | hasTransactionID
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
	// ExpiresAt and Details belong to PurposePayment, and need CompactVersion.
	ExpiresAt Deadline
	Details
	// RequiresAcceptance lets the creditor's member decide on the payment until ExpiresAt, which must be set.
	RequiresAcceptance bool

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
	if err := referenceRule.validate("reference", transfer.Reference); err != nil {
		return err
	}
	return transfer.validateCompactFields()
}

// AppendTransfer validates transfer and appends its instruction to buffer. It normalizes both accounts and the UETR. It
// uses the layout of version 2 unless transfer has a deadline. It encrypts nothing, so every member can read the
// reference, and it refuses Details.
func AppendTransfer(buffer []byte, transfer Transfer) ([]byte, error) {
	if name := transfer.findDetail(); name != "" {
		return buffer, &FieldError{Field: name, Problem: "is private, and only a gateway encrypts it"}
	}
	return AppendUnsealedTransfer(buffer, transfer)
}

// AppendUnsealedTransfer is AppendTransfer that accepts Details. It serves a gateway, which moves them into an envelope
// before it signs the instruction.
func AppendUnsealedTransfer(buffer []byte, transfer Transfer) ([]byte, error) {
	spelling := transfer.Debtor
	if err := transfer.normalizeAndValidate(); err != nil {
		return buffer, err
	}
	buffer = transfer.appendPurpose(buffer)
	// A conversion of each string would allocate for one of over 32 bytes.
	texts := make([]byte, 0, 8*uuidTextSize)
	copyText := func(text string) []byte {
		texts = append(texts, text...)
		return texts[len(texts)-len(text):]
	}
	fields := Fields{
		ID: copyText(transfer.ID), Account: copyText(transfer.Debtor), Creditor: copyText(transfer.Creditor), Amount: transfer.Amount, UETR: copyText(transfer.UETR),
		EndToEndID: copyText(transfer.EndToEndID), InstructionID: copyText(transfer.InstructionID), TransactionID: copyText(transfer.TransactionID),
		Date: transfer.Date, CreditorMember: transfer.CreditorMember, HasCreditorMember: transfer.HasCreditorMember,
		ExpiresAt: transfer.ExpiresAt, RequiresAcceptance: transfer.RequiresAcceptance, Purpose: transfer.Purpose,
	}
	if spelling != transfer.Debtor && accountIDRule.accepts([]byte(spelling), false) {
		fields.DebtorSpelling = copyText(spelling)
	}
	if transfer.FindCompactField() == "" {
		return append(fields.appendVersion2Fields(buffer), transfer.Reference...), nil
	}
	buffer = append(fields.appendCompactFields(buffer, 0), transfer.Reference...)
	return transfer.appendEncoding(buffer), nil
}

// appendVersion2Fields appends a transfer of version 2 without its reference.
func (fields *Fields) appendVersion2Fields(buffer []byte) []byte {
	flags := fields.getOptionalFlags()
	buffer = binary.AppendUvarint(append(buffer, transferTag|flags), uint64(fields.Amount))
	buffer = appendIdentifier(buffer, fields.ID)
	if fields.Purpose != PurposeFunding {
		buffer = appendIdentifier(buffer, fields.Account)
	}
	if fields.Purpose != PurposeDefunding {
		buffer = appendIdentifier(buffer, fields.Creditor)
	}
	return fields.appendOptionalFields(buffer, flags)
}

func (fields *Fields) getOptionalFlags() (flags byte) {
	for index, isSet := range [...]bool{
		fields.Date != 0, fields.HasCreditorMember, len(fields.UETR) > 0, len(fields.EndToEndID) > 0,
		len(fields.InstructionID) > 0, len(fields.TransactionID) > 0, len(fields.DebtorSpelling) > 0,
	} {
		if isSet {
			flags |= hasDate << index
		}
	}
	return flags
}

// appendOptionalFields appends the fields that flags name. Both layouts encode them in this way.
func (fields *Fields) appendOptionalFields(buffer []byte, flags byte) []byte {
	if flags&hasDate != 0 {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(fields.Date))
	}
	if flags&hasCreditorMember != 0 {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(fields.CreditorMember))
	}
	for index, id := range [...][]byte{fields.UETR, fields.EndToEndID, fields.InstructionID, fields.TransactionID} {
		switch {
		case flags&(hasUETR<<index) == 0:
		case bytes.Equal(id, fields.ID):
			buffer = append(buffer, formSameAsID)
		default:
			buffer = appendIdentifier(buffer, id)
		}
	}
	if flags&hasDebtorSpelling != 0 {
		buffer = append(append(buffer, byte(len(fields.DebtorSpelling))), fields.DebtorSpelling...)
	}
	return buffer
}

// canOmitUUID reports whether Decode may leave ID empty if it is a UUID, in a transfer with the optional fields of flags.
func (instruction *Instruction) canOmitUUID(flags byte) bool {
	return instruction.MayOmitID && instruction.Purpose == PurposePayment && flags&secondaryFlags == 0
}

// decodeTransfer decodes the layout of version 2 or the compact one.
func (instruction *Instruction) decodeTransfer(data []byte) bool {
	switch {
	case len(data) == 0 || data[0] < compactTag:
		return false
	case data[0] < transferTag:
		return instruction.decodeCompactTransfer(data)
	}
	return instruction.decodeVersion2Transfer(data)
}

func (instruction *Instruction) decodeVersion2Transfer(data []byte) bool {
	flags, buffers := data[0], &instruction.buffers
	amount, size := cutUvarint(data[1:])
	if size == 0 {
		return false
	}
	instruction.Amount, data = int64(amount), data[1+size:]
	if instruction.canOmitUUID(flags) && len(data) > uuidSize && data[0] == formUUID {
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
	if flags&fieldFlags == 0 {
		return data, true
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

// CopyTransfer returns the fields of an instruction of KindTransfer.
func (instruction *Instruction) CopyTransfer() Transfer {
	return Transfer{
		ID:                 string(instruction.ID),
		Debtor:             string(instruction.Account),
		Creditor:           string(instruction.Creditor),
		Amount:             instruction.Amount,
		Reference:          string(instruction.Reference),
		Date:               instruction.Date,
		UETR:               string(instruction.UETR),
		EndToEndID:         string(instruction.EndToEndID),
		InstructionID:      string(instruction.InstructionID),
		TransactionID:      string(instruction.TransactionID),
		CreditorMember:     instruction.CreditorMember,
		HasCreditorMember:  instruction.HasCreditorMember,
		ExpiresAt:          instruction.ExpiresAt,
		Details:            instruction.copyDetails(),
		RequiresAcceptance: instruction.RequiresAcceptance,
		Purpose:            instruction.Purpose,
		Original:           instruction.CopyOriginal(),
	}
}
