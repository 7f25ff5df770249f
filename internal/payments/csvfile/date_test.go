package csvfile

import (
	"errors"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestDatesAreCheckedAgainstTheBusinessDayOfTheLedger(t *testing.T) {
	const datedRow = "id,debtor,creditor,amount,date\np,a,b,1,"
	_, err := collectPayments(datedRow+"2027-01-13\n", euroOptions)
	require.NoError(t, err)
	_, err = collectPayments(datedRow+"2027-01-14\n", euroOptions)
	require.ErrorContains(t, err, "after the business day 2027-01-13")

	options := euroOptions
	options.GetToday = func() (payment.Date, error) { return 0, errors.New("no gateway") }
	_, err = collectPayments(datedRow+"2027-01-13\n", options)
	require.ErrorContains(t, err, "2027-01-13 cannot be checked: no gateway")
	_, err = collectPayments(datedRow+"\n", options)
	require.NoError(t, err)
}

func TestFutureSettlementDateIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		formatWithColumns("Execution date", "14/01/2027"): "line 2: date 2027-01-14 is after",
		formatWithColumns("date", "9999-12-31"):           `line 2: date "9999-12-31": not a date`,
	} {
		_, err := collectPayments(text, euroOptions)
		requireErrorPrefix(t, err, expected)
	}
}

func TestOnlyUnambiguousDatesAreRead(t *testing.T) {
	for _, text := range []string{"2027/1/13", "13/01/2027", "1/13/2027", "13-Jan-2027", "2027-01-13 00:00:00", "20270113"} {
		require.Equal(t, readOnlyPayment(t, formatWithColumns("date", text)).Date, sampleDate)
	}
	for _, text := range []string{"01/02/2026", "13.01.27", "46400", "2027-01-12T23:30:00-05:00", "2026-02-30"} {
		_, err := collectPayments(formatWithColumns("date", text), euroOptions)
		requireErrorPrefix(t, err, "line 2: date")
	}
}
