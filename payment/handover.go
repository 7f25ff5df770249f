package payment

import "encoding/binary"

// The kinds that serve envelopes. They exist from CompactVersion.
const (
	KindHandOverKey Kind = 0x15 + iota
	KindQueryHandovers
	KindQueryOwners
	KindQueryBankCodes
)

// MaxHandoversPerKey bounds the handovers to one key.
const MaxHandoversPerKey = 16

// KeyHandover lets the holder of the key RecipientKey open the envelopes of the key Key. Its fields are encoded in order.
type KeyHandover struct {
	Key, RecipientKey KeyNumber
	// Secret is that of Key, encrypted for RecipientKey.
	Secret [48]byte
}

// AppendHandOverKey appends an instruction that stores handover. Its reason is ReasonNotAuthorized unless RecipientKey signs
// it and Key belongs to the signing member or to a former member whose accounts that owns, ReasonDuplicateID if the two keys
// have a handover with another secret, and ReasonAccountLimit beyond MaxHandoversPerKey.
func AppendHandOverKey(buffer []byte, handover KeyHandover) []byte {
	return appendFixedValue(append(buffer, byte(KindHandOverKey)), &handover)
}

// DecodeHandOverKey is the inverse of AppendHandOverKey.
func DecodeHandOverKey(data []byte) (handover KeyHandover, isValid bool) {
	size, err := binary.Decode(data[1:], binary.LittleEndian, &handover)
	return handover, err == nil && 1+size == len(data)
}

// AppendQueryHandovers appends a query for the handovers to the keys of the calling member, and of the former members
// whose accounts it owns. See DecodeHandovers. As an ordered instruction it is malformed.
func AppendQueryHandovers(buffer []byte) []byte { return append(buffer, byte(KindQueryHandovers)) }

// EncodeHandovers returns the response to AppendQueryHandovers.
func EncodeHandovers(handovers []KeyHandover) []byte {
	return appendFixedValue([]byte{byte(KindQueryHandovers)}, handovers)
}

// DecodeHandovers is the inverse of EncodeHandovers. It returns ErrMalformed for any other data.
func DecodeHandovers(data []byte) ([]KeyHandover, error) {
	return decodeFixedList[KeyHandover](data, KindQueryHandovers)
}

// isValidEnvelopeInstruction checks data, whose kind is one of those in this file.
func isValidEnvelopeInstruction(data []byte) (isValid bool) {
	switch Kind(data[0]) {
	case KindHandOverKey:
		_, isValid = DecodeHandOverKey(data)
	case KindQueryHandovers:
		isValid = len(data) == 1
	case KindQueryOwners:
		_, isValid = DecodeQueryOwners(data)
	default:
		_, isValid = DecodeQueryBankCodes(data)
	}
	return isValid
}

func appendFixedValue(buffer []byte, value any) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, value) // The value has a fixed size.
	return buffer
}

// decodeFixedList decodes the response to a query of kind: that kind, and a list of Element.
func decodeFixedList[Element any](data []byte, kind Kind) ([]Element, error) {
	elementSize := binary.Size(new(Element))
	if len(data) == 0 || Kind(data[0]) != kind || (len(data)-1)%elementSize != 0 {
		return nil, ErrMalformed
	}
	list := make([]Element, (len(data)-1)/elementSize)
	_, err := binary.Decode(data[1:], binary.LittleEndian, list)
	return list, err
}
