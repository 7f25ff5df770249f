package payment

import "encoding/binary"

// Decided is the part of a Result that describes the end of a reservation.
type Decided struct {
	// Reservation and Payer are set in the result of a Decision.
	Reservation Position
	Payer       uint16
	// Day and Execution are those of the Decision. They are set in the result of AppendRecordOutcome.
	Day Date
	// ReasonCode may accompany ReasonRejectedByPayee.
	ReasonCode ReasonCode
	Execution  Execution
}

// MemberPosition is the part of a Result that only AppendReadPosition has. Amounts are in minor units.
type MemberPosition struct {
	// NetAmount is MemberDay.GetNetPosition of the open day so far, saturated to 64 bits.
	NetAmount int64
	// IncomingAmount and IncomingCount describe the payments that wait for the member's decision. OldestIncomingSequence is
	// the block of the first, or 0.
	IncomingAmount         int64
	OldestIncomingSequence uint64
	IncomingCount          uint32
	// OutgoingCount payments of the member wait for a decision, and DecidedCount for AppendRecordOutcome.
	OutgoingCount, DecidedCount uint32
	Mode                        AcceptanceMode
}

// AppendReadPosition appends an instruction that reads Result.Today and Position of the signing member, and as Balance and
// ReservedAmount the sums over its accounts.
func AppendReadPosition(buffer []byte) []byte { return append(buffer, byte(KindReadPosition)) }

const (
	tagReservationSequence = 0xb0 + iota
	tagReservationIndex
	tagPayer
	tagReasonCode
	tagDecisionDay
	tagDecisionSequence
	tagDecisionIndex
	tagDecisionTime
	tagReservedAmount
	tagNetAmount
	tagIncomingAmount
	tagOldestIncoming
	tagIncomingCount
	tagOutgoingCount
	tagDecidedCount
	tagAcceptanceMode
)

func (d *Decided) isSet() bool { return d.Reservation.Sequence|d.Execution.Sequence != 0 }

func (d *Decided) appendFields(buffer []byte) []byte {
	buffer = appendField(buffer, tagReservationSequence, d.Reservation.Sequence)
	buffer = appendField(buffer, tagReservationIndex, uint64(d.Reservation.Index))
	buffer = appendField(buffer, tagPayer, uint64(d.Payer))
	buffer = appendField(buffer, tagReasonCode, uint64(binary.LittleEndian.Uint32(d.ReasonCode[:])))
	buffer = appendField(buffer, tagDecisionDay, uint64(d.Day))
	buffer = appendField(buffer, tagDecisionSequence, d.Execution.Sequence)
	buffer = appendField(buffer, tagDecisionIndex, uint64(d.Execution.Index))
	return appendField(buffer, tagDecisionTime, uint64(d.Execution.Time))
}

// appendReservationFields appends ReservedAmount and Position.
func (result *Result) appendReservationFields(buffer []byte) []byte {
	buffer = appendField(buffer, tagReservedAmount, uint64(result.ReservedAmount))
	position := &result.Position
	if *position == (MemberPosition{}) {
		return buffer
	}
	buffer = appendField(buffer, tagNetAmount, uint64(position.NetAmount))
	buffer = appendField(buffer, tagIncomingAmount, uint64(position.IncomingAmount))
	buffer = appendField(buffer, tagOldestIncoming, position.OldestIncomingSequence)
	buffer = appendField(buffer, tagIncomingCount, uint64(position.IncomingCount))
	buffer = appendField(buffer, tagOutgoingCount, uint64(position.OutgoingCount))
	buffer = appendField(buffer, tagDecidedCount, uint64(position.DecidedCount))
	return appendField(buffer, tagAcceptanceMode, uint64(position.Mode))
}

func (result *Result) setAcceptanceField(tag byte, value uint64) {
	decided, position := &result.Decided, &result.Position
	switch tag {
	case tagReservationSequence:
		decided.Reservation.Sequence = value
	case tagReservationIndex:
		decided.Reservation.Index = uint32(value)
	case tagPayer:
		decided.Payer = uint16(value)
	case tagReasonCode:
		binary.LittleEndian.PutUint32(decided.ReasonCode[:], uint32(value))
	case tagDecisionDay:
		decided.Day = Date(value)
	case tagDecisionSequence:
		decided.Execution.Sequence = value
	case tagDecisionIndex:
		decided.Execution.Index = uint32(value)
	case tagDecisionTime:
		decided.Execution.Time = int64(value)
	case tagReservedAmount:
		result.ReservedAmount = int64(value)
	case tagNetAmount:
		position.NetAmount = int64(value)
	case tagIncomingAmount:
		position.IncomingAmount = int64(value)
	case tagOldestIncoming:
		position.OldestIncomingSequence = value
	case tagIncomingCount:
		position.IncomingCount = uint32(value)
	case tagOutgoingCount:
		position.OutgoingCount = uint32(value)
	case tagDecidedCount:
		position.DecidedCount = uint32(value)
	case tagAcceptanceMode:
		position.Mode = AcceptanceMode(value)
	}
}

// GetDecisionResult converts the result of AppendRecordOutcome to that of the Decision by which the payment of payer at
// reservation ended.
func (result *Result) GetDecisionResult(reservation Position, payer int) Result {
	return Result{
		Reason: result.Reason, CreditorMember: result.CreditorMember, Today: result.Decided.Day,
		Decided: Decided{Reservation: reservation, Payer: uint16(payer), ReasonCode: result.Decided.ReasonCode},
	}
}
