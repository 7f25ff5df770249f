package csvfile

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestCommentedOutRowIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		paymentHeader + "#1,a,b,1,\n#2,a,b,1,\n3,a,b,1,\n":             "line 2",
		paymentHeader + "1,a,b,1,\r\n\r\n # 2,a,b,1,\r\n":              "line 4",
		paymentHeader + "\"#1001\",a,b,1,\n##1002,a,b,1,\n":            "line 3",
		"reference;id;debtor;creditor;amount\nr;1;a;b;1\n#r;2;a;b;1\n": "line 3",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected+": the row may be commented out")
	}
	_, err := readAccounts(t, "account,member,balance\na,0,1\n#b,0,2\n")
	requireErrorPrefix(t, err, "line 3: the row may be commented out")
	for _, rows := range []string{"\"#1001\",a,b,1,\n2,a,b,1,#7\n"} {
		payments, err := collectPayments(paymentHeader+rows, euroOptions)
		require.NoError(t, err)
		require.Equal(t, payments[0].ID, "#1001")
	}
}

func TestRowCommentedOutWithSlashesIsRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"//1,a,b,1,\n2,a,b,1,\n": "line 2", "1,a,b,1,\n // 2,a,b,1,\n": "line 3", "\"#1001\",a,b,1,\n//#1002,a,b,1,\n": "line 3",
		"\"#1001\",a,b,1,\n//1002,a,b,1,\n": "line 3",
	} {
		_, err := collectPayments(paymentHeader+rows, euroOptions)
		requireErrorPrefix(t, err, expected+": the row may be commented out")
	}
	payments, err := collectPayments("reference,id,debtor,creditor,amount\n\"//FW1\",1,a,b,1\n/INV/7,2,a,b,1\nx//y,3,a,b,1\n/#7,4,a,b,1\n", euroOptions)
	require.NoError(t, err)
	require.Equal(t, len(payments), 4)
	require.Equal(t, payments[0].Reference, "//FW1")
}

func TestFirstValueWithACommentMarkerNeedsQuotes(t *testing.T) {
	for _, value := range []string{"#4711", "//4711", "--4711", "/*4711", "<!--4711", ";4711", "%4711"} {
		_, err := collectPayments(paymentHeader+value+",a,b,1,\n", euroOptions)
		requireErrorPrefix(t, err, "line 2: the row may be commented out")
		require.Equal(t, readOnlyPayment(t, paymentHeader+`"`+value+`",a,b,1,`+"\n").ID, value)
		require.Equal(t, readOnlyPayment(t, paymentHeader+formatRow(t, value+`"`, "a", "b", "1", value)).ID, value+`"`)

		const referenceFirst = "reference,id,debtor,creditor,amount\nRent,1,a,b,1\n"
		_, err = collectPayments(referenceFirst+value+",2,a,b,1\n", euroOptions)
		require.ErrorContains(t, err, "enclose its first value in quotes")
		payments, err := collectPayments(referenceFirst+`"`+value+`",2,a,b,1`+"\n", euroOptions)
		require.NoError(t, err)
		require.Equal(t, payments[1].Reference, value)
	}
}

func TestAccountThatIsCommentedOutInAnExportIsNotOpened(t *testing.T) {
	header := formatRow(t, AccountExportHeadings...)
	_, err := readAccounts(t, header+"#a,0,1,,open\n")
	requireErrorPrefix(t, err, "line 2: the row may be commented out")
	accounts, err := readAccounts(t, header+formatRow(t, "#a", "0", "1", "", "open"))
	require.NoError(t, err)
	require.Equal(t, accounts[0].ID, "#a")
}
