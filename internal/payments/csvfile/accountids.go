package csvfile

import (
	"io"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

var accountIDColumns = []column{accountColumns[accountColumn], currencyColumn}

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
		accountID := payment.NormalizeAccountID(r.values[accountColumn])
		if payment.HasWrongCheckDigits(accountID) {
			return &payment.FieldError{Field: "account", Problem: "is an IBAN with wrong check digits"}
		}
		accountIDs = append(accountIDs, accountID)
		return payment.ValidateAccountID(accountID)
	})
	return accountIDs, err
}
