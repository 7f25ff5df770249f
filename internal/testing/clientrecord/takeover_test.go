package clientrecord

import (
	"fmt"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestReturnPromisesHoldAcrossATakeover(t *testing.T) {
	t.Parallel()
	testName := t.Name()
	for offset := range *seedCountFlag {
		options := Options{Seed: *seedFlag + offset, Binary: getBinary(t), Duration: *durationFlag}
		t.Run(fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			options.Directory = createRunDirectory(t, testName, &options)
			record, err := RunTakeover(t.Context(), options, 2**clientsFlag)
			t.Logf("%d payments, %d settled returns; faults: %v", len(record.Payments), len(record.Creditors), record.Faults)
			require.NoError(t, err)
			for promise, messages := range CheckTakeover(record) {
				t.Errorf("%d violations of %s; the first: %s", len(messages), promise, messages[0])
			}
		})
	}
}

func TestCheckTakeoverFindsEachBrokenPromise(t *testing.T) {
	const debtor = "DE89100000000532013000"
	settled, refused := Outcome{Status: statusSettled}, Outcome{Status: statusRejected, Reason: reasonReturnExceedsOriginal}
	for name, test := range map[string]struct {
		secondAmount    string
		secondOutcome   Outcome
		creditors       map[string]string
		expectedPromise string
	}{
		"valid return":       {"4.00", settled, map[string]string{"first": debtor, "second": bankCodes[0]}, ""},
		"valid refusal":      {"5.00", refused, map[string]string{"first": debtor}, ""},
		"excess":             {"5.00", settled, map[string]string{"first": debtor, "second": debtor}, PromiseReturnedOnce},
		"false refusal":      {"4.00", refused, map[string]string{"first": debtor}, PromiseReturnedOnce},
		"refusal with money": {"5.00", refused, map[string]string{"first": debtor, "second": debtor}, PromiseReturnedOnce},
		"invented IBAN":      {"5.00", refused, map[string]string{"first": "DE77100000000000000000"}, PromiseTrueCreditor},
	} {
		t.Run(name, func(t *testing.T) {
			original := &ReturnedPayment{Entry: Entry{Payment: Payment{Amount: "10.00", Debtor: debtor}}}
			original.Returns = []Entry{{Payment{ID: "first", Amount: "6.00"}, settled}, {Payment{ID: "second", Amount: test.secondAmount}, test.secondOutcome}}
			brokenPromises := ""
			for promise := range CheckTakeover(&TakeoverRecord{Payments: []*ReturnedPayment{original}, Creditors: test.creditors}) {
				brokenPromises += promise
			}
			require.Equal(t, brokenPromises, test.expectedPromise)
		})
	}
}
