package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestAmountThatMayContinueInTheNextFieldIsRefused(t *testing.T) {
	for _, fields := range []string{"1,234.50", "12,50", "12,5", "1,000", "EUR 1,234", "12,50 €", "1 234,50", "-3,20"} {
		_, err := collectPayments(paymentHeader+"\n1,a,b,"+fields+"\n", euroOptions)
		requireErrorPrefix(t, err, `line 3: amount "`+fields+`": ambiguous`)
	}
	for _, fields := range []string{`"12",50`, `12,"50"`, "12, 50", "12.00,50", "12,1001", "12,50 chairs", "12,"} {
		require.Equal(t, readOnlyPayment(t, paymentHeader+"1,a,b,"+fields+"\n").Amount, 1200)
	}
	options := euroOptions
	options.DecimalSeparator = '.'
	_, err := collectPayments(paymentHeader+"1,a,b,12,50\n", options)
	require.NoError(t, err)
	_, err = readAccounts(t, "account,member,balance,member_name\na,0,1,250\n")
	requireErrorPrefix(t, err, `line 2: balance "1,250": ambiguous`)
}

func TestAmountThatMayContinueInARequiredColumnIsRefused(t *testing.T) {
	const idAfterAmount = "debtor,creditor,amount,id,reference\n"
	for _, text := range []string{idAfterAmount + "a,b,1,234.50,inv-1\n", "id,amount,debtor,creditor,reference\ninv-1,1,234.50,a,b\n"} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, `line 2: amount "1,234.50": ambiguous`)
	}
	for _, fields := range []string{"12,50", "12,50,", "12.00,50,rent", "12,inv-50,rent"} {
		require.Equal(t, readOnlyPayment(t, idAfterAmount+"a,b,"+fields+"\n").Amount, 1200)
	}
	const memberAfterBalance = "account,balance,member,member_name\n"
	_, err := readAccounts(t, memberAfterBalance+"a,1,000,3\n")
	requireErrorPrefix(t, err, `line 2: balance "1,000": ambiguous`)
	_, err = readAccounts(t, memberAfterBalance+"a,100,0,Alpha\nb,100,1\n")
	require.NoError(t, err)
}

func TestBalanceUnderACurrencyHeadingIsRefused(t *testing.T) {
	_, err := readAccounts(t, "IBAN,Member,Balance (EUR)\na,0,1250\n")
	requireErrorPrefix(t, err, `line 1: balance column "Balance (EUR)" is ambiguous`)
}

func TestByteOrderMarkOfAConcatenatedFileIsNoPartOfAnID(t *testing.T) {
	require.Equal(t, readOnlyPayment(t, paymentHeader+"\ufeffinv-1,a,b,1.00,\n").ID, "inv-1")
}

func TestSplitAmountIsRefusedWithAnyFractionOrCurrency(t *testing.T) {
	for _, options := range []paymentfile.Options{euroOptions, {Currency: euroOptions.Currency, DecimalSeparator: ','}} {
		for _, fields := range []string{"12,5000", "1,234.50", "1,234.505", "1,234.50 USD", "12,50 $"} {
			_, err := collectPayments(paymentHeader+"1,a,b,"+fields+"\n", options)
			requireErrorPrefix(t, err, `line 2: amount "`+fields+`": ambiguous`)
		}
		for _, fields := range []string{"12,5001", "12,2027-01", "12,10.2026", `"12",5000`} {
			payments, err := collectPayments(paymentHeader+"1,a,b,"+fields+"\n", options)
			require.NoError(t, err)
			require.Equal(t, payments[0].Amount, 1200)
		}
	}
	_, err := readAccounts(t, "account,balance,member,member_name\na,1,000,3.0\n")
	requireErrorPrefix(t, err, `line 2: balance "1,000": ambiguous`)
}

func TestSplitAmountIsAmbiguousOnlyIfTheCurrencyHasItsDecimalPlaces(t *testing.T) {
	const text = paymentHeader + "1,a,b,12,4999\n"
	row := readOnlyPayment(t, text)
	require.Equal(t, row.Amount, 1200)
	require.Equal(t, row.Reference, "4999")
	_, err := collectPayments(text, paymentfile.Options{Currency: payment.Currency{Code: "CLF", Exponent: 4}})
	requireErrorPrefix(t, err, `line 2: amount "12,4999": ambiguous`)
	_, err = collectPayments(paymentHeader+"1,a,b,12,4999,rent\n", euroOptions)
	requireErrorPrefix(t, err, "line 2: the row has 6 fields")
	_, err = collectPayments(paymentHeader+"1,a,b,\"12,4999\",\n", euroOptions)
	requireErrorPrefix(t, err, `line 2: amount "12,4999"`)
}

func TestSplitScientificNotationIsRefused(t *testing.T) {
	_, err := collectPayments(paymentHeader+"1,a,b,1,25E+03\n", euroOptions)
	requireErrorPrefix(t, err, `line 2: amount "1,25E+03": ambiguous`)
	require.Equal(t, readOnlyPayment(t, paymentHeader+"1,a,b,1,25E03\n").Reference, "25E03")
}

func TestIntegerIDWithDecimalPlacesIsRefusedUnlessQuoted(t *testing.T) {
	formatFile := func(paymentID string) string { return "id;debtor;creditor;amount\n" + paymentID + ";a;b;1.00\n" }
	for _, paymentID := range []string{"1001.0", "1001,0", "1001.00", "1,001.00", "1.001,00", "1 001,00", "0.0"} {
		_, err := collectPayments(formatFile(paymentID), euroOptions)
		requireErrorPrefix(t, err, `line 2: id "`+paymentID+`": ambiguous`)
		// 7ebecb2 reads the same IDs, so no lookup is needed.
		for field, expected := range map[string]string{` "` + paymentID + `"`: paymentID, "'" + paymentID: "'" + paymentID} {
			row := readOnlyPayment(t, formatFile(field))
			require.Equal(t, row.ID, expected)
			require.Equal(t, row.MisreadID, "")
		}
	}
	for _, row := range []string{`"1001.0","a","b","1.00",`, `"1,001.00",a,b,1.00,`, `1001.0,a,b,1.00,"1001.0"`} {
		_, err := collectPayments(paymentHeader+row+"\n", euroOptions)
		require.ErrorContains(t, err, "a spreadsheet may have added the decimal places")
	}
	for _, paymentID := range []string{"1001.0", "1001.00", "0.0"} {
		for _, separator := range []string{",", ";", "\t"} {
			require.Equal(t, readOnlyPayment(t, strings.ReplaceAll(formatFile(`"`+paymentID+`"`), ";", separator)).ID, paymentID)
		}
	}
	require.Equal(t, readOnlyPayment(t, paymentHeader+` "1,001.00",a,b,1.00,`+"\n").ID, "1,001.00")
	// Gnumeric adds these quotes to a formatted number.
	for _, field := range []string{`"1001,0"`, `"1,001.00"`, `"1 001.00"`, `" 1001.00 "`} {
		for _, separator := range []string{",", ";", "\t"} {
			_, err := collectPayments(strings.ReplaceAll(formatFile(field), ";", separator), euroOptions)
			require.ErrorContains(t, err, "a spreadsheet may have added the decimal places")
		}
	}
	options := euroOptions
	options.IgnoredColumns = []string{"note"}
	for _, lineBreak := range []string{"\n", "\r\n", "\r"} {
		text := strings.ReplaceAll("note,debtor,creditor,amount,id\n\n\n\"x\ny\",a,b,1.00,  \"1001.0\"\n", "\n", lineBreak)
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, payments[0].ID, "1001.0")
	}
	for _, paymentID := range []string{"1001", "1000", "1001.1", "1001.10", "100.000", "01001.0", "v1.0", "1.2.0", "1.001.0", "2027-01.00", "'1001"} {
		require.Equal(t, readOnlyPayment(t, formatFile(paymentID)).ID, paymentID)
	}
}

func TestSplitAmountWithATrailingSignIsRefused(t *testing.T) {
	for _, fields := range []string{"1,234.50-", "12,50−", "12,50- EUR", "12,50 EUR-", "12,50+"} {
		_, err := collectPayments(paymentHeader+"1,a,b,"+fields+"\n", euroOptions)
		requireErrorPrefix(t, err, `line 2: amount "`+fields+`": ambiguous`)
	}
	require.Equal(t, readOnlyPayment(t, paymentHeader+"1,a,b,12,50-7\n").Reference, "50-7")
}
