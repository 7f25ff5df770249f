package csvfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
)

func TestHeaderThatAnotherSeparatorPadsIsRefused(t *testing.T) {
	for _, text := range []string{
		"id;debtor;creditor;amount,\r\n1;a;b;12,5\r\n",
		"debtor\tcreditor\tamount\tid,,\na\tb\t100\tx,,\n",
		"id;debtor;creditor;amount,;reference\n1;a;b;12,5;r\n",
		";id,debtor,creditor,amount\n;x,a,b,1.00\n",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, "line 1: the header is padded with")
	}
	_, err := readAccounts(t, ";account,member,balance\n;a,0,1\n")
	requireErrorPrefix(t, err, "line 1: the header is padded with")
	for _, text := range []string{";id;debtor;creditor;amount;\n;1;a;b;12,05;\n", "ID:;debtor;creditor;amount.\t\n1;a;b;12,05\t\n"} {
		require.Equal(t, readOnlyPayment(t, text).Amount, 1205)
	}
}

func TestHeadingInOtherQuotationMarksIsRefused(t *testing.T) {
	for _, marks := range [][2]string{{"“", "”"}, {"„", "“"}, {"'", "'"}} {
		_, err := collectPayments(marks[0]+"id"+marks[1]+",debtor,creditor,amount\n"+marks[0]+"x"+marks[1]+",a,b,1\n", euroOptions)
		require.ErrorContains(t, err, "would become a part of each value")
	}
	require.Equal(t, readOnlyPayment(t, "\"id\",debtor,creditor,amount\n“x”,a,b,1\n").ID, "“x”")
}

func TestStrayQuotesDoNotSpliceTwoRows(t *testing.T) {
	options := euroOptions
	options.IgnoredColumns = []string{"name", ""}
	for _, text := range []string{
		"id,debtor,name,creditor,amount\n1,a,\",b,2.00\n2,a,\",c,3.00\n",
		"name;id;debtor;creditor;amount\r\n\";1;a;b;2,00\r\n\";2;a;c;3,00\r\n",
		"id,debtor,name,creditor,amount\n1,a,\"Zum Loewen,b,2\n\n2,d,Monitor 27\",c,3000\n",
	} {
		_, err := collectPayments(text, options)
		require.ErrorContains(t, err, "holds the end of one row and the start of another")
	}
	for _, text := range []string{
		"id,debtor,name,creditor,amount\n1,a,\"Smith, J., 2\nMain St, 5\",b,2.00\n",
		"name,id,debtor,creditor,amount\n\"Smith\nMain St\",1,a,b,2.00\n",
		"id,debtor,creditor,amount,name,,,\n1,a,b,2.00,\"Smith\nMain St\",Berlin,DE,10115\n",
	} {
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
		require.Equal(t, payments[0].Amount, 200)
	}
}

func TestAppendedPartOfAnotherKindIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "2,a,b,2.00,r\n":                         "in another encoding",
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "<Document><GrpHdr></GrpHdr></Document>": "in another encoding",
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "\r\n2,a,b,2.00,r\r\n":                   "in another encoding",
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "\r\n22,a,b,2.00,r\r\n":                  "in another encoding",
	} {
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, readOnlyPayment(t, encodeUTF16(t, paymentHeader+"1,a,b,1.00,上海本店第一")).Reference, "上海本店第一")
}

func TestHeadingWithALineBreakIsReadWhole(t *testing.T) {
	for text, expected := range map[string]string{
		"\"Customer\nID\",debtor,creditor,amount\n1,a,b,1\n":          "line 2: the header has no column id",
		"Run\n\"Invoice\nnet\nAmount\";id;debtor;creditor\n5;1;a;b\n": "line 4: the header has no column amount",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
	for _, text := range []string{
		"\"Payment\nID\",debtor,creditor,amount\nx,a,b,1\n",
		"id,\"Debtor\naccount\",creditor,amount\nx,a,b,1\n",
		"\"Monitors\n\"id\",debtor,creditor,amount\nx,a,b,1\n",
	} {
		row := readOnlyPayment(t, text)
		require.Equal(t, row.ID, "x")
		require.Equal(t, row.Line, 3)
	}
}

func TestDevanagariAtTheEndOfAFileWithTabsIsNoAppendedRow(t *testing.T) {
	for _, reference := range []string{"जनवरी", "जनवरी वेतन", "जनवरी ऊर्जा"} {
		require.Equal(t, readOnlyPayment(t, strings.ReplaceAll(paymentHeader+"1,a,b,1.00,", ",", "\t")+reference).Reference, reference)
	}
}

func TestLastHeadingAndAmountHeadingMayHaveALineBreak(t *testing.T) {
	for _, headings := range []string{
		"id,debtor,creditor,\"Amount\n(EUR)\"", "id,debtor,creditor,amount,\"Currency\r\ncode\"",
		"\"Payment\nID\",debtor,creditor,\"Amount\nEUR\"", `"id","debtor","creditor","amount" `,
	} {
		require.Equal(t, readOnlyPayment(t, headings+"\nx,a,b,1\n").Amount, 100)
	}
	_, err := collectPayments("id,debtor,creditor,\"Amount\n(USD)\"\nx,a,b,1\n", euroOptions)
	require.ErrorContains(t, err, "is not the cluster's currency")
	_, err = collectPayments("id,debtor,creditor,\"Amount\nin cents\"\nx,a,b,1\n", euroOptions)
	requireErrorPrefix(t, err, "line 2: the header has no column amount")
}

func TestDittoMarksDoNotShiftTheColumnsOfARow(t *testing.T) {
	options := euroOptions
	options.IgnoredColumns = []string{"name", "city"}
	for _, separator := range separators {
		readRow := func(row string) ([]paymentfile.Payment, error) {
			return collectPayments(strings.ReplaceAll("id,debtor,creditor,name,city,amount,reference\n"+row+"\n", ",", string(separator)), options)
		}
		for _, row := range []string{`1,a,b,",",2.00,1002`, `1,a,b," , ",2.00,1002`} {
			_, err := readRow(row)
			requireErrorPrefix(t, err, "line 2: column 4 joins")
		}
		for _, row := range []string{`1,a,b,"""","""",2.00,1002`, `1,a,b,",",Bonn,2.00,1002`, `1,a,b,"Smith, J.",Bonn,2.00`} {
			payments, err := readRow(row)
			require.NoError(t, err)
			require.Equal(t, payments[0].Amount, 200)
		}
	}
}

func TestAddressOfTwoLinesIsNoPairOfRows(t *testing.T) {
	const header = "id,debtor,creditor,name,amount\n"
	options := euroOptions
	options.IgnoredColumns = []string{"name"}
	for _, text := range []string{
		header + "1,a,b,\"Via Roma, 12\nCentro, Milano, MI, Italy\",2.00\n",
		header + "1,a,b,\"Via Roma, 12,\r\nCentro, Milano, MI, Italy\",2\r\n",
		header + "1,a,b,\"Rossi\nVia Roma, 12, Milano, MI, Italy\",2.00\n",
		"id,debtor,creditor,amount,name\n1,a,b,2.00,\"Rossi\nVia Roma, 12, Milano, Italy\"\n",
	} {
		payments, err := collectPayments(text, options)
		require.NoError(t, err)
		require.Equal(t, len(payments), 1)
		require.Equal(t, payments[0].Amount, 200)
	}
	for _, text := range []string{
		header + "1, a, b, \", 2.00\n2, a, c, \", 3.00\n",
		header + "1, a, b, \", 2\n2,a,c,\",3\n",
		header + "1,a,b,\",2\n2, a, c, \", 3\n",
		header + "1,a,b,\", 2\n2,a,c,\",30\n",
		"id,name,debtor,creditor,amount\n1,\", a, b, 2\n2, \",a,c,3\n",
		"id;debtor;creditor;amount;name\n1;a;b;1;\"x\n2; a; c; 2,00\u00a0€; y\"\n",
		"name,id,debtor,creditor,amount\n\", 1, a, b, 2\n\",2,a,c,3\n",
		"id,debtor,creditor,amount,name\n1,a,b,2,\"\n2, a, c, 3, \"\n",
		"id,debtor,creditor,amount,name,reference\n1,a,b,2,\",\n2, a, c, 3, \",\n",
	} {
		_, err := collectPayments(text, options)
		require.ErrorContains(t, err, strayQuoteRemedy)
	}
	const ambiguous = header + "1,a,b,\"Via Roma,12\nCentro,Milano,MI,Italy\",2.00\n"
	_, err := collectPayments(ambiguous, options)
	require.ErrorContains(t, err, "--expected-count")
	options.ExpectedCount = new(1)
	payments, err := collectPayments(ambiguous, options)
	require.NoError(t, err)
	require.Equal(t, payments[0].Amount, 200)
}
