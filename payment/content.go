package payment

import (
	"bytes"
	"sync"
)

// Comparison is the result of CompareContent.
type Comparison uint8

// The results of CompareContent.
const (
	ContentDiffers Comparison = iota
	ContentEqual
	// ContentUnknown means that the public fields are equal, and that an envelope could not be opened.
	ContentUnknown
)

var instructionPool = sync.Pool{New: func() any { return new(Instruction) }}

// HasSameContent reports whether CompareContent finds two transfers equal without opening an envelope.
func HasSameContent(first, second []byte) bool {
	return CompareContent(first, second, NoKeys{}) == ContentEqual
}

// CompareContent reports whether two encoded transfers are the same payment: all their fields are equal, whatever their
// layout, their encryption, and the spelling of an IBAN or of the ID. If either has the layout of version 1, only the
// fields of version 1 count. A cancellation has the content of its payment.
func CompareContent(first, second []byte, opener Opener) Comparison {
	if bytes.Equal(first, second) {
		return ContentEqual
	}
	instruction := instructionPool.Get().(*Instruction)
	defer instructionPool.Put(instruction)
	var transfers [2]Transfer
	var envelopes [2]Envelope
	var hasVersion1, hasEnvelope bool
	for index, data := range [...][]byte{first, second} {
		if instruction.Interpret(data) != nil || instruction.Kind != KindTransfer {
			return ContentDiffers
		}
		_ = opener.OpenEnvelope(data, instruction) // After an error, the envelope is still sealed.
		transfers[index] = instruction.CopyTransfer()
		transfers[index].ID = CleanPaymentID(transfers[index].ID)
		envelopes[index] = instruction.Envelope
		hasVersion1 = hasVersion1 || instruction.Version == 1
		hasEnvelope = hasEnvelope || instruction.Envelope.State != EnvelopeAbsent
	}
	for index := range transfers {
		if hasVersion1 {
			transfers[index] = getVersion1Content(transfers[index])
		}
		if hasEnvelope {
			transfers[index].ClearPrivateFields()
			transfers[index].replaceHiddenAccounts(&envelopes[1-index])
		}
	}
	switch {
	case transfers[0] != transfers[1]:
		return ContentDiffers
	case hasEnvelope:
		return ContentUnknown
	}
	return ContentEqual
}

// ClearPrivateFields clears what an envelope would hold.
func (transfer *Transfer) ClearPrivateFields() {
	if transfer.Purpose.IsLiquidity() {
		return
	}
	transfer.Reference = ""
	transfer.Details = Details{}
	if transfer.Purpose == PurposeReturn {
		transfer.InstructionID = ""
	}
}
