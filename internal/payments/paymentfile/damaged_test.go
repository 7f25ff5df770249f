package paymentfile

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestHeaderThatAnotherSeparatorPadsIsRefused(t *testing.T) {
	for _, text := range []string{
		"id;debtor;creditor;amount,\r\n1;a;b;12,5\r\n",
		"debtor\tcreditor\tamount\tid,,\na\tb\t100\tx,,\n",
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
		encodeUTF16(t, editMessage()) + editMessage():                          "outside its XML documents",
		editMessage() + paymentHeader + "1,a,b,1.00,\n":                        "outside its XML documents",
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "\r\n2,a,b,2.00,r\r\n":  "in another encoding",
		encodeUTF16(t, paymentHeader+"1,a,b,1.00,r") + "\r\n22,a,b,2.00,r\r\n": "in another encoding",
	} {
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, readOnlyPayment(t, editMessage()+"\n$\n<!-- end -->\n").ID, "tx-1")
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
