package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func FuzzReadAccountIDs(f *testing.F) {
	for _, text := range []string{"account\na\nde89 3704 0044 0532 0130 00", "Title\nIBAN;currency\n1.2E+11;EUR\n", "account,\n\"a\nb\",\n", "account\n12,50\n"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		accountIDs, err := ReadAccountIDs(strings.NewReader(text), AccountOptions{Currency: payment.Currency{Code: "EUR", Exponent: 2}})
		if err != nil {
			requireErrorPrefix(t, err, "line ")
			return
		}
		for _, accountID := range accountIDs {
			require.NoError(t, payment.ValidateAccountID(accountID))
		}
	})
}

func TestRowsThatAreNoAccountsAreRefused(t *testing.T) {
	const accounts = "Account\nSAVINGS-1\n3\nROWS-3\n"
	options := AccountOptions{Currency: payment.Currency{Code: "EUR", Exponent: 2}}
	accountIDs, err := ReadAccountIDs(strings.NewReader(accounts), options)
	require.NoError(t, err)
	require.Equal(t, strings.Join(accountIDs, " "), "SAVINGS-1 3 ROWS-3")
	for _, row := range []string{"account", "NULL", "(3 rows)", "3 rows selected.", "(3 row(s) affected)", "+-------+", "Total", "Count: 3", "```", "~~~", ":---"} {
		_, err := ReadAccountIDs(strings.NewReader(accounts+row+"\n"), options)
		requireErrorPrefix(t, err, "line 5")
	}
}
