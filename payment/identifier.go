package payment

import (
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

// appendUUID appends the 16 bytes of text, which satisfies isUUID.
func appendUUID(buffer, text []byte) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(buffer, packNibbles(order.Uint64(text)))
	buffer = order.AppendUint32(buffer, packNibbles(uint64(order.Uint32(text[9:]))|uint64(order.Uint32(text[14:]))<<32))
	buffer = order.AppendUint32(buffer, packNibbles(uint64(order.Uint32(text[19:]))|uint64(order.Uint32(text[24:]))<<32))
	return order.AppendUint32(buffer, packNibbles(order.Uint64(text[28:])))
}

// packNibbles converts eight hexadecimal digits to four bytes. It is the inverse of spreadNibbles and formatNibbles.
func packNibbles(digits uint64) uint32 {
	word := digits&(0x0f*lowBits) + digits>>6&lowBits*9
	word = (word<<4 | word>>8) & 0x00ff00ff00ff00ff
	word = (word | word>>8) & 0x0000ffff0000ffff
	return uint32(word | word>>16)
}

func appendIdentifier(buffer, text []byte) []byte {
	if isUUID(text) {
		return appendUUID(append(buffer, formUUID), text)
	}
	prefixSize := getPrefixSize(text)
	if prefixSize > maxPrefixSize {
		return append(append(buffer, formText, byte(len(text))), text...)
	}
	buffer = append(append(buffer, byte(prefixSize<<4|(len(text)-prefixSize)/2)), text[:prefixSize]...)
	buffer, _ = hex.AppendDecode(buffer, text[prefixSize:]) // getPrefixSize has checked the digits.
	return buffer
}

// cutIdentifier decodes the identifier at the start of data, which then points into data or buffer. It
// returns a size of 0 if the identifier violates rule or is not in its canonical form.
func cutIdentifier(data []byte, rule *textRule, buffer *identifierBuffer) (text []byte, size int) {
	if len(data) < 2 {
		return nil, 0
	}
	switch form := data[0]; {
	case form < formText:
		var isPlain bool
		if text, size, isPlain = unpackIdentifier(data, buffer); isPlain && len(text) <= rule.maxLength {
			return text, size
		}
	case form == formUUID && len(data) > uuidSize && rule.maxLength >= uuidTextSize:
		return unpackUUID(buffer, (*[uuidSize]byte)(data[1:])), 1 + uuidSize
	case form == formText && len(data) >= 2+int(data[1]):
		size = 2 + int(data[1])
		if text = data[2:size]; isUUID(text) || getPrefixSize(text) <= maxPrefixSize {
			return nil, 0
		}
	}
	if !rule.accepts(text, isPrintableASCII(text)) || rule == &accountIDRule && NormalizeAccountID(string(text)) != string(text) {
		return nil, 0
	}
	return text, size
}

// byteMasks holds 16 set bytes, then 16 zero bytes.
var byteMasks = [32]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// loadWords returns the first 16 bytes of data.
func loadWords(data []byte) (low, high uint64) {
	return binary.LittleEndian.Uint64(data[:8]), binary.LittleEndian.Uint64(data[8:16])
}

// unpackIdentifier decodes the form of text and digit pairs, or returns no text. isPlain means that the
// text is not empty and has only characters from '!' to '`', so it is valid and normalized. Every payment
// passes here at least twice, so it works on masked words: sizes vary too much for branch prediction.
func unpackIdentifier(data []byte, buffer *identifierBuffer) (text []byte, size int, isPlain bool) {
	const windowSize = 32
	prefixSize, pairCount := int(data[0]>>4), int(data[0]&0x0f)
	if size = 1 + prefixSize + pairCount; size > len(data) {
		return nil, 0, false
	}
	window := new([windowSize]byte)
	if len(data) >= windowSize {
		window = (*[windowSize]byte)(data)
	} else {
		copy(window[:], data)
	}
	order := binary.LittleEndian

	low, high := loadWords(window[1:])
	lowMask, highMask := loadWords(byteMasks[16-prefixSize:])
	otherCharacters := (findOtherCharacters(low)&lowMask | findOtherCharacters(high)&highMask) & (0x80 * lowBits)
	order.PutUint64(buffer[0:], low)
	order.PutUint64(buffer[8:], high)

	low, high = loadWords(window[1+prefixSize:])
	lowMask, highMask = loadWords(byteMasks[16-pairCount:])
	digits := (*[32]byte)(buffer[prefixSize:])
	order.PutUint64(digits[0:], spreadNibbles(uint32(low))+'0'*lowBits)
	order.PutUint64(digits[8:], spreadNibbles(uint32(low>>32))+'0'*lowBits)
	order.PutUint64(digits[16:], spreadNibbles(uint32(high))+'0'*lowBits)
	order.PutUint64(digits[24:], spreadNibbles(uint32(high>>32))+'0'*lowBits)

	// A nibble above 9 has bit 3, and bit 2 or bit 1.
	if (low&(low<<1|low<<2)&lowMask|high&(high<<1|high<<2)&highMask)&(0x88*lowBits) != 0 ||
		prefixSize >= 2 && max(window[prefixSize-1]-'0', window[prefixSize]-'0') < 10 && pairCount < maxPairCount {
		return nil, 0, false
	}
	return buffer[:prefixSize+2*pairCount], size, otherCharacters == 0 && size > 1
}

// findOtherCharacters sets the high bit of the first byte of word that is outside '!' to '`', and of none before it.
func findOtherCharacters(word uint64) uint64 {
	return word | (word - '!'*lowBits) | (word + (0x7f-'`')*lowBits)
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
