package submit

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/payments/receipt"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var euroOptions = paymentfile.Options{
	Currency: payment.Currency{Code: "EUR", Exponent: 2}, GetToday: func() (payment.Date, error) { return payment.ParseDate("2027-01-13") },
}

func formatSavedPayment(paymentID string) string {
	return fmt.Sprintf(`{"id": %+q, "status": "settled", "sequence": 5, "index": 0}`, paymentID)
}

// writeLookupResponse responds with savedPayment, or with 404 if that is empty.
func writeLookupResponse(writer http.ResponseWriter, savedPayment string) {
	if savedPayment == "" {
		writer.Header().Set(api.GatewayStatusHeader, "404")
		http.Error(writer, `{"code": "not_found"}`, http.StatusNotFound)
		return
	}
	fmt.Fprint(writer, savedPayment)
}

// sendToMock sends file to a gateway that answers each payment with getResult, and each lookup with savedPayment.
func sendToMock(t *testing.T, file *File, version protocol.Version, savedPayment string, getResult func(api.Payment) api.Result) ([]api.Outcome, error) {
	genesis := newGenesis(version)
	return sendToMockWithReceipt(t, file, genesis, signReceipt(protocol.NewEpochs(genesis)), savedPayment, getResult)
}

// sendToMockWithReceipt is sendToMock for a gateway with the receipt issued, and a sender that knows only genesis.
func sendToMockWithReceipt(
	t *testing.T, file *File, genesis *protocol.Committee, issued *query.Receipt, savedPayment string, getResult func(api.Payment) api.Result,
) (outcomes []api.Outcome, _ error) {
	encodedReceipt, err := json.Marshal(receipt.Receipt{Payment: api.OrderedPayment{Position: api.Position{Sequence: savedSequence}}, Receipt: *issued})
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == api.GetReceiptPath(api.Position{Sequence: savedSequence}) {
			fmt.Fprintf(writer, "%s", encodedReceipt)
			return
		}
		var batch api.Batch
		if json.UnmarshalRead(request.Body, &batch) != nil {
			writeLookupResponse(writer, savedPayment)
			return
		}
		var answer api.BatchOutcome
		for _, sent := range batch.Payments {
			answer.Outcomes = append(answer.Outcomes, api.Outcome{ID: sent.ID, Result: getResult(sent)})
		}
		if err := json.MarshalWrite(writer, answer); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	gateway, err := api.NewClientWithToken(server.URL, "token", nil)
	require.NoError(t, err)
	defer gateway.Close()
	err = file.Send(t.Context(), gateway, protocol.NewEpochs(genesis), time.Minute, func(batch Batch) error {
		outcomes = append(outcomes, batch.Outcomes...)
		return nil
	})
	return outcomes, err
}

func TestOnlyValidatedBytesAreSent(t *testing.T) {
	// unchangedRowCount is that of the four batches that end within the first two pinned blocks.
	const rowCount, unchangedRowCount = 25_000, 15_251
	validated := []byte("id,debtor,creditor,reference,amount\n")
	for index := range rowCount {
		validated = fmt.Appendf(validated, "%d,a,b,%0100d,10.00\n", index, 0)
	}
	for name, testCase := range map[string]struct {
		content       []byte
		expectedError error
		expectedCount int
	}{
		"unchanged":   {validated, nil, rowCount},
		"overwritten": {bytes.ReplaceAll(validated, []byte("10.00"), []byte("99.00")), errChanged, 0},
		"truncated":   {validated[:len(validated)-len("0.00\n")], errChanged, unchangedRowCount},
	} {
		t.Run(name, func(t *testing.T) {
			input := bytes.NewReader(validated)
			file, err := Validate(t.Context(), input, euroOptions)
			require.NoError(t, err)
			input.Reset(testCase.content)
			outcomes, err := sendToMock(t, file, protocol.MaxVersion, "", func(sent api.Payment) api.Result {
				return api.Result{Status: payment.StatusRejected, Reason: sent.Amount}
			})
			for _, outcome := range outcomes {
				require.Equal(t, outcome.Reason, "10.00")
			}
			require.ErrorIs(t, err, testCase.expectedError)
			require.Equal(t, len(outcomes), testCase.expectedCount)
		})
	}
}

func TestRowThatVersion2SavedWithoutAColumnRepeats(t *testing.T) {
	const savedPayment = `{"id": "p", "debtor": "a", "creditor": "b", "amount": "1.00", "status": "settled", "sequence": 5, "time": "2027-01-12T10:00:00Z"}`
	for _, testCase := range []struct {
		version                   protocol.Version
		heading, fields, expected string
	}{
		{protocol.Version2, "expected_creditor_member", "1.00,1", "settled true"},
		{protocol.Version2, "expected_creditor_member", "2.00,1", "unknown false"},
		{protocol.Version2, "creditor_member", "1.00,1", "unknown false"},
		{protocol.Version3, "expected_creditor_member", "1.00,1", "unknown false"},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			file, err := Validate(t.Context(), strings.NewReader("id,debtor,creditor,amount,"+testCase.heading+"\np,a,b,"+testCase.fields+"\n"), euroOptions)
			require.NoError(t, err)
			outcomes, err := sendToMock(t, file, testCase.version, savedPayment, func(api.Payment) api.Result {
				return api.Result{Status: payment.StatusRejected, Reason: payment.ReasonDuplicateID.String()}
			})
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(outcomes[0].Status, " ", outcomes[0].Repeated), testCase.expected)
		})
	}
}

func TestPaymentThatWasSavedUnderAMisreadIDIsNotSent(t *testing.T) {
	first := formatDocument("ISO-8859-1", "1")
	// The keys are the IDs that 7ebecb2 reads for the last payment.
	for misreadID, text := range map[string]string{
		"\ufeffp":    "id,debtor,creditor,amount\n\ufeffp,a,b,1.00\n",
		"MÃ„RZ-2":    first + formatDocument("UTF-8", "MÄRZ-2"),
		"MÃƒâ€žRZ-3": first + formatDocument("ISO-8859-1", "2") + formatDocument("ISO-8859-1", "M\xc4RZ-3"),
	} {
		file, err := Validate(t.Context(), strings.NewReader(text), euroOptions)
		require.NoError(t, err)
		getResult := func(api.Payment) api.Result { return api.Result{Status: payment.StatusSettled} }
		outcomes, err := sendToMock(t, file, protocol.Version3, formatSavedPayment(misreadID), getResult)
		require.ErrorContains(t, err, fmt.Sprintf("under the misread ID %q", misreadID))
		require.Equal(t, len(outcomes), 0)
		for version, savedPayment := range map[protocol.Version]string{protocol.Version3: "", protocol.Version4: formatSavedPayment(misreadID)} {
			outcomes, err = sendToMock(t, file, version, savedPayment, getResult)
			require.NoError(t, err)
			require.Equal(t, len(outcomes), file.PaymentCount)
		}
	}
}

func TestLongRowsMakeSmallerBatches(t *testing.T) {
	const rowCount, maxBodySize = 12_000, 1 << 20
	content := []byte("id,debtor,creditor,amount,reference\n0,a,b,1.00,\n")
	for index := 1; index < rowCount; index++ {
		content = fmt.Appendf(content, "%d,a,b,1.00,%s\n", index, strings.Repeat("é", payment.MaxReferenceLength))
	}
	file, err := Validate(t.Context(), bytes.NewReader(content), euroOptions)
	require.NoError(t, err)
	nextIndex := 0
	require.NoError(t, file.readBatches(t.Context(), func(batch preparedBatch) error {
		if size := batch.body.GetSize(); size > maxBodySize {
			return fmt.Errorf("the body has %d bytes, expected at most %d", size, maxBodySize)
		}
		for _, row := range batch.payments {
			require.Equal(t, row.ID, fmt.Sprint(nextIndex))
			nextIndex++
		}
		return nil
	}))
	require.Equal(t, nextIndex, rowCount)
}

func TestUncleanIDIsSentOnlyIfItIsSavedInThatSpelling(t *testing.T) {
	file, err := Validate(t.Context(), strings.NewReader("id,debtor,creditor,amount\nfirst,a,b,1.00\np\u200b,a,b,1.00\n"), euroOptions)
	require.NoError(t, err)
	settle := func(api.Payment) api.Result { return api.Result{Status: payment.StatusSettled} }
	for _, savedPayment := range []string{"", formatSavedPayment("p")} {
		outcomes, err := sendToMock(t, file, protocol.Version4, savedPayment, settle)
		require.ErrorContains(t, err, `line 3: id "p\u200b" contains the invisible character U+200B; nothing was sent`)
		require.Equal(t, len(outcomes), 0)
	}
	outcomes, err := sendToMock(t, file, protocol.Version4, formatSavedPayment("p\u200b"), settle)
	require.NoError(t, err)
	require.Equal(t, len(outcomes), 2)
}

func TestPaymentWithAnUltimateDebtorIsSentOnlyAsARepeat(t *testing.T) {
	options := euroOptions
	options.CarriesDetails = func() (bool, error) { return true, nil }
	document := strings.Replace(formatDocument("UTF-8", "p"), "<DbtrAcct>", "<UltmtDbtr><Nm>n</Nm></UltmtDbtr><DbtrAcct>", 1)
	file, err := Validate(t.Context(), strings.NewReader(document), options)
	require.NoError(t, err)
	settle := func(api.Payment) api.Result { return api.Result{Status: payment.StatusSettled} }
	outcomes, err := sendToMock(t, file, protocol.Version4, "", settle)
	require.ErrorContains(t, err, "UltmtDbtr would not reach the payee; to pay without it, pass --ignore-element UltmtDbtr; nothing was sent")
	require.Equal(t, len(outcomes), 0)
	outcomes, err = sendToMock(t, file, protocol.Version4, formatSavedPayment("p"), settle)
	require.NoError(t, err)
	require.Equal(t, len(outcomes), 1)
}

func TestFileMustHaveItsExpectedTotals(t *testing.T) {
	const header, maxAmount = "id,debtor,creditor,amount,note\n", "92233720368547758.07"
	options := euroOptions
	options.IgnoredColumns = []string{"note"}
	options.ExpectedCount = new(2)
	options.ExpectedSum = new(int64(200))
	for _, text := range []string{header + "1,a,b,0.50,\n2,a,b,1.50,", formatDocument("UTF-8", "1") + formatDocument("UTF-8", "2")} {
		_, err := Validate(t.Context(), strings.NewReader(text), options)
		require.NoError(t, err)
	}
	for text, expected := range map[string]string{
		header + "1,a,b,2.00,\n":                                        "the file has 1 payments, but --expected-count is 2",
		header + "1,a,b,2.00,\"\n2,a,b,1.00,\"\n":                       "the file has 1 payments",
		formatDocument("UTF-8", "1"):                                    "the file has 1 payments",
		header + "1,a,b,0.50,\n2,a,b,1.05,\n":                           "the amounts add up to 1.55, but --expected-sum is 2.00",
		header + "1,a,b," + maxAmount + ",\n2,a,b," + maxAmount + ",\n": "exceeds 64-bit minor units",
	} {
		_, err := Validate(t.Context(), strings.NewReader(text), options)
		require.ErrorContains(t, err, expected)
	}
}
