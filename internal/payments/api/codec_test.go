package api

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/testing/require"
)

const typicalPayment = `{"id":"0b8f6c1e-6f0e-4c57-9d53-0f2f4c1d7a11","debtor":"DE89370400440532013000","creditor":"FR1420041010050500013M02606",` +
	`"amount":"1250.00","currency":"EUR","reference":"Invoice 2027-000123 of January","date":"2027-01-09"}`

// setFields sets each field below value to text or number, unless its bit in zeroMask is set. It reaches fields that are added later.
func setFields(value reflect.Value, text string, number uint64, zeroMask *uint64) {
	isZero := *zeroMask&1 != 0
	*zeroMask >>= 1
	switch {
	case isZero:
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(0, int64(number)).UTC()))
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			setFields(field, text, number, zeroMask)
		}
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		setFields(value.Elem(), text, number, zeroMask)
	case value.Kind() == reflect.String:
		value.SetString(text)
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	default:
		value.SetUint(number)
	}
}

func newFilledValue[T any](text string, number, zeroMask uint64) (filled T) {
	setFields(reflect.ValueOf(&filled).Elem(), text, number, &zeroMask)
	return filled
}

func TestScannerReadsEveryFieldOfAPaymentButTheOriginal(t *testing.T) {
	require.Equal(t, len(paymentNames) <= 64, true) // readPayment has one bit for each.
	expected := newFilledValue[Payment]("Zoë \"1\"", 7, 0)
	expected.Original = nil
	body, err := json.Marshal(Batch{Payments: PaymentList{expected, expected}}, jsontext.Multiline(true))
	require.NoError(t, err)
	var actual Batch
	if !scanRequest(body, &actual) || !reflect.DeepEqual(actual.Payments, PaymentList{expected, expected}) {
		t.Fatalf("scanRequest(%s) gave %+v, expected %+v twice", body, actual, expected)
	}
}

func FuzzDecodeRequestEqualsLibrary(f *testing.F) {
	for _, row := range []string{
		typicalPayment, `{}`, `null`, `{"id":null}`, `{"id":1}`, `{"id":"a",}`, `{"id":"a"}}`, `{"ID":"a"}`, `{"id":"a\`, "{\"id\":\"a\"}\v",
		`{"amount":"1","amount":"2"}`, `{"amount":"1","\u0061mount":"2"}`, "{\"id\":\"\xff\"}", "{\"id\":\"\\n\xff\"}", "{\"id\":\"\n\"}", `{"id":"\ud800"}`,
		` { "date" : "ü" , "id" : "a\u00e9\"\\" } `, `{"expected_creditor_member":7}`, `{"expected_creditor_member":07}`, `{"expected_creditor_member":7.0}`,
		`{"expected_creditor_member":99999999999}`, `{"purpose":"return","original":{"id":"a"}}`,
	} {
		f.Add([]byte(row))
		f.Add([]byte(`{"payments":[` + typicalPayment + `,` + row + `]}`))
	}
	f.Add([]byte(`{"payments":[]}`))
	f.Add([]byte(`{"payments":[{"id":"a"}],"payments":[{"id":"b"}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		requireEqualDecoding[Payment](t, body)
		requireEqualDecoding[Batch](t, body)
	})
}

func TestDecodeRequestLimitsABatch(t *testing.T) {
	for _, rowCount := range []int{MaxBatchPayments, MaxBatchPayments + 1} {
		requireEqualDecoding[Batch](t, encodeRows(`{"id":"a"}`, rowCount))
	}
}

func encodeRows(row string, rowCount int) []byte {
	return []byte(`{"payments":[` + strings.Repeat(row+",", rowCount-1) + row + `]}`)
}

func requireEqualDecoding[T any](t *testing.T, body []byte) {
	t.Helper()
	var actual, expected T
	actualError := DecodeRequest(body, &actual)
	expectedError := json.Unmarshal(body, &expected, json.RejectUnknownMembers(true))
	if fmt.Sprint(actualError) != fmt.Sprint(expectedError) || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("DecodeRequest(%q) gave %+v with error %v, expected %+v with error %v", body, actual, actualError, expected, expectedError)
	}
}

func FuzzAppendJSONLineEqualsLibrary(f *testing.F) {
	f.Add("settled", uint64(1_800_000_000_123_000_000), uint64(0))
	for bit := range 16 {
		f.Add("<é\"\\\n\x7f\xff\u2028", uint64(bit), uint64(1)<<bit)
	}
	f.Fuzz(func(t *testing.T, text string, number, zeroMask uint64) {
		first := newFilledValue[Outcome](text, number, zeroMask)
		second := newFilledValue[Outcome](text, number+1, 0)
		for _, body := range []any{&first, &BatchOutcome{}, &BatchOutcome{Outcomes: []Outcome{first, first, {}, second, first}}} {
			expected, err := json.Marshal(body, jsontext.AllowInvalidUTF8(true))
			require.NoError(t, err)
			require.Equal(t, string(AppendJSONLine(nil, body)), string(expected)+"\n")
		}
	})
}

// BenchmarkCodec times batches of 100 payments.
func BenchmarkCodec(b *testing.B) {
	const rowCount = 100
	body := encodeRows(typicalPayment, rowCount)
	payments := make(PaymentList, 0, rowCount)
	response := &BatchOutcome{}
	for range rowCount {
		outcome := newFilledValue[Outcome]("0b8f6c1e-6f0e-4c57-9d53-0f2f4c1d7a11", 20_828, 0)
		outcome.Status = "settled"
		outcome.Reason = ""
		response.Outcomes = append(response.Outcomes, outcome)
	}
	runBenchmark := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
	runBenchmark("decode", func() { require.NoError(b, DecodeRequest(body, &Batch{Payments: payments})) })
	runBenchmark("decode with library", func() {
		require.NoError(b, json.Unmarshal(body, &Batch{Payments: payments}, json.RejectUnknownMembers(true)))
	})
	runBenchmark("encode", func() { AppendJSONLine(nil, response) })
	runBenchmark("encode with library", func() {
		_, err := json.Marshal(response)
		require.NoError(b, err)
	})
}
