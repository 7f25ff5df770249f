package payment

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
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

// getPrefixRemainder returns the value of prefix, which is alphanumeric, in an IBAN's number, modulo 97.
func getPrefixRemainder(prefix []byte) (remainder uint64) {
	for _, character := range prefix {
		remainder = appendIBANCharacter(remainder, character) % 97
	}
	return remainder
}

// ibanParts is a valid IBAN of one of packedCountries. Its BBAN is a prefix, and then digitCount digits with the value
// high * 10^lowDigitCount + low. The prefix is passed separately, since a slice in the struct would escape to the heap.
type ibanParts struct {
	countryIndex int
	digitCount   int
	high, low    uint64
}

// getHead returns the first four characters of the IBAN. It applies ISO 7064 MOD 97-10.
func (p *ibanParts) getHead(prefix []byte) uint32 {
	const highFactor = uint64(1e16) % 97
	country := &packedCountries[p.countryIndex]
	remainder := uint32((getPrefixRemainder(prefix)*digitLayouts[p.digitCount].prefixFactor + p.high*highFactor + p.low) % 97)
	return uint32(country.code) | uint32(country.checkDigits[remainder])<<16
}

func appendPackedAccount(buffer, id []byte) []byte {
	if extended, isPacked := appendPackedIBAN(buffer, id); isPacked {
		return extended
	}
	return appendIdentifier(append(buffer, formIdentifier), id)
}

// appendPackedIBAN appends nothing unless id is a valid IBAN of one of packedCountries.
func appendPackedIBAN(buffer, id []byte) (_ []byte, isPacked bool) {
	var parts ibanParts
	prefix, isValid := parts.parseText(id)
	if !isValid {
		return buffer, false
	}
	if len(prefix) == 0 {
		buffer = append(buffer, byte(parts.countryIndex))
	} else {
		buffer = append(append(buffer, formLetters+byte(parts.countryIndex), byte(len(prefix))), prefix...)
	}
	layout := &digitLayouts[parts.digitCount]
	return appendNumber(appendNumber(buffer, parts.low, layout.lowSize), parts.high, layout.highSize), true
}

// parseText reports whether id is a valid IBAN of one of packedCountries. Countries vary too much for branch prediction,
// so it converts the last 32 characters as four words.
func (p *ibanParts) parseText(id []byte) (prefix []byte, isValid bool) {
	if len(id) < minIBANSize || !isLetter(id[0]) || !isLetter(id[1]) {
		return nil, false
	}
	p.countryIndex = int(packedCountryNumbers[id[0]-'A'][id[1]-'A']) - 1
	if p.countryIndex < 0 || int(packedCountries[p.countryIndex].ibanSize) != len(id) {
		return nil, false
	}
	word0, word1 := loadDigitsBefore(id, len(id)-24), loadDigitsBefore(id, len(id)-16)
	word2, word3 := loadDigitsBefore(id, len(id)-8), loadDigitsBefore(id, len(id))
	otherCharacters := findNonDigits(word0) | findNonDigits(word1)<<8 | findNonDigits(word2)<<16 | findNonDigits(word3)<<24
	count := min(bits.LeadingZeros32(otherCharacters), len(id)-bbanOffset)
	p.digitCount = count
	prefix = id[bbanOffset : len(id)-count]
	p.high = parseLastDigits(word0, count-24)*1e8 + parseLastDigits(word1, count-16)
	p.low = parseLastDigits(word2, count-8)*1e8 + parseLastDigits(word3, count)
	return prefix, isAlphanumeric(prefix) && p.getHead(prefix) == binary.LittleEndian.Uint32(id)
}

// loadDigitsBefore returns the eight characters of text that precede end, with each digit replaced by its value. A
// position before the start of text, which has at least eight characters, counts as no digit.
func loadDigitsBefore(text []byte, end int) uint64 {
	start := max(end-8, 0)
	return binary.LittleEndian.Uint64(text[start:])<<(8*uint(start+8-end)) ^ '0'*lowBits
}

// findNonDigits returns one bit for each byte of word, which is set if the byte is above 9.
func findNonDigits(word uint64) uint32 {
	const gatherFactor = 0x0102040810204080
	flags := (word&(0x7f*lowBits) + (0x7f-9)*lowBits | word) >> 7 & lowBits
	return uint32(flags * gatherFactor >> 56)
}

// parseLastDigits returns the number whose digits are the last count bytes of word. count may be outside 0 to 8.
func parseLastDigits(word uint64, count int) uint64 {
	word &^= math.MaxUint64 >> (8 * uint(max(count, 0)))
	word = word * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return word * (10_000<<32 + 1) >> 32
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
	var parts ibanParts
	if prefix, size := parts.cutPacked(data); size != 0 {
		return parts.format(prefix, buffer), size
	}
	if len(data) == 0 || data[0] != formIdentifier {
		return nil, 0
	}
	text, size = cutIdentifier(data[1:], &accountIDRule, buffer)
	if _, isIBAN := parts.parseText(text); size == 0 || isIBAN {
		return nil, 0
	}
	return text, 1 + size
}

// cutPacked decodes the packed IBAN at the start of data and returns its size, or 0 if there is none.
func (p *ibanParts) cutPacked(data []byte) (prefix []byte, size int) {
	if len(data) < 2 || data[0] >= 2*formLetters {
		return nil, 0
	}
	p.countryIndex = int(data[0])
	offset := 1
	if data[0] >= formLetters {
		p.countryIndex -= formLetters
		offset = 2 + int(data[1])
		if offset == 2 || offset > len(data) || !isLetter(data[offset-1]) || !isAlphanumeric(data[2:offset]) {
			return nil, 0
		}
		prefix = data[2:offset]
	}
	p.digitCount = int(packedCountries[p.countryIndex].ibanSize) - bbanOffset - len(prefix)
	if p.digitCount < 0 {
		return nil, 0
	}
	layout := &digitLayouts[p.digitCount]
	size = offset + layout.lowSize + layout.highSize
	if size > len(data) {
		return nil, 0
	}
	p.low = loadNumber(data[offset:], layout.lowSize)
	p.high = loadNumber(data[offset+layout.lowSize:], layout.highSize)
	if p.low >= layout.lowLimit || p.high >= layout.highLimit {
		return nil, 0
	}
	return prefix, size
}

// format returns the IBAN, at the end of buffer. Countries vary too much for branch prediction, so it formats all digits of
// both numbers.
func (p *ibanParts) format(prefix []byte, buffer *identifierBuffer) (text []byte) {
	order := binary.LittleEndian
	high := p.high
	order.PutUint64(buffer[16:], '0'*lowBits)
	if high >= 1e8 {
		order.PutUint64(buffer[16:], formatEightDigits(high/1e8))
		high %= 1e8
	}
	order.PutUint64(buffer[24:], formatEightDigits(high))
	order.PutUint64(buffer[32:], formatEightDigits(p.low/1e8))
	order.PutUint64(buffer[40:], formatEightDigits(p.low%1e8))
	text = buffer[len(buffer)-int(packedCountries[p.countryIndex].ibanSize):]
	order.PutUint32(text, p.getHead(prefix))
	if len(prefix) > 0 {
		copy(text[bbanOffset:], prefix)
	}
	return text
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
