package bench

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestOutcomeIsCheckedAgainstItsPayment(t *testing.T) {
	const settled = `{"id":"a","status":"settled","creditor_member":3,"business_day":"2027-01-09","sequence":7,"index":2,"repeated":true}`
	const rejected = `{"id":"b","status":"rejected","reason":"unknown_account","sequence":7,"index":3,"repeated":false}`
	transfers := []payment.Transfer{{ID: "a"}, {ID: "b"}}
	day, err := payment.ParseDate("2027-01-09")
	require.NoError(t, err)
	outcomes, err := decodeOutcomes(nil, []byte(`{"outcomes":[`+settled+","+rejected+"]}"), transfers)
	require.NoError(t, err)
	require.Equal(t, [2]checkedOutcome(outcomes), [2]checkedOutcome{
		{isConsistent: true, result: payment.Result{CreditorMember: 3}, businessDay: day, position: api.Position{Sequence: 7, Index: 2}, isRepeated: true},
		{isConsistent: true, result: payment.Result{Reason: payment.ReasonUnknownAccount}, position: api.Position{Sequence: 7, Index: 3}},
	})
	for valid, invalid := range map[string]string{`"a"`: `"b"`, "settled": "rejected", `"creditor_member":3,`: ""} {
		outcomes, err := decodeOutcomes(nil, []byte(strings.Replace(settled, valid, invalid, 1)), transfers[:1])
		require.NoError(t, err)
		require.Equal(t, outcomes[0].isConsistent, false)
	}
}
