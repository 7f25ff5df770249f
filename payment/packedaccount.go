package payment

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
)

// A compact transfer encodes an account in the first of these forms that fits it:
//
//	c, digits                               a valid IBAN of packedCountries[c] whose BBAN has only digits
//	formLetters + c, size, prefix, digits   any other valid IBAN of that country; the prefix ends with the BBAN's last letter
//	formIdentifier, identifier              anything else
//
// The country fixes the length, and the check digits are computed. The last lowDigitCount digits are one little-endian
// number and the others a second one, each in the fewest bytes that hold all its values.
const (
	formLetters    = 0x70
	formIdentifier = 0xe1

	lowDigitCount = 16
)

// packedCountry holds pairs of characters as little-endian numbers.
type packedCountry struct {
	code     uint16
	ibanSize uint8
	// checkDigits is indexed by the BBAN as a number, modulo 97.
	checkDigits [97]uint16
}

// digitLayout describes the two numbers that hold a count of digits.
type digitLayout struct {
	lowSize, highSize   int
	lowLimit, highLimit uint64
	// prefixFactor is 10 to the power of the count, modulo 97.
	prefixFactor uint64
}

var (
	// packedCountries holds the countries of ibanFormats in alphabetical order, and then that of AppendGeneratedID. The other
	// elements have an ibanSize of 0. packedCountryNumbers maps the two letters of a code to its index plus 1.
	packedCountries, packedCountryNumbers = listPackedCountries()
	// digitLayouts is indexed by the count of digits.
	digitLayouts = listDigitLayouts()
)

func listPackedCountries() (countries [formLetters]packedCountry, numbers [26][26]uint8) {
	for index, code := range append(slices.Sorted(maps.Keys(ibanFormats)), "ZZ") {
		numbers[code[0]-'A'][code[1]-'A'] = uint8(index + 1)
		country := &countries[index]
		country.code = binary.LittleEndian.Uint16([]byte(code))
		country.ibanSize = uint8(cmp.Or(ibanFormats[code].size, GeneratedIDSize))
		codeRemainder := getIBANRemainder(code + "00")
		for remainder := range uint64(97) {
			check := uint16(98 - (remainder*1e6+codeRemainder)%97)
			country.checkDigits[remainder] = '0' + check/10 | ('0'+check%10)<<8
		}
	}
	return countries, numbers
}

func listDigitLayouts() (layouts [MaxAccountIDSize - bbanOffset + 1]digitLayout) {
	layout := digitLayout{lowLimit: 1, highLimit: 1, prefixFactor: 1}
	for digitCount := range layouts {
		layout.lowSize = (bits.Len64(layout.lowLimit-1) + 7) / 8
		layout.highSize = (bits.Len64(layout.highLimit-1) + 7) / 8
		layouts[digitCount] = layout
		layout.prefixFactor = layout.prefixFactor * 10 % 97
		if digitCount < lowDigitCount {
			layout.lowLimit *= 10
		} else {
			layout.highLimit *= 10
		}
	}
	return layouts
}

// getPrefixRemainder returns the value of prefix in an IBAN's number, modulo 97, and whether prefix is alphanumeric.
func getPrefixRemainder(prefix []byte) (remainder uint64, isValid bool) {
	for _, character := range prefix {
		if !isLetter(character) && !isDigit(character) {
			return 0, false
		}
		remainder = appendIBANCharacter(remainder, character) % 97
	}
	return remainder, true
}

// getHead returns the first four characters of the IBAN whose BBAN is a prefix with prefixRemainder, and then digitCount
// digits with the value high * 10^lowDigitCount + low. It applies ISO 7064 MOD 97-10.
func (c *packedCountry) getHead(prefixRemainder uint64, digitCount int, high, low uint64) uint32 {
	const highFactor = uint64(1e16) % 97
	remainder := uint32((prefixRemainder*digitLayouts[digitCount].prefixFactor + high*highFactor + low) % 97)
	return uint32(c.code) | uint32(c.checkDigits[remainder])<<16
}

func appendPackedAccount(buffer, id []byte) []byte {
	if extended, isPacked := appendPackedIBAN(buffer, id); isPacked {
		return extended
	}
	return appendIdentifier(append(buffer, formIdentifier), id)
}

// appendPackedIBAN appends nothing unless id is a valid IBAN of one of packedCountries.
func appendPackedIBAN(buffer, id []byte) (_ []byte, isPacked bool) {
	if len(id) < minIBANSize || !isLetter(id[0]) || !isLetter(id[1]) {
		return buffer, false
	}
	countryIndex := int(packedCountryNumbers[id[0]-'A'][id[1]-'A']) - 1
	if countryIndex < 0 || int(packedCountries[countryIndex].ibanSize) != len(id) {
		return buffer, false
	}
	digitOffset := len(id)
	for digitOffset > bbanOffset && isDigit(id[digitOffset-1]) {
		digitOffset--
	}
	prefix, digits := id[bbanOffset:digitOffset], id[digitOffset:]
	highCount := max(len(digits)-lowDigitCount, 0)
	high, low := parseDigits(digits[:highCount]), parseDigits(digits[highCount:])
	prefixRemainder, isValid := getPrefixRemainder(prefix)
	if !isValid || packedCountries[countryIndex].getHead(prefixRemainder, len(digits), high, low) != binary.LittleEndian.Uint32(id) {
		return buffer, false
	}
	if len(prefix) == 0 {
		buffer = append(buffer, byte(countryIndex))
	} else {
		buffer = append(append(buffer, formLetters+byte(countryIndex), byte(len(prefix))), prefix...)
	}
	layout := &digitLayouts[len(digits)]
	return appendNumber(appendNumber(buffer, low, layout.lowSize), high, layout.highSize), true
}

func parseDigits(digits []byte) (number uint64) {
	for ; len(digits) >= 8; digits = digits[8:] {
		number = number*1e8 + parseEightDigits(binary.LittleEndian.Uint64(digits))
	}
	for _, digit := range digits {
		number = number*10 + uint64(digit-'0')
	}
	return number
}

// appendNumber appends the lowest size bytes of number, little-endian.
func appendNumber(buffer []byte, number uint64, size int) []byte {
	return binary.LittleEndian.AppendUint64(buffer, number)[:len(buffer)+size]
}

// loadNumber is the inverse of appendNumber. data has at least size bytes, and size is at most 7.
func loadNumber(data []byte, size int) (number uint64) {
	if len(data) >= 8 {
		return binary.LittleEndian.Uint64(data) & (1<<(8*size&63) - 1)
	}
	for index := range size {
		number |= uint64(data[index]) << (8 * index)
	}
	return number
}

// cutPackedAccount is cutIdentifier for the forms of appendPackedAccount.
func cutPackedAccount(data []byte, buffer *identifierBuffer) (text []byte, size int) {
	if len(data) < 2 {
		return nil, 0
	}
	switch form := data[0]; {
	case form < formLetters:
		return unpackIBAN(data, 1, &packedCountries[form], 0, 0, buffer)
	case form < 2*formLetters && data[1] > 0 && len(data) >= 2+int(data[1]):
		prefix := data[2 : 2+int(data[1])]
		prefixRemainder, isValid := getPrefixRemainder(prefix)
		text, size = unpackIBAN(data, 2+len(prefix), &packedCountries[form-formLetters], len(prefix), prefixRemainder, buffer)
		if size != 0 && isValid && isLetter(prefix[len(prefix)-1]) {
			copy(text[bbanOffset:], prefix)
			return text, size
		}
	case form == formIdentifier:
		text, size = cutIdentifier(data[1:], &accountIDRule, buffer)
		if _, isPacked := appendPackedIBAN(new(identifierBuffer)[:0], text); size != 0 && !isPacked {
			return text, 1 + size
		}
	}
	return nil, 0
}

// unpackIBAN decodes the digits at offset of data, and returns the offset after them, or 0. The caller writes the prefix
// into text. Countries vary too much for branch prediction, so it formats all digits of both numbers, at the end of buffer.
func unpackIBAN(data []byte, offset int, country *packedCountry, prefixSize int, prefixRemainder uint64, buffer *identifierBuffer) (text []byte, end int) {
	digitCount := int(country.ibanSize) - bbanOffset - prefixSize
	if digitCount < 0 {
		return nil, 0
	}
	layout := &digitLayouts[digitCount]
	if end = offset + layout.lowSize + layout.highSize; end > len(data) {
		return nil, 0
	}
	low := loadNumber(data[offset:], layout.lowSize)
	high := loadNumber(data[offset+layout.lowSize:], layout.highSize)
	if low >= layout.lowLimit || high >= layout.highLimit {
		return nil, 0
	}
	order := binary.LittleEndian
	head := country.getHead(prefixRemainder, digitCount, high, low)
	order.PutUint64(buffer[16:], '0'*lowBits)
	if high >= 1e8 {
		order.PutUint64(buffer[16:], formatEightDigits(high/1e8))
		high %= 1e8
	}
	order.PutUint64(buffer[24:], formatEightDigits(high))
	order.PutUint64(buffer[32:], formatEightDigits(low/1e8))
	order.PutUint64(buffer[40:], formatEightDigits(low%1e8))
	text = buffer[len(buffer)-int(country.ibanSize):]
	order.PutUint32(text, head)
	return text, end
}

// formatEightDigits returns the decimal digits of a number below 10^8 as a little-endian word. It divides all lanes of the
// word by 100 and then by 10, each with one multiplication and a shift.
func formatEightDigits(number uint64) uint64 {
	leading := uint64(uint32(number) / 1e4)
	word := leading | (number-leading*1e4)<<32
	leading = word * 10486 >> 20 & 0x0000007f0000007f
	word = leading | (word-leading*100)<<16
	leading = word * 103 >> 10 & 0x000f000f000f000f
	return (leading | (word-leading*10)<<8) + '0'*lowBits
}
