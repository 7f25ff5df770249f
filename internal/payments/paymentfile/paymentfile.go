// Package paymentfile holds what the file formats in csvfile and iso20022 share: the payment that a reader
// returns, its options and errors, and the decoding of text and dates.
package paymentfile

import (
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Error describes invalid content of a file.
type Error struct {
	// Line counts from 1.
	Line int
	// Field is a column or an XML element. It is empty if the problem is not in one field.
	Field string
	// Problem completes a sentence that begins with Field.
	Problem string
}

func (err *Error) Error() string {
	if err.Field == "" {
		return fmt.Sprintf("line %d: %s", err.Line, err.Problem)
	}
	return fmt.Sprintf("line %d: %s %s", err.Line, err.Field, err.Problem)
}

func NewError(line int, field, format string, arguments ...any) error {
	return &Error{Line: line, Field: field, Problem: fmt.Sprintf(format, arguments...)}
}

// LocateError adds line to a *payment.FieldError and returns any other error as it is.
func LocateError(err error, line int) error {
	if fieldError, ok := errors.AsType[*payment.FieldError](err); ok {
		return &Error{Line: line, Field: fieldError.Field, Problem: fieldError.Problem}
	}
	return err
}

// Payment is a transfer from a file. Its text fields are valid. Its amount may be zero or negative,
// which the ledger rejects.
type Payment struct {
	payment.Transfer
	// Return is set for a transaction of pacs.004. Transfer then has only its ID, amount and date.
	Return *payment.Return
	// Line is the line at which the payment begins.
	Line int
	// RepeatOnlyError is an *Error if ID fails payment.ValidateNewPaymentID, if the payee would not get an element that is meant for it,
	// or if an instant payment has no deadline. The payment may then be sent only as a repeat of one that is saved under exactly that ID.
	RepeatOnlyError error
	// ExportedPosition is set for a row of an export, which may have any purpose. A return then lacks its original.
	ExportedPosition api.Position
	// IsSealed marks a row of an export whose author could not open the payment's private details.
	IsSealed bool
	// Original is zero for a payment from a CSV file.
	Original OriginalIDs
	// HasShortenedReference means that the reference lacks a part of the remittance information.
	HasShortenedReference bool
	// HasOmittedDetails means that the payment lacks the parties of its message. See Options.CarriesDetails.
	HasOmittedDetails bool
	// HasVersion3Member means that CreditorMember is under a heading that a program of protocol version 2 ignored.
	HasVersion3Member bool
	// MisreadID is the ID that a program before protocol version 4 read from the same file. It is empty if that equals ID.
	MisreadID string
	// MisreadIDCandidates are the IDs that such a program read if further XML documents preceded this one, all in
	// Windows-1252 or all in the last encoding that the file has declared. Each ends with a newline.
	MisreadIDCandidates string
}

// ToAPI returns the JSON form in which p is submitted.
func (p *Payment) ToAPI(currency payment.Currency) api.Payment {
	if p.Return != nil {
		return api.NewReturn(p.Return, currency)
	}
	return api.NewPayment(p.Transfer, currency)
}

// OriginalIDs are the identifiers in a pacs.008 message that a status report repeats.
type OriginalIDs struct {
	MessageID     string
	MessageName   string
	InstructionID string
	EndToEndID    string
	TransactionID string
	UETR          string
}

// Options describes who submits a file, and how to read it.
type Options struct {
	ClusterID protocol.Hash
	Member    int
	// IgnoredColumns and IgnoredElements name the CSV headings, in any case, and the XML elements that are not read.
	// Any other that the reader does not know is refused. An element's name may follow that of its parent, as in Dbtr/Id.
	IgnoredColumns, IgnoredElements []string
	// Currency is the cluster's currency. Any other is refused.
	Currency payment.Currency
	// DecimalSeparator is '.' or ',' for a CSV file. If it is zero, either is accepted, and an amount
	// that could be read both ways, such as 1,234, is refused.
	DecimalSeparator byte
	// ShortensReferences accepts remittance text above payment.MaxReferenceLength, of which the payee gets only a part.
	ShortensReferences bool
	// InstantTimeout, unless it is 0, gives an instant payment of pacs.008 without XpryDtTm a deadline that long after AccptncDtTm.
	InstantTimeout time.Duration
	// ExpectedCount and ExpectedSum are nil, or the number of payments and the sum of their amounts in minor units,
	// which the caller compares with what it has read. A reader skips the checks for damage that they make needless.
	ExpectedCount *int
	ExpectedSum   *int64
	// GetToday returns the business day. A later settlement date is refused. It is called only for a file with a date.
	GetToday func() (payment.Date, error)
	// CarriesDetails reports whether the cluster has reached payment.CompactVersion. Otherwise the parties of a pacs.008 are
	// not read. It is called only for a message that has some.
	CarriesDetails func() (bool, error)
}
