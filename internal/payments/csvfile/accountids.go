package csvfile

import (
	"io"
	"regexp"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

var accountIDColumns = []column{
	{name: "account", kind: kindIdentifier, aliases: accountColumns[accountColumn].aliases, isComplete: isCompleteNewAccount},
	currencyColumn,
}

// ReadAccountIDs returns the normalized IDs of a CSV file with the column account, or the first error in it. It uses
// Currency and IgnoredColumns of options.
func ReadAccountIDs(input io.Reader, options AccountOptions) (accountIDs []string, _ error) {
	reader := paymentfile.NewTextReader(input)
	h, err := findHeader(reader, accountIDColumns)
	if err != nil {
		return nil, err
	}
	rowOptions := paymentfile.Options{IgnoredColumns: options.IgnoredColumns, Currency: options.Currency}
	err = readRows(reader, h, accountIDColumns, rowOptions, func(r row) error {
		if err := r.refuseRoundedIDs(accountIDColumns, accountColumn); err != nil {
			return err
		}
		if err := r.refuseOtherThanAccount(h.headings[h.fieldIndexes[accountColumn]]); err != nil {
			return err
		}
		accountID := payment.NormalizeAccountID(r.values[accountColumn])
		if payment.HasWrongCheckDigits(accountID) {
			return &payment.FieldError{Field: "account", Problem: "is an IBAN with wrong check digits"}
		}
		accountIDs = append(accountIDs, accountID)
		return payment.ValidateAccountID(accountID)
	})
	return accountIDs, err
}

// footerPattern matches what database clients print below a heading or a result, such as "(3 rows)", and a Markdown fence.
var footerPattern = regexp.MustCompile(`(?i)^(?:[-=+: ]+|[\x60~]{3}.*|\(?\d+ (?:rows?|row\(s\)|records?|accounts?|zeilen?)\b.*|(?:grand )?(?:totals?|sum|count)[: ]+\d+)$`)

// refuseOtherThanAccount refuses a row that is no account. A file of one column has no other field that would show that.
func (r row) refuseOtherThanAccount(heading string) error {
	value := r.values[accountColumn]
	var kind string
	switch {
	case value == "":
		return nil
	case strings.EqualFold(value, heading):
		kind = "a repeated heading"
	case payment.IsMissingValueMarker(value):
		kind = "the marker of a missing value"
	case footerPattern.MatchString(value) || totalLabelPattern.MatchString(value):
		kind = "a line of a report's layout"
	default:
		return nil
	}
	return paymentfile.NewError(r.line, "account", "%.40q looks like %s; delete the row, or open such an account with \"viewsync accounts open\"", value, kind)
}
