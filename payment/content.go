package payment

import (
	"bytes"
	"slices"
	"strings"
	"sync"
)

// Comparison is the result of CompareContent.
type Comparison uint8

// The results of CompareContent.
const (
	ContentDiffers Comparison = iota
	ContentEqual
	// ContentUnknown means that the public fields are equal, and that an envelope hides the others.
	ContentUnknown
	// ContentEqualWithoutDetails means that the only difference is one that submit of v0.4.0 makes. It omits the Details of a
	// pacs.008 under any version, so only one of the transfers has any, and the ID is also an ISO 20022 identifier.
	ContentEqualWithoutDetails
)

var instructionPool = sync.Pool{New: func() any { return new(Instruction) }}

// IsRepeat reports whether the resent transfer repeats the recorded one. mayOmitDetails means that submit of v0.4.0 may have
// sent either, which it can only in a cluster that began before CompactVersion.
func (c Comparison) IsRepeat(mayOmitDetails bool) bool {
	return c == ContentEqual || c == ContentEqualWithoutDetails && mayOmitDetails
}

// HasSameContent is Comparison.IsRepeat for a cluster that began before CompactVersion.
func HasSameContent(recorded, resent []byte) bool {
	return CompareContent(recorded, resent).IsRepeat(true)
}

// CompareContent reports whether two encoded transfers are the same payment: all their fields are equal, whatever their
// layout and the spelling of an IBAN or of the ID. If either has the layout of version 1, only the fields of version 1
// count. If recorded has that of version 2, Details do not, since a file's first submission may have omitted them. A
// cancellation has the content of its payment. See OpenTransfer for a transfer with an envelope.
func CompareContent(recorded, resent []byte) Comparison {
	if bytes.Equal(recorded, resent) {
		return ContentEqual
	}
	instruction := instructionPool.Get().(*Instruction)
	defer instructionPool.Put(instruction)
	// The usual repeat needs no copy of its fields.
	isPlainTransfer := instruction.Decode(resent) == nil && instruction.Kind == KindTransfer && instruction.Envelope.State == EnvelopeAbsent
	if isPlainTransfer && instruction.Version > 1 {
		instruction.PlaintextBuffer = instruction.AppendCompact(instruction.PlaintextBuffer[:0])
		if bytes.Equal(recorded, instruction.PlaintextBuffer) {
			return ContentEqual
		}
	}
	var transfers [2]Transfer
	var envelopes [2]Envelope
	var hasVersion1, hasEnvelope, ignoresDetails bool
	for index, data := range [...][]byte{recorded, resent} {
		if instruction.Interpret(data) != nil || instruction.Kind != KindTransfer {
			return ContentDiffers
		}
		transfers[index] = instruction.CopyTransfer()
		transfers[index].ID = CleanPaymentID(transfers[index].ID)
		envelopes[index] = instruction.Envelope
		hasVersion1 = hasVersion1 || instruction.Version == 1
		ignoresDetails = ignoresDetails || index == 0 && instruction.Version < CompactVersion
		hasEnvelope = hasEnvelope || instruction.Envelope.State != EnvelopeAbsent
	}
	lacksDetails := transfers[0].Details == Details{} || transfers[1].Details == Details{}
	hasOmittedDetails := !ignoresDetails && !hasVersion1 && lacksDetails && transfers[0].Details != transfers[1].Details && transfers[0].HasISOIdentifierAsID()
	for index := range transfers {
		if hasVersion1 {
			transfers[index] = getVersion1Content(transfers[index])
		}
		if ignoresDetails || hasOmittedDetails {
			transfers[index].Details = Details{}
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
	case hasOmittedDetails:
		return ContentEqualWithoutDetails
	}
	return ContentEqual
}

// HasISOIdentifierAsID is true of every payment from a pacs.008. ID must be a result of CleanPaymentID.
func (transfer *Transfer) HasISOIdentifierAsID() bool {
	identifiers := transfer.listSecondaryIDs()
	return slices.ContainsFunc(identifiers[:], func(identifier string) bool { return strings.EqualFold(CleanPaymentID(identifier), transfer.ID) })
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

// OpenTransfer returns the encoded transfer or cancellation data without its envelope, or data if opener cannot open one.
func OpenTransfer(data []byte, opener Opener) ([]byte, error) {
	instruction := instructionPool.Get().(*Instruction)
	defer instructionPool.Put(instruction)
	_ = instruction.Decode(data) // A malformed instruction has no Kind.
	if instruction.Kind != KindTransfer || instruction.Envelope.State == EnvelopeAbsent {
		return data, nil
	}
	if err := opener.OpenEnvelope(data, instruction); err != nil || instruction.Envelope.State != EnvelopeAbsent {
		return data, err
	}
	return instruction.AppendCompact(make([]byte, 0, len(data))), nil
}

// GetPublicContent returns bytes that identify an encoded transfer by the fields that no envelope can hold. A digest of
// any other field would let every member test a guess of it.
func GetPublicContent(data []byte) []byte {
	var instruction Instruction
	if instruction.Decode(data) != nil || instruction.Purpose.IsLiquidity() {
		return data
	}
	instruction.Account = nil
	instruction.Creditor = nil
	instruction.DebtorSpelling = nil
	return instruction.appendCompactFields(instruction.appendPrefixes(nil), compactHasEnvelope)
}
