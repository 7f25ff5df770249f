package iso20022

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOversizedXMLIsRefusedEarly(t *testing.T) {
	const maxReadSize = 4 << 20
	for name, test := range map[string]struct{ start, repeated string }{
		"attributes":         {"<a", ` b=""`},
		"attribute value":    {`<a b="`, "x"},
		"text":               {"<a>", "x"},
		"text in sections":   {"<Sgntr>", strings.Repeat("x", 100) + "<!---->"},
		"comment":            {"<a><!--", "x"},
		"document type":      {"<!DOCTYPE ", "x"},
		"names":              {"<a>", "<" + strings.Repeat("x", 500_000) + ">"},
		"text in ISO-8859-1": {`<?xml version="1.0" encoding="ISO-8859-1"?><a>`, "\xe4"},
	} {
		input := strings.NewReader(test.start + strings.Repeat(test.repeated, 2*maxReadSize/len(test.repeated)))
		err := ReadPayments(input, euroOptions, func(paymentfile.Payment) error { return nil })
		if readSize := input.Size() - int64(input.Len()); readSize > maxReadSize || err == nil || !strings.Contains(err.Error(), "has more than") {
			t.Errorf("%s: error %.100v after %d bytes, expected a size limit within %d", name, err, readSize, maxReadSize)
		}
	}
}

func TestPaymentsDoNotRetainIgnoredText(t *testing.T) {
	transaction := strings.Replace(sampleTransaction, "tx-1", "tx-1"+strings.Repeat(" ", 200_000), 1)
	testReader.CheckRetainedSize(t, formatMessage("<NbOfTxs>40</NbOfTxs>", strings.Repeat(transaction, 40)), euroOptions)
}

func TestReadErrorIsNotTheEndOfTheFile(t *testing.T) {
	testReader.CheckReadError(t, "<Body>"+strings.Repeat(" ", 2*paymentfile.BufferSize)+"</Body>")
	_, err := IsXML(iotest.ErrReader(io.ErrClosedPipe))
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
