package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
)

func formatWithColumns(headings, values string) string {
	return "id,debtor,creditor,amount,reference," + headings + "\n1,a,b,1,," + values + "\n"
}

func newIgnoringOptions(headings string) paymentfile.Options {
	options := euroOptions
	options.IgnoredColumns = strings.Split(headings, ",")
	return options
}

func TestForeignCurrencyIsRefusedUnderAnyHeading(t *testing.T) {
	for headings, values := range map[string]string{
		"Cur": "USD", "Währung": "USD", "通貨": "jpy", "": "CHF", "unit": "$", "x": "US Dollar", "Payment currency": "840", "currency,Valuta": ",SEK",
	} {
		_, err := collectPayments(formatWithColumns(headings, values), newIgnoringOptions(headings))
		require.ErrorContains(t, err, "is not the cluster's currency EUR")
	}
	for headings, values := range map[string]string{
		"Cur": "EUR", "Währung": "Euro", "unit": "€", "clerk": "Bob", "branch": "840", "note": "USD invoice", "currency,Original currency": "EUR,USD",
	} {
		_, err := collectPayments(formatWithColumns(headings, values), newIgnoringOptions(headings))
		require.NoError(t, err)
	}
}

func TestForeignCurrencyIsRefusedInTitlesAndAccounts(t *testing.T) {
	_, err := collectPayments("ALL PAYMENTS\nAmounts in USD\n"+paymentHeader+"1,a,b,1,\n", euroOptions)
	requireErrorPrefix(t, err, `line 2: "USD" is not`)
	_, err = readAccounts(t, "account,member,balance,Devise\na,0,1,GBP\n")
	requireErrorPrefix(t, err, `line 2: column 4 ("Devise"): "GBP" is not`)
}

func TestAccountsOfARenumberedMemberAreRefused(t *testing.T) {
	const validRows = "account,member,balance,member_name\na,0,1,Alpha\nb,1,1,\n"
	_, err := readAccounts(t, validRows)
	require.NoError(t, err)
	_, err = readAccounts(t, validRows+"c,1,1,Beta\n")
	requireErrorPrefix(t, err, `line 4: member_name "Beta" is not a member`)
	_, err = readAccounts(t, validRows+"c,2,1,Gamma\n")
	requireErrorPrefix(t, err, `line 4: member_name "Gamma" is member 1`)
}
