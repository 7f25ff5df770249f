package payment

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
)

// An identifier is encoded in the first of these forms that fits it:
//
//	formSameAsID                    a secondary identifier that equals the payment ID
//	formUUID, 16 bytes              a UUID in lower case
//	16p + d, p bytes, d bytes       p bytes of text, at most 14, then as many pairs of
//	                                decimal digits as possible, at most 15, a pair in each byte
//	formText, size (1 byte), text   anything else
const (
	formText = 0xf0 + iota
	formUUID
	formSameAsID

	maxPrefixSize = 14
	maxPairCount  = 15
	uuidSize      = 16
	uuidTextSize  = 36
)

// identifierBuffer holds an unpacked identifier, with spare capacity for 8-byte stores.
type identifierBuffer [48]byte

// isUUID reports whether text is a UUID in lower case.
func isUUID(text []byte) bool {
	if len(text) != uuidTextSize {
		return false
	}
	var digitCount uint8
	for _, character := range text {
		digitCount += hexadecimalDigits[character]
	}
	return digitCount == 2*uuidSize && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-'
}

// hexadecimalDigits replaces a comparison whose branch is unpredictable on random digits.
var hexadecimalDigits = [256]uint8{'0': 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 'a': 1, 1, 1, 1, 1, 1}

// getPrefixSize returns the size of text without the digits that can be packed.
func getPrefixSize(text []byte) int {
	size := len(text)
	for size >= 2 && len(text)-size < 2*maxPairCount && isDigit(text[size-1]) && isDigit(text[size-2]) {
		size -= 2
	}
	return size
}

func appendIdentifier(buffer []byte, identifier, paymentID string) []byte {
	if identifier == paymentID {
		return append(buffer, formSameAsID)
	}
	text := []byte(identifier)
	if isUUID(text) {
		buffer = append(buffer, formUUID)
		for _, group := range [...][2]int{{0, 8}, {9, 13}, {14, 18}, {19, 23}, {24, uuidTextSize}} {
			buffer, _ = hex.AppendDecode(buffer, text[group[0]:group[1]]) // isUUID has checked the digits.
		}
		return buffer
	}
	prefixSize := getPrefixSize(text)
	if prefixSize > maxPrefixSize {
		return append(append(buffer, formText, byte(len(text))), text...)
	}
	buffer = append(append(buffer, byte(prefixSize<<4|(len(text)-prefixSize)/2)), text[:prefixSize]...)
	buffer, _ = hex.AppendDecode(buffer, text[prefixSize:]) // getPrefixSize has checked the digits.
	return buffer
}

// cutIdentifier decodes the identifier at the start of data, which points into data, buffer or paymentID.
// It returns a size of 0 if the identifier violates rule or is not in its canonical form.
func cutIdentifier(data []byte, rule *textRule, buffer *identifierBuffer, paymentID []byte) (text []byte, size int) {
	if len(data) == 0 {
		return nil, 0
	}
	// literal is the part of text that may contain any byte.
	var literal []byte
	switch form := data[0]; {
	case form < formText:
		prefixSize, pairCount := int(form>>4), int(form&0x0f)
		if size = 1 + prefixSize + pairCount; size > len(data) {
			return nil, 0
		}
		literal = data[1 : 1+prefixSize]
		if pairCount < maxPairCount && prefixSize >= 2 && isDigit(literal[prefixSize-1]) && isDigit(literal[prefixSize-2]) {
			return nil, 0
		}
		copy(buffer[:], literal)
		unpackDigits(buffer[prefixSize:], data[1+prefixSize:], pairCount)
		if text = buffer[:prefixSize+2*pairCount]; !areDecimalPairs(data[1+prefixSize : size]) {
			return nil, 0
		}
	case form == formUUID && len(data) > uuidSize:
		text, size = unpackUUID(buffer, (*[uuidSize]byte)(data[1:])), 1+uuidSize
	case form == formText && len(data) >= 2 && len(data) >= 2+int(data[1]):
		size = 2 + int(data[1])
		if text, literal = data[2:size], data[2:size]; isUUID(text) || getPrefixSize(text) <= maxPrefixSize {
			return nil, 0
		}
	case form == formSameAsID && rule.accepts(paymentID, false):
		return paymentID, 1
	default:
		return nil, 0
	}
	if !rule.accepts(text, isPrintableASCII(literal)) || bytes.Equal(text, paymentID) ||
		rule == &accountIDRule && mayNeedNormalization(literal) && NormalizeAccountID(string(text)) != string(text) {
		return nil, 0
	}
	return text, size
}

// areDecimalPairs reports whether no nibble exceeds 9. Such a nibble has bit 3, and bit 2 or bit 1.
func areDecimalPairs(pairs []byte) bool {
	var flags uint64
	for ; len(pairs) >= 8; pairs = pairs[8:] {
		word := binary.LittleEndian.Uint64(pairs)
		flags |= word & (word<<1 | word<<2)
	}
	for _, pair := range pairs {
		flags |= uint64(pair & (pair<<1 | pair<<2))
	}
	return flags&(0x88*lowBits) == 0
}

// unpackDigits writes the digits of the first pairCount bytes of data, and up to 6 further bytes, to output.
func unpackDigits(output, data []byte, pairCount int) {
	offset := 0
	for ; offset < pairCount && offset+4 <= len(data); offset += 4 {
		binary.LittleEndian.PutUint64(output[2*offset:], spreadNibbles(binary.LittleEndian.Uint32(data[offset:]))+'0'*lowBits)
	}
	if offset < pairCount {
		hex.Encode(output[2*offset:], data[offset:pairCount])
	}
}

// spreadNibbles moves each nibble of four little-endian bytes into a byte of its own, high nibble first.
func spreadNibbles(packed uint32) uint64 {
	word := uint64(packed)
	word = (word | word<<16) & 0x0000ffff0000ffff
	word = (word | word<<8) & 0x00ff00ff00ff00ff
	return (word>>4 | word<<8) & (0x0f * lowBits)
}

// formatNibbles converts each byte of word, from 0 to 15, to a hexadecimal digit.
func formatNibbles(word uint64) uint64 {
	return word + '0'*lowBits + (word+6*lowBits)>>4&lowBits*('a'-'0'-10)
}

func unpackUUID(buffer *identifierBuffer, uuid *[uuidSize]byte) []byte {
	order := binary.LittleEndian
	second := formatNibbles(spreadNibbles(order.Uint32(uuid[4:])))
	third := formatNibbles(spreadNibbles(order.Uint32(uuid[8:])))
	order.PutUint64(buffer[0:], formatNibbles(spreadNibbles(order.Uint32(uuid[0:]))))
	order.PutUint32(buffer[9:], uint32(second))
	order.PutUint32(buffer[14:], uint32(second>>32))
	order.PutUint32(buffer[19:], uint32(third))
	order.PutUint32(buffer[24:], uint32(third>>32))
	order.PutUint64(buffer[28:], formatNibbles(spreadNibbles(order.Uint32(uuid[12:]))))
	buffer[8], buffer[13], buffer[18], buffer[23] = '-', '-', '-', '-'
	return buffer[:uuidTextSize]
}
