package payment

const (
	// accountNumberOffset follows the first four characters of a BBAN. Most countries have only digits from there on.
	accountNumberOffset = bbanOffset + 4
	// invalidCharacter is a flag in ibanCharacters, above every value and factor.
	invalidCharacter = 1 << 7
)

// ibanCharacter appends one character to a decimal number: number*factor + value.
type ibanCharacter struct{ value, factor uint8 }

var ibanCharacters = func() (table [256]ibanCharacter) {
	for index := range table {
		character := byte(index)
		table[index].value = invalidCharacter
		if isDigit(character) || isLetter(character) {
			value := appendIBANCharacter(0, character)
			table[index] = ibanCharacter{uint8(value), uint8(appendIBANCharacter(1, character) - value)}
		}
	}
	return table
}()

// wordWeights holds, by the size of an IBAN, the power of ten modulo 97 of each of its words from bbanOffset on: four
// characters, then eight each. The last word is padded with zeros, so its exponent is negative.
var wordWeights = func() (table [MaxAccountIDSize + 1][5]uint8) {
	const order = 96 // 10^96 is 1 modulo 97.
	for size := minIBANSize; size < len(table); size++ {
		for word := range table[size] {
			weight := 1
			for range (size - accountNumberOffset - 8*word + order) % order {
				weight = weight * 10 % 97
			}
			table[size][word] = uint8(weight)
		}
	}
	return table
}()

// getNumericRemainder is getIBANRemainder without a branch on the size or the country, which a scan of all accounts would
// mispredict. isNumeric means that id satisfies hasIBANSyntax and has only digits from accountNumberOffset on.
func getNumericRemainder(id string) (remainder uint64, isNumeric bool) {
	if len(id) < minIBANSize || len(id) > MaxAccountIDSize {
		return 0, false
	}
	c0, c1, c2, c3 := ibanCharacters[id[4]], ibanCharacters[id[5]], ibanCharacters[id[6]], ibanCharacters[id[7]]
	prefix := ((uint64(c0.value)*uint64(c1.factor)+uint64(c1.value))*uint64(c2.factor)+uint64(c2.value))*uint64(c3.factor) + uint64(c3.value)
	w1, w2, w3 := loadDigitWord(id, accountNumberOffset), loadDigitWord(id, accountNumberOffset+8), loadDigitWord(id, accountNumberOffset+16)
	weights := &wordWeights[len(id)]
	sum := prefix*uint64(weights[0]) + parseEightDigits(w1)*uint64(weights[1]) + parseEightDigits(w2)*uint64(weights[2]) + parseEightDigits(w3)*uint64(weights[3])
	flags := findNonDigits(w1) | findNonDigits(w2) | findNonDigits(w3) | uint64(c0.value|c1.value|c2.value|c3.value)&invalidCharacter
	if len(id) > accountNumberOffset+24 {
		w4 := loadDigitWord(id, accountNumberOffset+24)
		sum, flags = sum+parseEightDigits(w4)*uint64(weights[4]), flags|findNonDigits(w4)
	}
	head := uint64(id[0]-'A'+10)*10_000 + uint64(id[1]-'A'+10)*100 + uint64(id[2]-'0')*10 + uint64(id[3]-'0')
	return (sum*1_000_000 + head) % 97, flags == 0 && isLetter(id[0]) && isLetter(id[1]) && isDigit(id[2]) && isDigit(id[3])
}

// loadDigitWord returns the values of the eight digits at offset of text, which has at least eight characters. Those after its end are 0.
func loadDigitWord(text string, offset int) uint64 {
	excess := offset + 8 - len(text)
	excess &^= excess >> 63 // The compiler would branch for max(excess, 0).
	return (loadWord(text, offset-excess) ^ '0'*lowBits) >> (8 * uint(excess))
}

// findNonDigits returns 0 if each byte of word is at most 9.
func findNonDigits(word uint64) uint64 { return (word | (word + (0x7f-9)*lowBits)) & (0x80 * lowBits) }
