package csvfile

import (
	"fmt"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCSVThatSaysMoreThanIsReadIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		formatWithColumns("Requested Execution Date", "2099-01-01"):                                                                 `line 1: unknown columns ["Requested Execution Date"]`,
		formatWithColumns("status,hold", "cancelled,"):                                                                              `line 1: unknown columns ["status" "hold"]`,
		formatWithColumns(",date", "2099-01-01,"):                                                                                   `line 2: column 6 has the value "2099-01-01" but no heading`,
		formatWithColumns("purpose", "return"):                                                                                      `line 2: purpose is "return"`,
		formatWithColumns("Purpose", "defunding"):                                                                                   `line 2: purpose is "defunding"`,
		formatWithColumns("creditor_member,expected_creditor_member", "1,2"):                                                        "line 1: expected_creditor_member is the heading of two columns",
		"Salaries\nPay on 31.01.2027\n" + paymentHeader + "1,a,b,1,\n":                                                              "line 2: the title has a date, and line 4 has none: 2027-01-31 is after",
		"Value date,1/2/2027\n" + paymentHeader + "1,a,b,1,\n":                                                                      "line 1: the title has a date, and line 3 has none: 2027-02-01 is after",
		"entry,date,currency,balance,amount,purpose,id,debtor,creditor,reference\ncredit,2027-01-08,EUR,2.00,1.00,payment,1,a,b,\n": "line 1: the file is a statement",
		"sequence,index,member,id,debtor,creditor,amount,status,reference\n5,0,0,1,a,b,1.00,settled,\n":                             "line 1: the file is an export without the columns",
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
	_, err := readAccounts(t, "account,member,balance,state\na,0,1,blocked\n")
	requireErrorPrefix(t, err, `line 1: unknown columns ["state"]`)
	_, err = readAccounts(t, "account,member,balance,status\na,0,1,frozen\n")
	require.ErrorContains(t, err, "is not one of open, debits_blocked")
}

func TestColumnsOfTheJSONPaymentAreRead(t *testing.T) {
	actual := readOnlyPayment(t, "Created 13 Jan 2027\n"+formatWithColumns("expected_creditor_member,purpose,", "2,payment,"))
	require.Equal(t, actual.HasCreditorMember && actual.CreditorMember == 2, true)
}

func TestCallerListsWhatIsIgnored(t *testing.T) {
	options := newIgnoringOptions("cost centre,purpose,,absent")
	actual, err := collectPayments(formatWithColumns("Cost Centre,Purpose,", "7,Salary,x"), options)
	require.NoError(t, err)
	require.Equal(t, actual[0], readOnlyPayment(t, paymentHeader+"1,a,b,1,\n"))
	_, err = collectPayments(formatWithColumns("Cost Centre,hold", "7,yes"), options)
	requireErrorPrefix(t, err, `line 1: unknown columns ["hold"]`)
	_, err = collectPayments(paymentHeader+"1,a,b,1,\n", newIgnoringOptions("amount"))
	requireErrorPrefix(t, err, "line 1: amount is required")
}

func TestRowKeepsTheDateAndEveryIdentifier(t *testing.T) {
	const uetr = "0b7c1d52-9f0e-4a63-8d11-52c3e7a4f900"
	actual := readOnlyPayment(t, "id,debtor,creditor,amount,reference,Value date,UETR,EndToEndId,instruction_id,TxId,Creditor member\n"+
		"tx-1,"+sampleIBAN+",bob,12.50,März & April <rent>,13.01.2027,"+uetr+",e-1,i-1,tx-1,2\n")
	require.Equal(t, actual.Transfer, payment.Transfer{
		ID: "tx-1", Debtor: sampleIBAN, Creditor: "bob", Amount: 1250, Reference: "März & April <rent>", Date: sampleDate,
		UETR: uetr, EndToEndID: "e-1", InstructionID: "i-1", TransactionID: "tx-1", CreditorMember: 2, HasCreditorMember: true,
	})
}

func TestPaymentsDoNotRetainIgnoredText(t *testing.T) {
	row := "1,a,b,1,,x" + strings.Repeat(" ", 200_000) + "\n"
	testReader.CheckRetainedSize(t, "id,debtor,creditor,amount,reference,note\n"+strings.Repeat(row, 40), newIgnoringOptions("note"))
}

func TestIDIsTrimmedAndNeverRewrittenOtherwise(t *testing.T) {
	padded := readOnlyPayment(t, paymentHeader+"\"inv-1  \",a,b,1,\n")
	require.Equal(t, padded.ID, "inv-1")
	require.NoError(t, padded.RepeatOnlyError)
	for _, paymentID := range []string{"NULL", "#N/A", "inv-1\u200b", "Mu\u0308ller", `="0042"`} {
		row := readOnlyPayment(t, paymentHeader+formatRow(t, paymentID, "a", "b", "1"))
		require.Equal(t, row.ID, paymentID)
		requireErrorPrefix(t, row.RepeatOnlyError, fmt.Sprintf("line 2: id %+q", paymentID))
	}
}

func TestDetailColumnsAreReadUnlessIgnored(t *testing.T) {
	text := formatWithColumns("Debtor Name,creditor_address,Creditor BIC,purpose_code", `Jürgen,"Rue 2, Paris",PSSTFRPP,SALA`)
	options := euroOptions
	options.IgnoredColumns = []string{"purpose_code"}
	actual, err := collectPayments(text, options)
	require.NoError(t, err)
	require.Equal(t, actual[0].Details, payment.Details{DebtorName: "Jürgen", CreditorAddress: "Rue 2, Paris", CreditorBIC: "PSSTFRPP"})
	_, err = collectPayments(formatWithColumns("debtor_bic", "bank"), euroOptions)
	requireErrorPrefix(t, err, "line 2: debtor_bic is not a BIC")
}
