package payment

import (
	"encoding/binary"
	"strings"
)

const (
	minIBANSize = 15
	// bbanOffset is the size of the country code and the check digits.
	bbanOffset = 4
	// ibanSpaces are the characters that may group an IBAN. They are literal, since a Unicode
	// table could differ between the builds of two replicas.
	ibanSpaces = " \t\r\n\u00a0\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u202f\u205f\u3000"
)

// ibanFormat gives the size of a country's IBANs, and the position of the bank code in the BBAN.
type ibanFormat struct{ size, bankCodeOffset, bankCodeSize int }

// ibanFormats follows the ISO 13616 registry. It is a rule of protocol version 2: a change
// needs a new protocol version.
var ibanFormats = map[string]ibanFormat{
	"AD": {24, 0, 4}, "AE": {23, 0, 3}, "AL": {28, 0, 3}, "AT": {20, 0, 5}, "AZ": {28, 0, 4}, "BA": {20, 0, 3},
	"BE": {16, 0, 3}, "BG": {22, 0, 4}, "BH": {22, 0, 4}, "BI": {27, 0, 5}, "BR": {29, 0, 8}, "BY": {28, 0, 4},
	"CH": {21, 0, 5}, "CR": {22, 0, 4}, "CY": {28, 0, 3}, "CZ": {24, 0, 4}, "DE": {22, 0, 8}, "DJ": {27, 0, 5},
	"DK": {18, 0, 4}, "DO": {28, 0, 4}, "EE": {20, 0, 2}, "EG": {29, 0, 4}, "ES": {24, 0, 4}, "FI": {18, 0, 3},
	"FK": {18, 0, 2}, "FO": {18, 0, 4}, "FR": {27, 0, 5}, "GB": {22, 0, 4}, "GE": {22, 0, 2}, "GI": {23, 0, 4},
	"GL": {18, 0, 4}, "GR": {27, 0, 3}, "GT": {28, 0, 4}, "HN": {28, 0, 4}, "HR": {21, 0, 7}, "HU": {28, 0, 3},
	"IE": {22, 0, 4}, "IL": {23, 0, 3}, "IQ": {23, 0, 4}, "IS": {26, 0, 2}, "IT": {27, 1, 5}, "JO": {30, 0, 4},
	"KW": {30, 0, 4}, "KZ": {20, 0, 3}, "LB": {28, 0, 4}, "LC": {32, 0, 4}, "LI": {21, 0, 5}, "LT": {20, 0, 5},
	"LU": {20, 0, 3}, "LV": {21, 0, 4}, "LY": {25, 0, 3}, "MC": {27, 0, 5}, "MD": {24, 0, 2}, "ME": {22, 0, 3},
	"MK": {19, 0, 3}, "MN": {20, 0, 4}, "MR": {27, 0, 5}, "MT": {31, 0, 4}, "MU": {30, 0, 6}, "NI": {28, 0, 4},
	"NL": {18, 0, 4}, "NO": {15, 0, 4}, "OM": {23, 0, 3}, "PK": {24, 0, 4}, "PL": {28, 0, 8}, "PS": {29, 0, 4},
	"PT": {25, 0, 4}, "QA": {29, 0, 4}, "RO": {24, 0, 4}, "RS": {22, 0, 3}, "RU": {33, 0, 9}, "SA": {24, 0, 2},
	"SC": {31, 0, 6}, "SD": {18, 0, 2}, "SE": {24, 0, 3}, "SI": {19, 0, 5}, "SK": {24, 0, 4}, "SM": {27, 1, 5},
	"SO": {23, 0, 4}, "ST": {25, 0, 4}, "SV": {28, 0, 4}, "TL": {23, 0, 3}, "TN": {24, 0, 2}, "TR": {26, 0, 5},
	"UA": {29, 0, 6}, "VA": {22, 0, 3}, "VG": {24, 0, 4}, "XK": {20, 0, 2}, "YE": {30, 0, 4},
}

// ibanFormatTable is ibanFormats by the two letters of a country, since a scan of all accounts spent a fifth of its time in the map.
var ibanFormatTable = func() (table [26][26]ibanFormat) {
	for country, format := range ibanFormats {
		table[country[0]-'A'][country[1]-'A'] = format
	}
	return table
}()

// getIBANFormat takes two characters. It gives a country outside the registry no fixed size and a bank code of four characters.
func getIBANFormat(country string) ibanFormat {
	if isLetter(country[0]) && isLetter(country[1]) {
		if format := &ibanFormatTable[country[0]-'A'][country[1]-'A']; format.size != 0 {
			return *format
		}
	}
	return ibanFormat{bankCodeSize: 4}
}

// NormalizeAccountID returns the electronic form of an IBAN: upper case, without spaces. It returns
// any other ID unchanged. An IBAN with wrong check digits is normalized too; see HasIBANFormat.
func NormalizeAccountID(id string) string {
	if !mayNeedNormalization(id) {
		return id
	}
	compact := make([]byte, 0, MaxAccountIDSize)
	for _, character := range id {
		switch {
		case (character <= ' ' || character > 'z') && strings.ContainsRune(ibanSpaces, character):
		case character > 'z' || len(compact) == MaxAccountIDSize:
			return id
		case character >= 'a':
			compact = append(compact, byte(character-'a'+'A'))
		default:
			compact = append(compact, byte(character))
		}
	}
	if !HasIBANFormat(string(compact)) {
		return id
	}
	return string(compact)
}

// mayNeedNormalization reports whether id has a character outside '!' to '`'.
func mayNeedNormalization(id string) bool {
	var flags uint64
	if len(id) < 8 {
		for _, character := range []byte(id) {
			flags |= findOtherCharacters(uint64(character)) & 0x80
		}
		return flags != 0
	}
	for offset := 0; offset < len(id); offset += 8 {
		flags |= findOtherCharacters(loadWord(id, min(offset, len(id)-8)))
	}
	return flags&(0x80*lowBits) != 0
}

// loadWord returns the eight characters at offset of text, little-endian.
func loadWord(text string, offset int) uint64 {
	return binary.LittleEndian.Uint64([]byte(text[offset : offset+8]))
}

// areDigits reports whether all characters of word are decimal digits.
func areDigits(word uint64) bool { return findNonDigits(word^'0'*lowBits) == 0 }

// parseEightDigits returns the number of a word that satisfies areDigits.
func parseEightDigits(word uint64) uint64 {
	word = word & (0x0f * lowBits) * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	word = word * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return word * (10_000<<32 + 1) >> 32
}

// HasIBANFormat reports whether id is meant as an IBAN in electronic form: it is a valid one, or it
// has the syntax and its country's size, with wrong check digits.
func HasIBANFormat(id string) bool {
	return hasIBANSyntax(id) && (getIBANFormat(id[:2]).size == len(id) || getIBANRemainder(id) == 1)
}

// IsValidIBAN reports whether id is an IBAN in electronic form with valid check digits. The check
// digits 00, 01 and 99 are invalid: they would be second spellings of 97, 98 and 02.
func IsValidIBAN(id string) bool {
	remainder, isNumeric := getNumericRemainder(id)
	if !isNumeric && hasIBANSyntax(id) {
		remainder = getIBANRemainder(id)
	} else if !isNumeric {
		return false
	}
	return remainder == 1 && (id[2]-'0')*10+(id[3]-'0')-2 <= 98-2
}

// HasWrongCheckDigits reports whether id is meant as an IBAN but is not a valid one. No account can be
// opened with such an ID.
func HasWrongCheckDigits(id string) bool { return !IsValidIBAN(id) && HasIBANFormat(id) }

// NewIBAN returns the IBAN of an upper-case country code and BBAN, with its check digits.
func NewIBAN(country, bban string) string {
	check := byte(98 - getIBANRemainder(country+"00"+bban))
	return country + string([]byte{'0' + check/10, '0' + check%10}) + bban
}

// GetBankCode returns the country code and bank identifier of an IBAN, such as DE37040044 or GBNWBK.
func GetBankCode(iban string) string { return string(AppendBankCode(nil, iban)) }

// AppendBankCode appends GetBankCode(iban). The result for an ID that is not an IBAN has no meaning.
func AppendBankCode(buffer []byte, iban string) []byte {
	if len(iban) < minIBANSize {
		return buffer
	}
	format := getIBANFormat(iban[:2])
	return append(append(buffer, iban[:2]...), iban[bbanOffset+format.bankCodeOffset:][:format.bankCodeSize]...)
}

// BankCodeKey is equal for two IBANs exactly if their bank codes are.
type BankCodeKey struct{ Low, High uint64 }

// GetBankCodeKey takes a valid IBAN. Unlike AppendBankCode, it has no branch on the size of the code.
func GetBankCodeKey(iban string) BankCodeKey {
	format := getIBANFormat(iban[:2])
	// No code has more than nine characters, so its last one and the first eight cover it.
	code := iban[bbanOffset+format.bankCodeOffset:]
	return BankCodeKey{
		Low:  loadWord(code, 0) & (1<<(8*uint(format.bankCodeSize)) - 1),
		High: uint64(iban[0]) | uint64(iban[1])<<8 | uint64(code[format.bankCodeSize-1])<<16,
	}
}

// IsValidBankCode reports whether GetBankCode can return code.
func IsValidBankCode(code string) bool {
	return len(code) > 2 && isLetter(code[0]) && isLetter(code[1]) && isAlphanumeric(code[2:]) &&
		len(code) == 2+getIBANFormat(code[:2]).bankCodeSize
}

func hasIBANSyntax(id string) bool {
	hasHead := len(id) >= minIBANSize && len(id) <= MaxAccountIDSize && isLetter(id[0]) && isLetter(id[1]) && isDigit(id[2]) && isDigit(id[3])
	return hasHead && isAlphanumeric(id[bbanOffset:findDigitWords(id)])
}

// findDigitWords returns the offset of the whole words of digits with which the BBAN of iban ends.
func findDigitWords(iban string) (offset int) {
	offset = len(iban)
	for offset >= bbanOffset+8 && areDigits(loadWord(iban, offset-8)) {
		offset -= 8
	}
	return offset
}

func isLetter(character byte) bool { return character-'A' < 26 }

func isDigit(character byte) bool { return character-'0' < 10 }

func isAlphanumeric[Text string | []byte](text Text) bool {
	for index := range len(text) {
		if !isDigit(text[index]) && !isLetter(text[index]) {
			return false
		}
	}
	return true
}

// getIBANRemainder applies ISO 7064 MOD 97-10 to an ID that satisfies hasIBANSyntax.
func getIBANRemainder(iban string) (remainder uint64) {
	offset := findDigitWords(iban)
	for _, character := range []byte(iban[bbanOffset:offset]) {
		remainder = appendIBANCharacter(remainder, character)
		if remainder >= 1e16 {
			remainder %= 97
		}
	}
	for ; offset < len(iban); offset += 8 {
		remainder = remainder%97*1e8 + parseEightDigits(loadWord(iban, offset))
	}
	remainder %= 97
	for _, character := range []byte(iban[:bbanOffset]) {
		remainder = appendIBANCharacter(remainder, character)
	}
	return remainder % 97
}

// appendIBANCharacter appends a digit, or the two digits of a letter, to a decimal number.
func appendIBANCharacter(number uint64, character byte) uint64 {
	if isDigit(character) {
		return number*10 + uint64(character-'0')
	}
	return number*100 + uint64(character-'A'+10)
}
