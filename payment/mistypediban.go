package payment

import "strings"

// maxMistypedSizeDifference is the number of characters that a mistyped IBAN may have more or fewer than those of its country.
const maxMistypedSizeDifference = 4

// IsCorrectIBAN reports whether id is a valid IBAN and has its country's size.
func IsCorrectIBAN(id string) bool { return IsValidIBAN(id) && getSizeDifference(id) == 0 }

// FindMistypedBankCode returns the bank code of the normalized id if that is recognizably an IBAN, but is not a correct one: it has
// wrong check digits, another size than its country's, punctuation or the prefix IBAN. It is no rule of the ledger, which accepts
// an IBAN of any size whose check digits match.
func FindMistypedBankCode(id string) (bankCode string, isMistyped bool) {
	if IsCorrectIBAN(id) {
		return "", false
	}
	compact := strings.Map(func(character rune) rune {
		if character > 'z' || !isLetter(byte(character)) && !isDigit(byte(character)) {
			return -1
		}
		return character
	}, strings.ToUpper(id))
	compact = strings.TrimPrefix(compact, "IBAN")
	// The padding lets an IBAN of the shortest formats lack characters.
	padded := compact + strings.Repeat("0", min(max(minIBANSize-len(compact), 0), maxMistypedSizeDifference))
	if !hasIBANSyntax(padded) {
		return "", false
	}
	// Without a country's size, an account name such as AB12-NOSTRO-ACCOUNT would pass.
	hasKnownSize := getIBANFormat(padded[:2]).size != 0
	isRecognizable := IsValidIBAN(compact) || getSizeDifference(compact) <= maxMistypedSizeDifference && (hasKnownSize || compact == id)
	if !isRecognizable {
		return "", false
	}
	return GetBankCode(padded), true
}

// getSizeDifference compares the size of iban with that of its country. It returns 0 for a country outside the registry.
func getSizeDifference(iban string) int {
	expected := getIBANFormat(iban[:2]).size
	if expected == 0 {
		return 0
	}
	return max(len(iban)-expected, expected-len(iban))
}
