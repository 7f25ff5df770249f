package paymentfile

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
