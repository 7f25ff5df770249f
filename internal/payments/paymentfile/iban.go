package paymentfile

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

var (
	ibanPattern        = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30}$`)
	printedIBANPattern = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}( [A-Z0-9]{4}){2,7} [A-Z0-9]{1,4}$`)
)

// normalizeAccountID converts an IBAN with spaces to its electronic form. It changes no other ID:
// accounts may have any name, and the ledger compares them byte for byte.
func normalizeAccountID(id string) string {
	if !mayContainSpace(id) {
		return id
	}
	groups := strings.Fields(id)
	if len(groups) < 2 {
		return id
	}
	compact := strings.ToUpper(strings.Join(groups, ""))
	if printedIBANPattern.MatchString(strings.Join(groups, " ")) || ibanPattern.MatchString(compact) && hasValidCheckDigits(compact) {
		return compact
	}
	return id
}

// mayContainSpace spares the usual ID the allocation of strings.Fields.
func mayContainSpace(text string) bool {
	for index := range len(text) {
		if text[index] <= ' ' || text[index] >= utf8.RuneSelf {
			return true
		}
	}
	return false
}

// hasValidCheckDigits applies ISO 7064 MOD 97-10 to a string that matches ibanPattern.
func hasValidCheckDigits(iban string) bool {
	remainder := 0
	for _, character := range iban[4:] + iban[:4] {
		if character <= '9' {
			remainder = (remainder*10 + int(character-'0')) % 97
		} else {
			remainder = (remainder*100 + int(character-'A') + 10) % 97
		}
	}
	return remainder == 1
}
