package paymentfile

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestBusinessDayOfTheLedgerOverridesTheLocalClock(t *testing.T) {
	today, err := payment.ParseDate("2027-01-13")
	require.NoError(t, err)
	readFile := func(date string, localDay, ledgerDay payment.Date) error {
		options := Options{Currency: payment.Currency{Code: "EUR", Exponent: 2}, Today: localDay, GetToday: func() payment.Date { return ledgerDay }}
		return ReadPayments(strings.NewReader("id,debtor,creditor,amount,date\np,a,b,1,"+date+"\n"), options, func(Payment) error { return nil })
	}
	for _, localDay := range []payment.Date{today + 9, today - 9} {
		require.NoError(t, readFile("2027-01-13", localDay, today))
		require.ErrorContains(t, readFile("2027-01-14", localDay, today), "after the business day 2027-01-13")
	}
	require.ErrorContains(t, readFile("2027-01-14", today, 0), "after the business day 2027-01-13")
}
