package paymentfile

import (
	"bufio"

	"mirova.example/viewsync/payment"
)

const (
	idColumn = iota
	debtorColumn
	creditorColumn
	amountColumn
	referenceColumn
)

var paymentColumns = []column{
	idColumn:        {name: "id", aliases: []string{"paymentid"}},
	debtorColumn:    {name: "debtor", aliases: []string{"debtoraccount", "debtoriban"}},
	creditorColumn:  {name: "creditor", aliases: []string{"creditoraccount", "creditoriban"}},
	amountColumn:    {name: "amount", hasCurrency: true},
	referenceColumn: {name: "reference", isOptional: true},
	currencyColumn,
}

func readPaymentsCSV(reader *bufio.Reader, options Options, visit func(Payment) error) error {
	h, err := findHeader(reader, paymentColumns)
	if err != nil {
		return err
	}
	if err := validatePaymentHeader(h); err != nil {
		return err
	}
	// Three decimal places are the plain form of such a currency, not a group of thousands.
	if options.DecimalSeparator == 0 && options.Currency.Exponent == 3 && h.separator == ',' {
		options.DecimalSeparator = '.'
	}
	return readRows(reader, h, paymentColumns, options.Currency, func(r row) error {
		if err := r.refuseRoundedIDs(paymentColumns, idColumn, debtorColumn, creditorColumn); err != nil {
			return err
		}
		transfer := payment.Transfer{
			ID:        r.values[idColumn],
			Debtor:    normalizeAccountID(r.values[debtorColumn]),
			Creditor:  normalizeAccountID(r.values[creditorColumn]),
			Reference: r.values[referenceColumn],
		}
		err := transfer.Validate()
		if err != nil {
			return err
		}
		if transfer.Amount, err = parseAmount(r.values[amountColumn], options); err != nil {
			return newError(r.line, "amount", "%.40q: %v", r.values[amountColumn], err)
		}
		return visit(Payment{Transfer: transfer, Line: r.line})
	})
}

func validatePaymentHeader(h header) error {
	for _, index := range h.listUnknownFields() {
		if heading := h.headings[index]; h.fieldIndexes[referenceColumn] < 0 && heading != "" && !currencyHeadingPattern.MatchString(heading) {
			return newError(h.line, "", "the header has no column reference but an unknown column %.40q; rename it, or add an empty column reference", heading)
		}
	}
	return nil
}
