package csvfile

import (
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestFileTruncatedWithinItsLastFieldIsRefused(t *testing.T) {
	for _, test := range []struct{ start, lastValue string }{
		{"id,debtor,creditor,amount\n1,a,b,7.50\n2,a,b,", "1250.00"},
		{"id;debtor;creditor;amount\r\n1;a;b;7,50\r\n2;a;b;", "1.250,00"},
		{"id\tdebtor\tcreditor\tamount\n1\ta\tb\t7.50\n2\ta\tb\t", "1,250.00"},
		{"id,debtor,creditor,amount\n1,a,b,", "1250.75"},
		{"id,debtor,amount,creditor\n1,a,1,", sampleIBAN},
		{"id,debtor,amount,creditor\n1,a,1," + sampleIBAN + "\n2,a,1,", sampleIBAN},
		{"id,debtor,creditor,amount,date\n1,a,b,1,2027-01-12\n2,a,b,1,", "2027-01-13"},
		{paymentHeader + "1,a,b,1,Invoice 1001\n2,a,b,1,", "Invoice 1002"},
	} {
		_, err := collectPayments(test.start+test.lastValue, euroOptions)
		require.NoError(t, err)
		for size := range len(test.lastValue) {
			_, err := collectPayments(test.start+test.lastValue[:size], euroOptions)
			require.ErrorContains(t, err, "may be truncated")
		}
	}
}

func TestMissingFinalLineBreakIsOrdinary(t *testing.T) {
	const amountLast = "id,debtor,creditor,amount\n"
	for _, text := range []string{
		amountLast + "1,a,b,12.00",
		amountLast + "1,a,b,12 EUR",
		"id;debtor;creditor;amount\n1;a;b;1250,50",
		"id;debtor;creditor;amount\n1;a;b;7,00\n2;a;b;12,50",
		"id;debtor;creditor;amount\n1;a;b;7.00\n2;a;b;12.50",
		"debtor,creditor,amount,id\na,b,1,8dff066b-cb2f-4e13-8237-c655a9a52ea7",
		amountLast + "1,a,b,1250.00\n2,a,b,5.00",
		amountLast + "1,a,b,12.25 EUR\n2,a,b,1.50",
		amountLast + "1,a,b,12.25\n2,a,b,\"12\"",
		paymentHeader + "1,a,b,1,Invoice 1001\n2,a,b,1,Rent",
		paymentHeader + "1,a,b,1,Invoice 1001\n2,a,b,1,Rent\n3,a,b,1,",
		"id,debtor,amount,creditor\n1,a,1,FR1420041010050500013M02606\n2,a,1," + sampleIBAN,
		"id,debtor,creditor,amount,note\n1,a,b,1,checked\n2,a,b,1,",
	} {
		expected, err := collectPayments(text+"\n", newIgnoringOptions("note"))
		require.NoError(t, err)
		actual, err := collectPayments(text, newIgnoringOptions("note"))
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q: read %+v with error %v, expected %+v", text, actual, err, expected)
		}
	}
}

func TestLineBreakOrExpectedSumConfirmsAShortLastAmount(t *testing.T) {
	const text = "id,debtor,creditor,amount\n1,a,b,7.50\n2,a,b,12"
	_, err := collectPayments(text+"\n", euroOptions)
	require.NoError(t, err)
	options := euroOptions
	options.ExpectedSum = new(int64(1950))
	_, err = collectPayments(text, options)
	require.NoError(t, err)
	_, err = collectPayments("debtor,creditor,amount,id\na,b,7.50,inv-1000\na,b,12.00,inv-10", options)
	require.ErrorContains(t, err, "may be truncated")
}

func TestLastFieldThatCannotBeCheckedNeedsItsLineBreak(t *testing.T) {
	for _, text := range []string{
		"id,debtor,creditor,amount\n1,a,b,900\n2,a,b,125",
		"id,debtor,creditor,amount\n1,a,b,12.25\n2,a,b,12\n3,a,b,12.5",
		"debtor,creditor,amount,id\na,b,1,INV-2027-00",
		"debtor,creditor,amount,id\na,b,1,inv-0999\na,b,1,inv-1000-a\na,b,1,inv-1001",
		"id,debtor,amount,creditor\n1,a,1,SAVINGS-1",
		"id,debtor,creditor,amount,date\n1,a,b,1,2027-01-1",
		"id;debtor;creditor;amount\n1;a;b;1.25",
	} {
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, "add a line break")
		_, err = collectPayments(text+"\n", euroOptions)
		require.NoError(t, err)
	}
	options := euroOptions
	options.DecimalSeparator = ','
	_, err := collectPayments("id;debtor;creditor;amount\n1;a;b;12.500", options)
	require.ErrorContains(t, err, "add a line break")
	_, err = ReadAccountIDs(strings.NewReader("account\n"+sampleIBAN[:19]), AccountOptions{Currency: options.Currency})
	require.ErrorContains(t, err, "add a line break")
	_, err = readAccounts(t, "account,member,balance\na,0,125")
	require.ErrorContains(t, err, "add a line break")
}

// No cut of a file of one row, which has no earlier row to compare with, gives another payment.
func TestCutOfTheLastFieldChangesNoPayment(t *testing.T) {
	const start = "id;debtor;creditor;amount"
	for _, test := range []struct{ heading, value string }{
		{"", "1,250.75"}, {"", "1.250,75"}, {"", "1,250,000.75"}, {"", "1250,75"},
		{";date", "1.00;2027-01-13"}, {";expires_at", "1.00;2027-01-13T10:00:20Z"},
		{";expires_at;requires_acceptance", "1.00;2027-01-13T10:00:20Z;true"},
		{";uetr", "1.00;8dff066b-cb2f-4e13-8237-c655a9a52ea7"}, {";currency", "1.00;EUR"}, {";purpose", "1.00;payment"},
	} {
		text := start + test.heading + "\n1;a;b;" + test.value
		require.Equal(t, readOnlyPayment(t, text), readOnlyPayment(t, text+"\n"))
		for size := len(text) - len(test.value); size < len(text); size++ {
			if payments, err := collectPayments(text[:size], euroOptions); err == nil {
				t.Errorf("%q: read %+v, expected a refusal", text[:size], payments)
			}
		}
	}
	for _, value := range []string{"", "1"} {
		text := start + ";expected_creditor_member\n1;a;b;1.00;" + value
		_, err := collectPayments(text, euroOptions)
		require.ErrorContains(t, err, "add a line break")
		require.Equal(t, readOnlyPayment(t, text+"\n").Amount, 100)
	}
	for _, text := range []string{"account,balance,member\na,100,1", "account,member,balance,status\na,0,100,"} {
		_, err := readAccounts(t, text)
		require.ErrorContains(t, err, "add a line break")
		_, err = readAccounts(t, text+"\n")
		require.NoError(t, err)
	}
}

func TestAccountsOfAFormedClusterAreReadWithoutTheChecksThatItsHashReplaces(t *testing.T) {
	const text = "Balances in lakhs\naccount,member,balance\na,0,125"
	var balance int64
	options := AccountOptions{Currency: euroOptions.Currency, IsHashChecked: true}
	require.NoError(t, ReadAccounts(t.Context(), strings.NewReader(text), options, func(accounts []payment.Account) (int, error) {
		balance = accounts[0].Balance
		return len(accounts), nil
	}))
	require.Equal(t, balance, 125)
}

// H4002
func TestAccountsOfAFormedClusterNeedNoFinalLineBreak(t *testing.T) {
	options := AccountOptions{Currency: euroOptions.Currency, IsHashChecked: true}
	for _, text := range []string{"account,balance,member\na,125,1", "account,member,balance,status\na,1,125,"} {
		accountCount := 0
		require.NoError(t, ReadAccounts(t.Context(), strings.NewReader(text), options, func(accounts []payment.Account) (int, error) {
			accountCount += len(accounts)
			return len(accounts), nil
		}))
		require.Equal(t, accountCount, 1)
	}
}
