package payment

import "encoding/binary"

// CompactVersion is the first protocol version that has the compact layout of a transfer. Only that layout holds a
// Deadline, Details or an envelope.
const CompactVersion = 5

// The first byte of a compact transfer is compactTag plus these flags.
const (
	compactHasDate = 1 << iota
	// compactHasUUID means that the ID is the 16 bytes of a UUID, without a form.
	compactHasUUID
	// compactHasEnvelope means that the transfer ends with an envelope in place of its reference and details.
	compactHasEnvelope
	compactHasDeadline
	// compactHasFieldFlags means that the second byte has requiresAcceptance or at least one of fieldFlags.
	compactHasFieldFlags

	compactTag = 0x60
	fieldFlags = hasCreditorMember | secondaryFlags | hasDebtorSpelling
	// requiresAcceptance needs compactHasDeadline.
	requiresAcceptance = 0x80
)

// AppendCompact appends the decoded transfer or cancellation in the layout of CompactVersion. It must have no envelope.
func (fields *Fields) AppendCompact(buffer []byte) []byte {
	buffer = fields.appendCompactFields(fields.appendPrefixes(buffer), 0)
	return append(append(buffer, fields.Reference...), fields.details...)
}

// appendPrefixes appends what precedes the first byte of either layout.
func (fields *Fields) appendPrefixes(buffer []byte) []byte {
	if fields.IsExpiry {
		buffer = append(buffer, byte(expiryTag))
	} else if fields.IsCancellation {
		buffer = append(buffer, byte(cancellationTag))
	}
	if fields.Purpose != PurposePayment {
		buffer = append(buffer, purposeTag+byte(fields.Purpose))
	}
	return append(buffer, fields.original...)
}

// appendCompactFields appends a compact transfer through its deadline. envelopeFlag is compactHasEnvelope or 0.
func (fields *Fields) appendCompactFields(buffer []byte, envelopeFlag byte) []byte {
	start, flags := len(buffer), fields.getOptionalFlags()
	if envelopeFlag != 0 && fields.Purpose == PurposeReturn {
		flags &^= hasInstructionID // It is in the plaintext.
	}
	buffer = append(buffer, compactTag|envelopeFlag|flags&compactHasDate)
	secondByte := flags & fieldFlags
	if fields.RequiresAcceptance {
		secondByte |= requiresAcceptance
	}
	if secondByte != 0 {
		buffer[start] |= compactHasFieldFlags
		buffer = append(buffer, secondByte)
	}
	buffer = binary.AppendUvarint(buffer, uint64(fields.Amount))
	if isUUID(fields.ID) {
		buffer[start] |= compactHasUUID
		buffer = appendUUID(buffer, fields.ID)
	} else {
		buffer = appendIdentifier(buffer, fields.ID)
	}
	if fields.Purpose != PurposeFunding {
		buffer = appendCompactAccount(buffer, fields.Account, fields.hidesDebtor && envelopeFlag != 0)
	}
	if fields.Purpose != PurposeDefunding {
		buffer = appendCompactAccount(buffer, fields.Creditor, fields.hidesCreditor && envelopeFlag != 0)
	}
	buffer = fields.appendOptionalFields(buffer, flags)
	if fields.ExpiresAt != 0 {
		buffer[start] |= compactHasDeadline
		buffer = appendNumber(buffer, uint64(fields.ExpiresAt), deadlineSize)
	}
	return buffer
}

func (instruction *Instruction) decodeCompactTransfer(data []byte) (isValid bool) {
	tag := data[0]
	flags, data, isValid := instruction.cutCompactHead(data)
	if !isValid {
		return false
	}
	var size int
	if instruction.Purpose != PurposeFunding {
		instruction.Account, size, instruction.Envelope.HidesDebtor = cutCompactAccount(data, &instruction.buffers[1])
		if size == 0 {
			return false
		}
		data = data[size:]
	}
	if instruction.Purpose != PurposeDefunding {
		instruction.Creditor, size, instruction.Envelope.HidesCreditor = cutCompactAccount(data, &instruction.buffers[2])
		if size == 0 {
			return false
		}
		data = data[size:]
	}
	return instruction.decodeCompactTail(tag, flags, data)
}

// cutCompactHead decodes what precedes the accounts. flags has the meaning that it has in the layout of version 2.
func (instruction *Instruction) cutCompactHead(data []byte) (flags byte, rest []byte, isValid bool) {
	instruction.Version = CompactVersion
	tag := data[0]
	flags = tag & compactHasDate
	data = data[1:]
	if tag&compactHasFieldFlags != 0 {
		if len(data) == 0 || data[0] == 0 || data[0]&^(fieldFlags|requiresAcceptance) != 0 {
			return 0, nil, false
		}
		flags |= data[0] & fieldFlags
		instruction.RequiresAcceptance = data[0]&requiresAcceptance != 0
		data = data[1:]
	}
	amount, size := cutUvarint(data)
	if size == 0 {
		return 0, nil, false
	}
	instruction.Amount = int64(amount)
	data = data[size:]
	if size = instruction.cutCompactID(data, tag, flags); size == 0 {
		return 0, nil, false
	}
	return flags, data[size:], true
}

// decodeCompactTail decodes data, which follows the accounts of a transfer that begins with tag.
func (instruction *Instruction) decodeCompactTail(tag, flags byte, data []byte) (isValid bool) {
	if data, isValid = instruction.cutOptionalFields(flags, data); !isValid {
		return false
	}
	if tag&compactHasDeadline != 0 {
		if data, isValid = instruction.cutDeadline(data); !isValid {
			return false
		}
	} else if instruction.RequiresAcceptance {
		return false
	}
	if tag&compactHasEnvelope != 0 {
		return instruction.decodeEnvelope(data)
	}
	return !instruction.Envelope.HidesAccount() && instruction.decodeDetails(data)
}

// cutCompactID sets ID and returns its size in data, or 0 if it is malformed.
func (instruction *Instruction) cutCompactID(data []byte, tag, flags byte) (size int) {
	if tag&compactHasUUID == 0 {
		if len(data) > 0 && data[0] != formUUID {
			instruction.ID, size = cutIdentifier(data, &paymentIDRule, &instruction.buffers[0])
		}
		return size
	}
	if len(data) < uuidSize {
		return 0
	}
	if !instruction.canOmitUUID(flags) {
		instruction.ID = unpackUUID(&instruction.buffers[0], (*[uuidSize]byte)(data))
	}
	return uuidSize
}
