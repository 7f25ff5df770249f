package payment

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestPlaceholderIBANIsValidInEveryCountry(t *testing.T) {
	for _, country := range append(slices.Collect(maps.Keys(ibanFormats)), "ZZ") {
		code := country + strings.Repeat("7", getIBANFormat(country).bankCodeSize)
		if iban := newPlaceholderIBAN(code); !IsValidIBAN(iban) || GetBankCode(iban) != code {
			t.Errorf("newPlaceholderIBAN(%q) is %q, expected a valid IBAN under that code", code, iban)
		}
	}
}
