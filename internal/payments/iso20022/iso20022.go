// Package iso20022 reads and writes pacs.008, pacs.004 and pacs.002 messages, and reads pacs.028. It streams payments, so
// memory does not grow with their number.
package iso20022

import (
	"bytes"
	"errors"
	"io"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// IsXML reports whether the text of input begins with a tag. It consumes the beginning of input.
func IsXML(input io.Reader) (bool, error) {
	start, err := paymentfile.NewTextReader(input).Peek(paymentfile.BufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	return bytes.HasPrefix(bytes.TrimSpace(start), []byte("<")), nil
}

// ReadPayments calls visit with each transaction of the pacs.008 and pacs.004 messages in input, in file order. It
// stops at the first invalid content, with a *paymentfile.Error, or at the first error of visit. Totals are checked
// after the payments that they cover, so read a file once to validate it before acting on any payment.
func ReadPayments(input io.Reader, options paymentfile.Options, visit func(paymentfile.Payment) error) error {
	if options.DecimalSeparator == ',' {
		return paymentfile.NewError(1, "", "the decimal separator ',' applies only to CSV; amounts in XML have a point")
	}
	reader := newPacsReader(input, options, &transferLayout, &returnLayout)
	reader.visit = visit
	return reader.readMessages(options)
}

func newPacsReader(input io.Reader, options paymentfile.Options, expectedLayouts ...*messageLayout) *pacsReader {
	return &pacsReader{
		expectedLayouts: expectedLayouts, layout: expectedLayouts[0], documents: newDocumentReader(paymentfile.NewTextReader(input)),
		currency: options.Currency, dates: paymentfile.DateParser{GetToday: options.GetToday},
		shortensReferences: options.ShortensReferences, carriesDetails: options.CarriesDetails, instantTimeout: options.InstantTimeout,
	}
}

// readMessages reads the whole input. Every type of message passes the same elementChecker.
func (r *pacsReader) readMessages(options paymentfile.Options) error {
	checker := newElementChecker(r, options)
	if err := walkXML(r.documents, checker); err != nil {
		return err
	}
	if r.messageCount == 0 && r.references == nil {
		return paymentfile.NewError(1, "", "the XML has no element %s, expected a pacs.008 message, or %s of pacs.004", transferLayout.element, returnLayout.element)
	}
	return checker.envelope.endFile()
}
