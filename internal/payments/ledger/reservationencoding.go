package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"mirova.example/viewsync/payment"
)

// A reservationTable is encoded as the list of the members that have a setting or a reservation. Each is an
// encodedReservationOwner and its reservations. A reservation is its position, amount, deadline, debtor, creditor, payee,
// flags and transferHash and, with isDecidedFlag, the execution, day, reason and reasonCode of its outcome.
const (
	encodedReservationSize = 12 + 8 + 8 + 4 + 4 + 2 + 1 + transferHashSize
	encodedOutcomeSize     = 20 + 2 + 1 + 4

	isDatedFlag   = 1
	isDecidedFlag = 2
)

type encodedReservationOwner struct {
	Member           uint16
	Mode             payment.AcceptanceMode
	SettingSequence  uint64
	ReservationCount uint32
}

func (t *reservationTable) appendEncoding(buffer []byte) []byte {
	countOffset := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, 0)
	ownerCount := uint32(0)
	for member, own := range t.members {
		if own == nil || own.mode == payment.AcceptanceAutomatic && own.settingSequence == 0 && own.outgoing.getLength() == 0 {
			continue
		}
		ownerCount++
		buffer = appendValue(buffer, encodedReservationOwner{uint16(member), own.mode, own.settingSequence, uint32(own.outgoing.getLength())})
		for position, reserved := range own.outgoing.listValues(payment.Position{}) {
			buffer = reserved.appendEncoding(buffer, position)
		}
	}
	binary.LittleEndian.PutUint32(buffer[countOffset:], ownerCount)
	return buffer
}

// appendEncoding avoids the reflection of appendValue, because execution waits for it.
func (r *reservation) appendEncoding(buffer []byte, position payment.Position) []byte {
	order := binary.LittleEndian
	var flags byte
	if r.isDated {
		flags |= isDatedFlag
	}
	if r.isDecided() {
		flags |= isDecidedFlag
	}
	buffer = order.AppendUint32(order.AppendUint64(buffer, position.Sequence), position.Index)
	buffer = order.AppendUint64(order.AppendUint64(buffer, uint64(r.amount)), uint64(r.deadline))
	buffer = order.AppendUint32(order.AppendUint32(buffer, r.debtor), r.creditor)
	buffer = append(append(order.AppendUint16(buffer, r.payee), flags), r.transferHash[:]...)
	if !r.isDecided() {
		return buffer
	}
	execution := &r.outcome.execution
	buffer = order.AppendUint32(order.AppendUint64(buffer, execution.Sequence), execution.Index)
	buffer = order.AppendUint16(order.AppendUint64(buffer, uint64(execution.Time)), uint16(r.outcome.day))
	return append(append(buffer, byte(r.outcome.reason)), r.outcome.reasonCode[:]...)
}

// takeBytes returns zeros after an error.
func (d *stateDecoder) takeBytes(size int) []byte {
	if d.err == nil && len(d.data) < size {
		d.err = fmt.Errorf("%d bytes remain, expected at least %d", len(d.data), size)
	}
	if d.err != nil {
		return make([]byte, size)
	}
	taken := d.data[:size]
	d.data = d.data[size:]
	return taken
}

func (d *stateDecoder) decodeReservation() (payment.Position, reservation) {
	order := binary.LittleEndian
	data := d.takeBytes(encodedReservationSize)
	position := payment.Position{Sequence: order.Uint64(data), Index: order.Uint32(data[8:])}
	flags := data[38]
	decoded := reservation{
		amount: int64(order.Uint64(data[12:])), deadline: payment.Deadline(order.Uint64(data[20:])),
		debtor: order.Uint32(data[28:]), creditor: order.Uint32(data[32:]), payee: order.Uint16(data[36:]),
		isDated: flags&isDatedFlag != 0, transferHash: [transferHashSize]byte(data[39:]),
	}
	if flags&isDecidedFlag != 0 {
		data = d.takeBytes(encodedOutcomeSize)
		decoded.outcome = reservationOutcome{
			execution: payment.Execution{Sequence: order.Uint64(data), Index: order.Uint32(data[8:]), Time: int64(order.Uint64(data[12:]))},
			day:       payment.Date(order.Uint16(data[20:])), reason: payment.Reason(data[22]), reasonCode: payment.ReasonCode(data[23:]),
		}
	}
	return position, decoded
}

func (d *stateDecoder) decodeReservations(t *reservationTable, memberCount, accountCount int) {
	maxCount := len(d.data) / encodedReservationSize
	t.accountAmounts = make(map[uint32]int64, min(maxCount, sharedReservationLimit))
	var ownerCount uint32
	for d.decodeValue(&ownerCount); ownerCount > 0 && d.err == nil; ownerCount-- {
		var owner encodedReservationOwner
		d.decodeValue(&owner)
		d.requireBelow("payer", int(owner.Member), memberCount)
		own := t.getMember(int(owner.Member))
		own.mode = owner.Mode
		own.settingSequence = owner.SettingSequence
		own.outgoing.values = slices.Grow(own.outgoing.values, min(int(owner.ReservationCount), maxCount))
		for range owner.ReservationCount {
			position, decoded := d.decodeReservation()
			d.requireBelow("payee", int(decoded.payee), memberCount)
			d.requireBelow("account number", int(max(decoded.debtor, decoded.creditor)), accountCount)
			if d.err != nil {
				return
			}
			t.addReservation(int(owner.Member), position, &decoded)
		}
	}
	_ = runTasks(len(t.members), func(member int) error {
		if own := t.members[member]; own != nil {
			sort.Sort(&own.decided)
			sort.Sort(&own.incoming)
		}
		return nil
	})
}
