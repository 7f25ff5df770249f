// Package paymentfiletest holds the fixtures and checks that the tests of every file format share.
package paymentfiletest

import (
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// SampleIBAN is a valid IBAN.
const SampleIBAN = "DE89370400440532013000"

// Today is the business day of EuroOptions.
var Today = payment.GetDate(time.Date(2027, 1, 13, 0, 0, 0, 0, time.UTC))

// EuroOptions describes member 0 of a cluster in EUR.
var EuroOptions = paymentfile.Options{
	Currency:       payment.Currency{Code: "EUR", Exponent: 2},
	GetToday:       func() (payment.Date, error) { return Today, nil },
	CarriesDetails: func() (bool, error) { return true, nil },
}

// Reader is the function ReadPayments of a format.
type Reader func(input io.Reader, options paymentfile.Options, visit func(paymentfile.Payment) error) error

// CollectPayments returns the payments of text before its first error, with normalized debtors.
func (read Reader) CollectPayments(text string, options paymentfile.Options) ([]paymentfile.Payment, error) {
	var payments []paymentfile.Payment
	err := read(strings.NewReader(text), options, func(next paymentfile.Payment) error {
		next.Debtor = payment.NormalizeAccountID(next.Debtor)
		payments = append(payments, next)
		return nil
	})
	return payments, err
}

// ReadOnlyPayment requires that text is valid and has exactly one payment.
func (read Reader) ReadOnlyPayment(t *testing.T, text string) paymentfile.Payment {
	t.Helper()
	payments, err := read.CollectPayments(text, EuroOptions)
	require.NoError(t, err)
	require.Equal(t, len(payments), 1)
	return payments[0]
}

// CheckReadError requires that an I/O error after text is not taken for the end of the file.
func (read Reader) CheckReadError(t *testing.T, text string) {
	t.Helper()
	input := io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrClosedPipe))
	require.ErrorIs(t, read(input, EuroOptions, func(paymentfile.Payment) error { return nil }), io.ErrClosedPipe)
}

// CheckRetainedSize requires that the payments of text keep at most 1 MiB of it in memory.
func (read Reader) CheckRetainedSize(t *testing.T, text string, options paymentfile.Options) {
	t.Helper()
	const maxRetainedSize = 1 << 20
	initialSize := measureHeapSize()
	payments, err := read.CollectPayments(text, options)
	require.NoError(t, err)
	if retainedSize := measureHeapSize() - initialSize; retainedSize > maxRetainedSize {
		t.Errorf("%d payments retain %d bytes, expected at most %d", len(payments), retainedSize, maxRetainedSize)
	}
	runtime.KeepAlive(payments)
	runtime.KeepAlive(text)
}

func measureHeapSize() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// CheckArbitraryText is a fuzz target: an error must name a line, and every accepted payment must be valid.
func (read Reader) CheckArbitraryText(t *testing.T, text string) {
	payments, err := read.CollectPayments(text, EuroOptions)
	if err != nil && !strings.HasPrefix(err.Error(), "line ") {
		t.Fatalf("the error names no line: %v", err)
	}
	for _, accepted := range payments {
		if accepted.Return != nil {
			require.NoError(t, accepted.Return.Validate())
		} else {
			require.NoError(t, accepted.Validate())
		}
	}
}

// RequireErrorPrefix fails the test unless err is a *paymentfile.Error whose text begins with expected.
func RequireErrorPrefix(t *testing.T, err error, expected string) {
	t.Helper()
	if located, ok := errors.AsType[*paymentfile.Error](err); !ok || !strings.HasPrefix(located.Error(), expected) {
		t.Errorf("error is %v, expected %s...", err, expected)
	}
}

// EncodeUTF16 returns text in UTF-16 with a byte-order mark.
func EncodeUTF16(t *testing.T, text string) string {
	t.Helper()
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}
