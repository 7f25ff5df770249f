package outbox

import (
	"cmp"
	"encoding/binary"

	"mirova.example/viewsync/payment"
)

// GetPositionKey returns a key that no payment ID equals, since it begins with a control character.
func GetPositionKey(sequence uint64, index uint32) string {
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{0}, sequence), index))
}

// SumReturns returns the amount of the settled returns of the payment with the key of GetPositionKey. A
// return's partition is never before its date, so the outbox has all of them while the ledger accepts another.
func (o *Outbox) SumReturns(originalKey string) (sum int64, _ error) {
	values, err := o.store.Load().Find([]string{originalKey})
	if err != nil {
		return 0, err
	}
	var instruction payment.Instruction
	for _, value := range values[0] {
		record, recordError := decodeRecord(value)
		result, resultError := payment.DecodeResult(record.Result)
		if err := cmp.Or(recordError, resultError, instruction.Decode(record.Instruction)); err != nil {
			return 0, err
		}
		if result.Reason == payment.ReasonNone {
			sum += instruction.Amount
		}
	}
	return sum, nil
}
