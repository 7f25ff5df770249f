package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/knownbug"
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

func TestTitleAppliesToRowsWithoutTheirOwnCurrencyOrDate(t *testing.T) {
	for _, title := range []string{
		"Amounts in USD", "USD payments", "payments_usd.xlsx", "Amounts in $", "Currency code: USD", "Amounts in US dollars", "Swiss francs", "Currency: TRY", "in Usd",
		"Value date 25.02.27", "25-Feb-27", "25FEB27", "run_20270225", "2/25/27", "February 25th, 2027", "25. Februar 2027", "25. 2. 2027",
		"Pay on 25 February", "the 1st of March", "2027-Feb-25", "2027-02-25T09:00", "25 Feb 10:30",
	} {
		_, err := collectPayments(title+"\n"+formatWithColumns("currency,date", ","), euroOptions)
		if err == nil || !strings.HasPrefix(err.Error(), "line 1: ") {
			t.Errorf("title %q: error is %v, expected a refusal of line 1", title, err)
		}
		require.Equal(t, readOnlyPayment(t, title+"\n"+formatWithColumns("currency,date", "EUR,2027-01-13")).Amount, 100)
	}
	for _, title := range []string{
		"ALL PAYMENTS", "Top suppliers in all regions", "Amounts in EUR (€)", "in euros", "Batch 48291105", "Created 13.01.27 09:30", "28 Dec 26", "28 December",
		"January 2027", "Salaries Jan-27", "Prepared by Bob", "12 markets", "13 Jan 27", "2027-01-13",
	} {
		if _, err := collectPayments(title+"\n"+paymentHeader+"1,a,b,1,\n", euroOptions); err != nil {
			t.Errorf("title %q: %v", title, err)
		}
	}
}

func TestTitleMayNameTheClusterCurrencyByASharedSymbol(t *testing.T) {
	canadian := payment.Currency{Code: "CAD", Exponent: 2}
	require.NoError(t, checkTitleCurrency([]string{"Amounts in $", "Canadian dollars"}, canadian))
	requireErrorPrefix(t, checkTitleCurrency([]string{"Amounts in US$"}, canadian), `line 1: "$" is not`)
}

func TestBalanceUnderACurrencyHeadingIsRefused(t *testing.T) {
	_, err := readAccounts(t, "IBAN,Member,Balance (EUR)\na,0,1250\n")
	requireErrorPrefix(t, err, `line 1: balance column "Balance (EUR)" is ambiguous`)
}

func TestNoRowIsReadAsATitleOrAsAReference(t *testing.T) {
	for text, expected := range map[string]string{
		paymentHeader + "1,a,b,1.00,\"\n2,a,b,2.00,\"\n":            "line 2: column 5 holds the row",
		"1;a;b;1,00\n" + paymentHeader:                              "line 1: the row looks like data",
		"id,debtor,creditor,sum\n1,a,b,1.00\ndate," + paymentHeader: "line 2: the row looks like data",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
	require.Equal(t, readOnlyPayment(t, "Alpha, Beta, Gamma, Partners\nTotal;1,00\n"+paymentHeader+"1,a,b,1.00,\"rent\n\"\n").Reference, "rent")
}

func TestByteOrderMarkOfAConcatenatedFileIsNoPartOfAnID(t *testing.T) {
	require.Equal(t, readOnlyPayment(t, paymentHeader+"\ufeffinv-1,a,b,1.00,\n").ID, "inv-1")
}

func TestCommasInATitleCellSeparateNoFields(t *testing.T) {
	const table = "id;debtor;creditor;amount\n1;a;b;1,00\n"
	require.Equal(t, readOnlyPayment(t, "ACME GmbH, Hauptstr. 1, 10115, Berlin;;;\n"+table).ID, "1")
	for _, row := range []string{"0,a,b,1.00;;;\n", "0, a, b, 1.00\n", "0, a, b, 1.00;;;\n", "0, a, b, 100;;;\n", "1.00, p, a, b;;;\n"} {
		_, err := collectPayments(row+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: the row looks like data")
	}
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

func TestTitleWithAScaledUnitIsRefused(t *testing.T) {
	table := "\n" + formatWithColumns("currency", "EUR")
	for _, title := range []string{
		"Amounts in TEUR", "kEUR", "Beträge (T€)", "in TUSD", "Amounts in thousands", "EUR '000", "Amounts in cents", "in Mio. EUR", "in 1.000 EUR", "in EUR m",
	} {
		_, err := collectPayments(title+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: the title states the unit")
	}
	for _, title := range []string{"Payments below 10 TEUR", "Total 1.2 Mio. EUR", "Prêteur", "Thousand Oaks office", "in Central Europe", "Limit EUR 5,000"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
	const accounts = "\naccount,member,balance\na,0,1250\n"
	_, err := readAccounts(t, "Balances in cents"+accounts)
	require.NoError(t, err)
	_, err = readAccounts(t, "Balances in TEUR"+accounts)
	requireErrorPrefix(t, err, "line 1: the title states the unit")
}

func TestTitleDateIsReadWithAnySeparator(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{"Date: 25 02 2027", "2027 02 25", "02 25 2027", "25 / 02 / 2027", "25–02–2027", "25\u00a0Feb\u00a02027", "20-25.02.2027"} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, "2027-02-25 is after the business day")
	}
	for _, title := range []string{"Date: 13 01 2027", "Tel 01 23 45 67 89", "08.01.2027 - 09.01.2027", "13.01.2027 10:12"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
}

func TestPastedRowWithACurrencyIsNoTitle(t *testing.T) {
	_, err := collectPayments("p, EUR 12.50, a, b;;;\nid;debtor;creditor;amount\n1;a;b;1,00\n", euroOptions)
	requireErrorPrefix(t, err, "line 1: the row looks like data")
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

func TestTitleUnitAfterANumberOrBeforeTheCurrencyIsRefused(t *testing.T) {
	table := "\n" + formatWithColumns("currency", "EUR")
	for _, title := range []string{"Payments January 2027 TEUR", "Payments Q1 TEUR", "Batch 17 kEUR", "01.2027 TEUR", "Tsd. EUR", "Mio. EUR", "Week 2 million euros"} {
		_, err := collectPayments(title+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: the title states the unit")
	}
	for _, title := range []string{
		"Summe: 3 Mio. EUR", "Salaries, 1,2 Mio. EUR", "Payments > 10 TEUR", "Total 2 billion EUR", "Total 5,000 EUR", "über 5 TEUR",
		"Gesamtbetrag 3 Mio. EUR", "Total amount: 2 million EUR", "Total of 12 kEUR",
	} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
}

func TestTitleDateIsReadWithAnyDashOrWithoutSeparators(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{"Date: 25022027", "02252027", "2027\u201102\u201125", "25\u201402\u20142027", "25\u221202\u221227", "25\u2011Feb\u20112027"} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, "2027-02-25 is after the business day")
	}
	for _, title := range []string{"Date: 13012027", "Batch 12345678", "08.01.2027\u201409.01.2027"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
}

func TestSplitAmountWithATrailingSignIsRefused(t *testing.T) {
	for _, fields := range []string{"1,234.50-", "12,50−", "12,50- EUR", "12,50 EUR-", "12,50+"} {
		_, err := collectPayments(paymentHeader+"1,a,b,"+fields+"\n", euroOptions)
		requireErrorPrefix(t, err, `line 2: amount "`+fields+`": ambiguous`)
	}
	require.Equal(t, readOnlyPayment(t, paymentHeader+"1,a,b,12,50-7\n").Reference, "50-7")
}

func TestEndOfADateRangeInATitleIsNoYear(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{
		"December 1-31, 2026", "March 1–31, 2026", "Dec 28 – 31", "1 Dec - 31 Dec 2026", "1 Dec–31 Dec", "1. Dezember – 31. Dezember 2026",
		"Dec 1 - Dec 31, 2026", "1st Dec - 30th Dec", "1-Dec-26 - 31-Dec-26", "Jan 8 - 20:30",
		"Dec 1 - 31,,,", "Dec 1-31 payroll", "Payroll (Dec 16-31)", "Jan 8 - 20 payments",
	} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
	for title, expected := range map[string]string{
		"January 1-31, 2027": "2027-01-31", "Jan 1-31": "2027-01-31", "1 Jan - 31 Jan": "2027-01-31", "Jan 1 - Jan 31": "2027-01-31",
		"1 Dec - 31 Dec 2027": "2027-12-31", "25 Feb - 8 Jan": "2027-02-25", "25-Dec-27 Mayfair": "2027-12-25", "Jan 1-20 payroll": "2027-01-20",
	} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, expected+" is after the business day")
	}
}

func TestTitleDateThatBeginsWithItsMonthAndHasNoSpaceIsRead(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{"Jan-25-2027", "Pay on Jan-25-27", "January/25/2027", "Payments-Jan-25-2027", "Batch 7 Jan-25-2027", "Jan.25.2027", "Jan/25/27", "Date:,Jan-25-27,,"} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, "2027-01-25 is after the business day")
	}
	for _, title := range []string{"Dec-25-2026", "Dec-26", "1-Dec-26-31-Dec-26", "Payroll Apr-26/27", "Batch JAN-01-0045"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
}

func TestYearInATitleIsNoQuantity(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{"Gesamtbetrag 2026 TEUR", "Total amount 2026 kEUR", "Summe 2026 Tsd. EUR"} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, "the title states the unit")
	}
	for _, title := range []string{"Summe: 2026 TEUR", "Total 2,026 TEUR", "Total 2000 TEUR"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
}

func TestNumberAfterADateAndASpacedDashIsNoYear(t *testing.T) {
	const table = "\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{"Jan 8 - 12 staff", "Dec 1 - 31, 2026 payroll", "Jun 1 - 15 payroll 2026", "Jun 5 - 26 payroll"} {
		require.Equal(t, readOnlyPayment(t, title+table).Amount, 100)
	}
	for _, title := range []string{"Jan 1 - 31 salary payments", "Dec 1 - 31 payroll 2027", "Dec 1 - 31 (2027)", "Dec 25 - 27 due"} {
		_, err := collectPayments(title+table, euroOptions)
		require.ErrorContains(t, err, "is after the business day")
	}
	for _, title := range []string{"Dec 1 - 31 payroll", "Dec 1 - 31 payroll 2026", "Jan 8 - 30 payments"} {
		_, err := collectPayments(title+table, euroOptions)
		knownbug.ExpectFailure(t, "H865", func(t testing.TB) { require.NoError(t, err) })
	}
	_, err := collectPayments("Jan 1 - 15 payroll"+table, euroOptions)
	knownbug.ExpectFailure(t, "H865", func(t testing.TB) { require.ErrorContains(t, err, "is after the business day") })
}
