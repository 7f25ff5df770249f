package payment

// CancellationVersion is the first protocol version that has instructions for cancellations and refusals.
const CancellationVersion = 5

// Before CancellationVersion, a cancellation is its payment with the negated amount, which the ledger records
// with ReasonInvalidAmount. CreditorMember distinguishes it from a payment of a negative amount: it is
// cancellationMarker if the payment names no member, and otherwise cancellationMarker + 1 + that member.
const cancellationMarker = 50_000

// AppendCancellation appends an instruction that uses up the ID and the UETR of an encoded transfer and moves no
// money. The ledger refuses it whenever it would refuse the transfer without a record. The cluster must have
// reached protocolVersion. See DecodeOutcome for its result.
//
// Before CancellationVersion, a transfer that can never settle is its own cancellation.
func AppendCancellation(buffer, transfer []byte, protocolVersion uint8) ([]byte, error) {
	var instruction Instruction
	if !instruction.decodeAnyPurpose(transfer) {
		return buffer, ErrMalformed
	}
	if protocolVersion >= CancellationVersion {
		return append(append(buffer, byte(cancellationTag)), transfer...), nil
	}
	if instruction.Amount <= 0 || instruction.CreditorMember >= MaxMemberCount {
		return append(buffer, transfer...), nil
	}
	negated := instruction.CopyTransfer()
	negated.Amount = -negated.Amount
	negated.CreditorMember += cancellationMarker
	if negated.HasCreditorMember {
		negated.CreditorMember++
	}
	negated.HasCreditorMember = true
	return AppendTransfer(buffer, negated)
}

// interpretVersion4Cancellation restores the cancelled payment if the decoded transfer has the marker.
func (fields *Fields) interpretVersion4Cancellation() {
	markerOffset := fields.CreditorMember - cancellationMarker
	hasMarker := markerOffset >= 0 && markerOffset <= MaxMemberCount
	if !hasMarker || -fields.Amount <= 0 {
		return
	}
	fields.IsCancellation = true
	fields.Amount = -fields.Amount
	fields.HasCreditorMember = markerOffset > 0
	fields.CreditorMember = max(markerOffset-1, 0)
}

// DecodeOutcome is DecodeResult for the result of instruction. A recorded cancellation has ReasonCancelled in
// every protocol version.
func DecodeOutcome(instruction, result []byte) (Result, error) {
	outcome, err := DecodeResult(result)
	if outcome.Reason == ReasonInvalidAmount && outcome.IsRecorded() && isCancellation(instruction) {
		outcome.Reason = ReasonCancelled
	}
	return outcome, err
}

func isCancellation(data []byte) bool {
	var instruction Instruction
	return instruction.Interpret(data) == nil && instruction.IsCancellation
}
