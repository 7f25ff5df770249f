package incomingindex

import (
	"errors"
	"strings"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

// MaxPaymentsPerIdentifier is the number of payments that may share an identifier by which one of them is found.
const MaxPaymentsPerIdentifier = 1024

var errNotSettled = errors.New("the record is not a settled transfer")

// decodeSettledInstruction decodes entry into instruction, and reports whether it is a settled transfer.
func decodeSettledInstruction(entry *query.Entry, instruction *payment.Instruction) (creditorMember int, reservationSequence uint64, isSettled bool) {
	result, err := payment.DecodeResult(entry.Result)
	if err != nil || result.Reason != payment.ReasonNone {
		return 0, 0, false
	}
	return result.CreditorMember, result.Decided.Reservation.Sequence, instruction.Decode(entry.Instruction) == nil && instruction.Kind == payment.KindTransfer
}

// DecodeSettled returns the transfer that entry settled on day, or nil. The result shares no memory with entry.
func DecodeSettled(entry *query.Entry, day payment.Date) *payment.SettledPayment {
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	creditorMember, reservationSequence, isSettled := decodeSettledInstruction(entry, instruction)
	if !isSettled {
		return nil
	}
	var sealed string
	if instruction.Envelope.State == payment.EnvelopeSealed {
		sealed = string(entry.Instruction)
	}
	return &payment.SettledPayment{
		Sealed:   sealed,
		Transfer: instruction.CopyTransfer(), Sequence: uint64(entry.Sequence), Index: entry.Index,
		Member: int(entry.Member), CreditorMember: creditorMember, Day: day, ReservationSequence: reservationSequence,
	}
}

// record is a value of the store: a payment that the member received, or a payment or return that a former member sent.
type record struct {
	entry query.Entry
	// day is 0 if the record never expires.
	day payment.Date
	// keyMask has a bit for each value of listIdentifiers that is a key, or is sentKeyMask, outcomeKeyMask, conflictKeyMask or unkeyedMask.
	keyMask uint8
}

// Code implements protocol.Codable.
func (r *record) Code(c *protocol.Codec) {
	protocol.Uint16(c, &r.day)
	protocol.Uint8(c, &r.keyMask)
	r.entry.Code(c)
}

func decodeRecord(value []byte) (settled *payment.SettledPayment, keyMask uint8, _ error) {
	var stored record
	if err := protocol.Decode(value, &stored); err != nil {
		return nil, 0, err
	}
	if settled = DecodeSettled(&stored.entry, stored.day); settled == nil {
		return nil, 0, errNotSettled
	}
	return settled, stored.keyMask, nil
}

func listIdentifiers(transfer *payment.Instruction) [5][]byte {
	return [...][]byte{transfer.ID, transfer.UETR, transfer.TransactionID, transfer.InstructionID, transfer.EndToEndID}
}

// getReturnsKey returns the key of the returns of the payment at a position. It is longer than the key of the position.
func getReturnsKey(sequence uint64, index uint32) string {
	return outgoingindex.GetPositionKey(sequence, index) + "returns"
}

// keyList holds keys whose text shares few allocations.
type keyList struct {
	keys []string
	text strings.Builder
}

func (l *keyList) addKey(key []byte) {
	start := l.text.Len()
	l.text.Write(key)
	l.keys = append(l.keys, l.text.String()[start:])
}

// addRecordKeys adds the keys of stored, whose decoded instruction is transfer. All kinds of identifier are in one key
// space, so equal identifiers of a payment take one index entry.
func (l *keyList) addRecordKeys(stored *record, transfer *payment.Instruction) {
	if stored.keyMask == unkeyedMask {
		return
	}
	if stored.keyMask == sentKeyMask {
		l.keys = appendSentKeys(l.keys, transfer)
		return
	}
	if stored.keyMask == outcomeKeyMask {
		l.keys = append(l.keys, getOutcomeKey(payment.GetRecordedReservation(stored.entry.Instruction)))
		return
	}
	if stored.keyMask == conflictKeyMask {
		l.keys = append(l.keys, conflictKeyPrefix+transfer.CopyRefusal().Subject.Text)
		return
	}
	if transfer.Purpose == payment.PurposeReturn {
		original := transfer.CopyOriginal()
		l.keys = append(l.keys, getReturnsKey(original.Sequence, original.Index))
		return
	}
	l.addKey([]byte(outgoingindex.GetPositionKey(uint64(stored.entry.Sequence), stored.entry.Index)))
	for index, identifier := range listIdentifiers(transfer) {
		if stored.keyMask&(1<<index) != 0 {
			l.addKey(identifier)
		}
	}
}

// listKeys implements recordstore.Options.ListKeys.
func listKeys(value []byte) ([]string, error) {
	var stored record
	if err := protocol.Decode(value, &stored); err != nil {
		return nil, err
	}
	instruction := outgoingindex.InstructionPool.Get().(*payment.Instruction)
	defer outgoingindex.InstructionPool.Put(instruction)
	var isValid bool
	switch stored.keyMask {
	case unkeyedMask:
		return nil, nil
	case sentKeyMask:
		isValid = decodeSentInstruction(&stored.entry, instruction)
	case outcomeKeyMask:
		isValid = isOutcomeRecord(&stored.entry, instruction)
	case conflictKeyMask:
		isValid = isConflictRecord(&stored.entry, instruction)
	default:
		_, _, isValid = decodeSettledInstruction(&stored.entry, instruction)
	}
	if !isValid {
		return nil, errNotSettled
	}
	var list keyList
	list.addRecordKeys(&stored, instruction)
	return list.keys, nil
}
