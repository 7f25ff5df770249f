package payment

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// AcceptanceVersion is the first protocol version that has reservations, settlement accounts and AppendReadPosition.
const AcceptanceVersion = 5

// MaxAcceptanceTime bounds the time from the signing of a transfer that requires acceptance until its deadline.
const MaxAcceptanceTime = time.Minute

// The kinds of instruction of AcceptanceVersion.
const (
	KindSetAcceptance Kind = 0x1b + iota
	KindDecision
	KindRecordOutcome
	KindReadPosition
	KindQueryReservations
	KindSetSettlementAccount
	KindSequencedSetting
)

// Position is the block of an instruction, and its index among the instructions that the block executed.
type Position struct {
	Sequence uint64
	Index    uint32
}

// Compare orders positions by execution.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Sequence, other.Sequence), cmp.Compare(p.Index, other.Index))
}

func appendPosition(buffer []byte, position Position) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, position.Sequence), uint64(position.Index))
}

func cutPosition(data []byte) (position Position, rest []byte, isValid bool) {
	sequence, sequenceSize := cutUvarint(data)
	index, indexSize := cutUvarint(data[sequenceSize:])
	isValid = sequenceSize != 0 && indexSize != 0 && index <= math.MaxUint32
	return Position{Sequence: sequence, Index: uint32(index)}, data[sequenceSize+indexSize:], isValid
}

// AcceptanceMode says what happens to a member's incoming payments that require acceptance.
type AcceptanceMode uint8

// The modes.
const (
	// AcceptanceAutomatic settles them at once.
	AcceptanceAutomatic AcceptanceMode = iota
	// AcceptanceManual reserves their amounts until the member decides.
	AcceptanceManual
	// AcceptanceOffline rejects them at once.
	AcceptanceOffline
)

var acceptanceModeNames = [...]string{"automatic", "manual", "offline"}

// String returns the name used in JSON.
func (mode AcceptanceMode) String() string {
	if int(mode) >= len(acceptanceModeNames) {
		return "invalid"
	}
	return acceptanceModeNames[mode]
}

// ParseAcceptanceMode is the inverse of AcceptanceMode.String. Its error is a *FieldError.
func ParseAcceptanceMode(name string) (AcceptanceMode, error) {
	index := slices.Index(acceptanceModeNames[:], name)
	if index < 0 {
		return 0, &FieldError{Field: "mode", Problem: "is not automatic, manual or offline"}
	}
	return AcceptanceMode(index), nil
}

// AppendSetAcceptance appends an instruction that sets the mode of the signing member. It does not affect existing reservations.
func AppendSetAcceptance(buffer []byte, mode AcceptanceMode) []byte {
	return append(buffer, byte(KindSetAcceptance), byte(mode))
}

// ReasonCode is a payee's reason for a rejection, such as the ISO 20022 code AC04. The zero value is no code.
type ReasonCode [4]byte

// ParseReasonCode reads four upper-case letters and digits, or empty text. Its error is a *FieldError.
func ParseReasonCode(text string) (code ReasonCode, _ error) {
	if text != "" && (len(text) != len(code) || !isAlphanumeric(text)) {
		return code, &FieldError{Field: "reason", Problem: "is not a code of 4 upper-case letters and digits, such as AC04"}
	}
	copy(code[:], text)
	return code, nil
}

// String is the inverse of ParseReasonCode.
func (code ReasonCode) String() string {
	if code == (ReasonCode{}) {
		return ""
	}
	return string(code[:])
}

// Verdict is what a Decision asks for.
type Verdict uint8

// The verdicts. Any of them releases a reservation whose deadline has passed.
const (
	// VerdictAccept and VerdictReject need the payee's signature.
	VerdictAccept Verdict = iota
	VerdictReject
	// VerdictRelease has no effect before the deadline. The payer may sign it too.
	VerdictRelease
)

// Decision ends a reservation. It repeats the reserved transfer, so that the final outcome of a payment is one
// instruction with its result, for statements, receipts and every other reader of history.
type Decision struct {
	Reservation Position
	Verdict     Verdict
	// ReasonCode may be set with VerdictReject.
	ReasonCode ReasonCode
	// Transfer is the instruction at Reservation, byte for byte.
	Transfer []byte
}

// AppendDecision appends the instruction of decision. If it ends the reservation, its result has the payment's final
// Reason, CreditorMember, Today and Decided. Otherwise the reason is ReasonNotReserved or ReasonUndecided.
func AppendDecision(buffer []byte, decision *Decision) []byte {
	buffer = appendPosition(append(buffer, byte(KindDecision)), decision.Reservation)
	buffer = append(buffer, byte(decision.Verdict))
	if decision.Verdict == VerdictReject {
		buffer = append(buffer, decision.ReasonCode[:]...)
	}
	return append(buffer, decision.Transfer...)
}

// DecodeDecision is the inverse of AppendDecision. Transfer points into data, and is not validated.
func DecodeDecision(data []byte) (decision Decision, isValid bool) {
	if !PeekIsDecision(data) {
		return Decision{}, false
	}
	decision.Reservation, data, isValid = cutPosition(data[1:])
	if !isValid || len(data) <= 1+len(decision.ReasonCode) || Verdict(data[0]) > VerdictRelease {
		return Decision{}, false
	}
	decision.Verdict = Verdict(data[0])
	decision.Transfer = data[1:]
	if decision.Verdict == VerdictReject {
		decision.ReasonCode = ReasonCode(decision.Transfer)
		decision.Transfer = decision.Transfer[len(decision.ReasonCode):]
	}
	return decision, decision.ReasonCode == ReasonCode{} || isAlphanumeric(decision.ReasonCode[:])
}

// PeekIsDecision reports whether instruction begins as one of KindDecision does.
func PeekIsDecision(instruction []byte) bool {
	return len(instruction) > 0 && Kind(instruction[0]) == KindDecision
}

// PeekIsReserved reports whether a valid result has ReasonReserved.
func PeekIsReserved(result []byte) bool {
	return len(result) > 1 && result[0] == tagReason && Reason(result[1]) == ReasonReserved
}

// AppendRecordOutcome appends an instruction that adds the final outcome of one of the signing member's reserved payments
// to that member's records, and frees the reservation. It needs the paying session. Its result has the final Reason,
// CreditorMember and Decided, unless the reason is ReasonNotReserved or ReasonUndecided.
func AppendRecordOutcome(buffer []byte, reservation Position) []byte {
	return appendPosition(append(buffer, byte(KindRecordOutcome)), reservation)
}

// GetRecordedReservation is the inverse of AppendRecordOutcome for an instruction that Decode accepts.
func GetRecordedReservation(instruction []byte) Position {
	reservation, _, _ := cutPosition(instruction[1:])
	return reservation
}

// isValidAcceptanceInstruction validates data, whose kind is from KindSetAcceptance through KindSequencedSetting.
func isValidAcceptanceInstruction(data []byte) (isValid bool) {
	switch Kind(data[0]) {
	case KindSetAcceptance:
		isValid = len(data) == 2 && AcceptanceMode(data[1]) <= AcceptanceOffline
	case KindDecision:
		_, isValid = DecodeDecision(data)
	case KindRecordOutcome:
		_, rest, isPosition := cutPosition(data[1:])
		isValid = isPosition && len(rest) == 0
	case KindReadPosition:
		isValid = len(data) == 1
	case KindQueryReservations:
		_, isValid = DecodeReservationQuery(data)
	case KindSequencedSetting:
		_, _, isValid = DecodeSequencedSetting(data)
	default:
		_, _, isValid = DecodeSetSettlementAccount(data)
	}
	return isValid
}
