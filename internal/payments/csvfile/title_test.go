package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestTitleAppliesToRowsWithoutTheirOwnCurrencyOrDate(t *testing.T) {
	for _, title := range []string{
		"Amounts in USD", "USD payments", "payments_usd.xlsx", "Amounts in $", "Currency code: USD", "Amounts in US dollars", "Swiss francs", "Currency: TRY", "in Usd",
		"Value date 25.02.27", "25-Feb-27", "25FEB27", "run_20270225", "2/25/27", "February 25th, 2027", "25. Februar 2027", "25. 2. 2027",
		"Pay on 25 Feb 27", "25. Feb. 27", "the 1st of March 2027", "2027-Feb-25", "2027-02-25T09:00", "25 Feb 2027 10:30",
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

func TestCommasInATitleCellSeparateNoFields(t *testing.T) {
	const table = "id;debtor;creditor;amount\n1;a;b;1,00\n"
	require.Equal(t, readOnlyPayment(t, "ACME GmbH, Hauptstr. 1, 10115, Berlin;;;\n"+table).ID, "1")
	for _, row := range []string{"0,a,b,1.00;;;\n", "0, a, b, 1.00\n", "0, a, b, 1.00;;;\n", "0, a, b, 100;;;\n", "1.00, p, a, b;;;\n"} {
		_, err := collectPayments(row+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: the row looks like data")
	}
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
		"January 1-31, 2027": "2027-01-31", "1 Jan - 31 Jan 2027": "2027-01-31", "Jan 1 - Jan 31, 2027": "2027-01-31",
		"Pay in March 2027": "2027-03-01", "1 Dec - 31 Dec 2027": "2027-12-31", "25-Dec-27 Mayfair": "2027-12-25",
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

// The business day is 13 January 2027.
func TestDateWithoutAYearMeansItsNearestOccurrence(t *testing.T) {
	const table = "\"\n" + paymentHeader + "1,a,b,1,\n"
	for _, title := range []string{
		"Dec 1 - 31 payroll", "Dec 1 - 31 payroll 2026", "Jan 8 - 30 payments", "Jan 1 - 15 payroll", "Jan 8 - 12 staff", "Dec 25 - 27 due", "Jan 1-31",
		"13 January", "1 Mar - 31 Mar 2026", "01.03. - 31.03.2026", "Page 1/2", "Version 2.3", "30 February Street", "Created on Monday", "Pay on Wednesday, 13 January 2027",
		"Pay on Wednesday, 13 January", "1 Mar 26", "Payments created Monday",
		"Pay on the 8th of January", "Payments for the 1st quarter", "Payments on the 2nd invoice", "Print date: Friday", "Payments in March", "Due in January",
		"Due in March 2026", "Execution date: Friday, 8 January 2027", "Zahlung am Freitag, den 8.1.2027", "Guten Morgen GmbH",
	} {
		require.Equal(t, readOnlyPayment(t, `"`+title+table).Amount, 100)
	}
	for _, title := range []string{
		"Pay on 25 February", "1 Jan - 31 Jan", "Jan 1 - Jan 31", "Salaries of 25 February", "the 1st of March", "25 Feb 10:30", "25-Feb", "February 25th",
		"14 January", "Zahlung am 25.02.", "Due 25/02", "Pay on 2/25", "25 de febrero", "Pay tomorrow", "Pay on Friday", "Release next week",
		"Pay on 25 February, 12 payments", "Pay on 25 Feb 1250 EUR", "Pay on Feb 25: salaries", "Pay tomorrow - created 2027-01-10",
		"Pay on Friday (printed 2027-01-10)", "Value date 25-02", "Due Friday", "Payment on Friday",
		"Execution date: Friday", "Value date,Friday", "Pay on the 25th", "Pay on Monday the 25th", "Due by the 25th of the month", "Pay in February",
		"Zahlung morgen", "Ausführung am Freitag", "To be paid on Friday", "Valuta: morgen",
	} {
		_, err := collectPayments(`"`+title+table, euroOptions)
		require.ErrorContains(t, err, "may be after the business day")
		require.Equal(t, readOnlyPayment(t, `"`+title+"\"\n"+formatWithColumns("date", "2027-01-13")).Amount, 100)
	}
}

func TestTitleThatSaysSomethingUnknownOfTheAmountsIsRefused(t *testing.T) {
	const table = "\"\n" + paymentHeader + "1,a,b,1250,\n"
	for _, title := range []string{
		"Amounts in cents of euro", "Amounts are cents", "All amounts: cents", "Unit: cent", "Amounts in minor currency units", "Amounts in ct", "Amounts x 100",
		"Amounts without decimal point", "Importi in centesimi", "Importes en céntimos", "Bedragen in centen", "Beträge in Hundertstel Euro", "Amounts x 1000",
		"Importi in migliaia di euro", "Importes en dólares", "Amounts in forints", "Amounts in pesos", "Amounts in lakhs", "Amounts * 100", "Amounts (000)",
		"Cent amounts", "Payments in pesos", "Payroll x1000", "Currency: baht", "Figures in K",
		"Amounts in Lakhs", "Unit,Paise", "Beträge Tausend", "Amounts Acme Clearing, in lakhs", "Currency: EUR, Unit: Lakh",
		"Unit,cents", "Currency;baht", "Amounts in 0.01 EUR", "Unit: 0.01 EUR", "Value: ct", "Payments are cents", "Cents", "Minor units", "Two implied decimals",
		"in ct", "Payments (ct)", "Payments in lakhs", "金額単位:千円", "(単位:百万ユーロ)", "单位:万元", "단위: 천원", "単位千円", "单位：元", "Суммы в тыс. руб.", "Платежи, млн евро", "Суммы в копейках",
	} {
		_, err := collectPayments(`"`+title+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: ")
	}
	for _, title := range []string{
		"All amounts in EUR", "Amounts are in euros, including VAT", "Outstanding amounts January 2027", "Amounts due to suppliers", "Total amount: 1,000.00 EUR",
		"Alle Beträge in €", "Business unit North", "Currency: EUR", "Supplier payments, week 2", "Import from the ledger",
		"Betrag gesamt: 1.250,00 EUR", "Total amount: 1250.00 EUR; Count: 1", "Currency: EUR, Company: Acme", "Outstanding amounts Acme Clearing", "Created 2027-01-08 10.05.",
		"Bonus of 5 per cent", "Value date 2027-01-13", "Currency,EUR", "Debtor account " + sampleIBAN,
		"SEPA payments (CT)", "支払一覧", "合計金額: 1250.00 EUR", "単位:ユーロ", "单位：东方贸易有限公司", "振込金額一覧", "Итого 3 млн евро", "Реестр платежей", "Суммы в евро", "Сумма: 1250 EUR",
	} {
		require.Equal(t, readOnlyPayment(t, `"`+title+table).Amount, 125000)
	}
}

func TestPastedRowWithAWholeAmountIsNoTitle(t *testing.T) {
	const table, otherIBAN = "\nid;debtor;creditor;amount\n1;a;b;1,00\n", "GB29NWBK60161331926819"
	for _, row := range []string{"inv-0, 250, a, b;;;", "rent May, 250, " + sampleIBAN + ", my account;;;", "inv-0 250 " + sampleIBAN + " " + otherIBAN} {
		_, err := collectPayments(row+table, euroOptions)
		requireErrorPrefix(t, err, "line 1: the row looks like data")
	}
}

func TestCompleteFutureDateWithAMonthNameIsRefused(t *testing.T) {
	for _, title := range []string{"2027 Feb 25", "25 Feb '27", "Feb 25, '27", "25 Feb, 27", "Feb 25, 27", "25.Feb 27"} {
		t.Run(title, func(t *testing.T) {
			_, err := collectPayments(`"Pay on `+title+"\"\n"+paymentHeader+"1,a,b,1,\n", euroOptions)
			require.ErrorContains(t, err, "2027-02-25 is after the business day")
		})
	}
}
