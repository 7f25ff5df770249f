package paymentfile

import (
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOversizedXMLIsRefusedEarly(t *testing.T) {
	const maxReadSize = 4 << 20
	for name, test := range map[string]struct{ start, repeated string }{
		"attributes":         {"<a", ` b=""`},
		"attribute value":    {`<a b="`, "x"},
		"text":               {"<a>", "x"},
		"text in sections":   {"<a>", strings.Repeat("x", 100) + "<!---->"},
		"comment":            {"<a><!--", "x"},
		"document type":      {"<!DOCTYPE ", "x"},
		"names":              {"<a>", "<" + strings.Repeat("x", 500_000) + ">"},
		"text in ISO-8859-1": {`<?xml version="1.0" encoding="ISO-8859-1"?><a>`, "\xe4"},
	} {
		input := strings.NewReader(test.start + strings.Repeat(test.repeated, 2*maxReadSize/len(test.repeated)))
		err := ReadPayments(input, euroOptions, func(Payment) error { return nil })
		if readSize := input.Size() - int64(input.Len()); readSize > maxReadSize || err == nil || !strings.Contains(err.Error(), "has more than") {
			t.Errorf("%s: error %.100v after %d bytes, expected a size limit within %d", name, err, readSize, maxReadSize)
		}
	}
}

func measureHeapSize() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestPaymentsDoNotRetainIgnoredText(t *testing.T) {
	const paymentCount, maxRetainedSize = 40, 1 << 20
	padding := strings.Repeat(" ", 200_000)
	for name, text := range map[string]string{
		"CSV": "id,debtor,creditor,amount,reference,note\n" + strings.Repeat("1,a,b,1,,x"+padding+"\n", paymentCount),
		"XML": formatMessage(fmt.Sprintf("<NbOfTxs>%d</NbOfTxs>", paymentCount),
			strings.Repeat(strings.Replace(sampleTransaction, "tx-1", "tx-1"+padding, 1), paymentCount)),
	} {
		initialSize := measureHeapSize()
		payments, err := collectPayments(text, newIgnoringOptions("note"))
		require.NoError(t, err)
		if retainedSize := measureHeapSize() - initialSize; retainedSize > maxRetainedSize {
			t.Errorf("%s: %d payments retain %d bytes, expected at most %d", name, len(payments), retainedSize, maxRetainedSize)
		}
		runtime.KeepAlive(payments)
	}
}

func TestLineEndsDoNotDependOnReadSizes(t *testing.T) {
	text := strings.Repeat("a\rb\r\n\r\rc\n", 2000) + "\r"
	for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		actual, err := io.ReadAll(newTextReader(input))
		require.NoError(t, err)
		if string(actual) != strings.Repeat("a\nb\r\n\n\nc\n", 2000)+"\n" {
			t.Errorf("read %.40q..., expected LF in place of each lone CR", actual)
		}
	}
}
