package payment

import "encoding/binary"

// KindQueryLastUndated is only a query. Replicas of v0.5.0 take it for a malformed instruction.
const KindQueryLastUndated Kind = 0x25

// AppendQueryLastUndated appends a query whose Result.LastSequence is a block after which member has no undated record, or 0
// if it has none at all. The payments of protocol version 1 do not count, and are in the blocks up to Result.Version1Sequence.
// Result.PaymentCount and Digest are those of the member's undated partition. A participant gets ReasonNotAuthorized.
func AppendQueryLastUndated(buffer []byte, member uint16) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, byte(KindQueryLastUndated)), member)
}

// DecodeQueryLastUndated is the inverse of AppendQueryLastUndated.
func DecodeQueryLastUndated(query []byte) (member int, isValid bool) {
	if len(query) != 3 || Kind(query[0]) != KindQueryLastUndated {
		return 0, false
	}
	return int(binary.LittleEndian.Uint16(query[1:])), true
}
