package payment

import "encoding/binary"

// SealedSecret is the secret of a gateway key, encrypted for another key.
type SealedSecret [48]byte

// KeyHandover lets the holder of the client key RecipientKey open the envelopes of the client key Key.
type KeyHandover struct {
	Key, RecipientKey uint16
	Secret            SealedSecret
}

// AppendHandOverKey appends an instruction that stores a KeyHandover whose recipient is the signing key. Its reason is
// ReasonNotAuthorized unless key belongs to the signing member or to a former member whose accounts it owns, and
// ReasonDuplicateID if the two keys have a handover with another secret.
func AppendHandOverKey(buffer []byte, key uint16, secret SealedSecret) []byte {
	return append(binary.LittleEndian.AppendUint16(append(buffer, byte(KindHandOverKey)), key), secret[:]...)
}

// GetSealedSecret returns the secret of a valid instruction of KindHandOverKey.
func GetSealedSecret(instruction []byte) SealedSecret { return SealedSecret(instruction[3:]) }

// AppendQueryHandovers appends a query for the handovers to the keys of the calling member, and of the former members
// whose accounts it owns. See DecodeHandovers. As an ordered instruction it is malformed.
func AppendQueryHandovers(buffer []byte) []byte { return append(buffer, byte(KindQueryHandovers)) }

// EncodeHandovers returns the response to AppendQueryHandovers.
func EncodeHandovers(handovers []KeyHandover) []byte {
	return appendFixedList([]byte{byte(KindQueryHandovers)}, handovers)
}

// DecodeHandovers is the inverse of EncodeHandovers. It returns ErrMalformed for any other data.
func DecodeHandovers(data []byte) ([]KeyHandover, error) {
	return decodeFixedList[KeyHandover](data, KindQueryHandovers, 1)
}

func appendFixedList[Element any](buffer []byte, list []Element) []byte {
	buffer, _ = binary.Append(buffer, binary.LittleEndian, list) // Element has a fixed size.
	return buffer
}

// decodeFixedList decodes what follows the first headerSize bytes of the response to a query of kind.
func decodeFixedList[Element any](data []byte, kind Kind, headerSize int) ([]Element, error) {
	elementSize := binary.Size(new(Element))
	if len(data) < headerSize || Kind(data[0]) != kind || (len(data)-headerSize)%elementSize != 0 {
		return nil, ErrMalformed
	}
	list := make([]Element, (len(data)-headerSize)/elementSize)
	_, err := binary.Decode(data[headerSize:], binary.LittleEndian, list)
	return list, err
}
