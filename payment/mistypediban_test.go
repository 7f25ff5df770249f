package payment

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestFindMistypedBankCode(t *testing.T) {
	for id, expected := range map[string]string{
		"DE89370400440532013000":             "",
		NewIBAN("ZZ", "BANK0532013000"):      "",
		"SETTLEMENT-DE37040044":              "",
		"AB12-NOSTRO-ACCOUNT":                "",
		"DE37040044":                         "",
		"DE00-37040044-NOSTRO-ACCOUNT-EUR-1": "",
		"":                                   "",
		"DE88370400440532013000":             "DE37040044",
		"DE8937040044053201300":              "DE37040044",
		NewIBAN("DE", "37040044053201300"):   "DE37040044",
		NewIBAN("DE", "3704004405320130000"): "DE37040044",
		NewIBAN("DE", "37040044532"):         "DE37040044",
		"de89-3704-0044-0532-0130-00":        "DE37040044",
		"IBAN: DE89 3704 0044 0532 0130 00":  "DE37040044",
		"NO938601111794":                     "NO8601",
	} {
		actual, isMistyped := FindMistypedBankCode(NormalizeAccountID(id))
		if actual != expected || isMistyped != (expected != "") {
			t.Errorf("%q has the bank code %q, expected %q", id, actual, expected)
		}
	}
}

func FuzzFindMistypedBankCode(f *testing.F) {
	f.Add("IBAN DE89-3704-0044-0532-0130-00")
	f.Add("RU0204452560040")
	f.Fuzz(func(t *testing.T, id string) {
		bankCode, isMistyped := FindMistypedBankCode(id)
		require.Equal(t, IsValidBankCode(bankCode), isMistyped)
	})
}
