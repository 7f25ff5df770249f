package paymentfile

import (
	"bufio"
	"io"
	"regexp"
	"slices"
	"strconv"

	"mirova.example/viewsync/payment"
)

const (
	idColumn = iota
	debtorColumn
	creditorColumn
	amountColumn
	referenceColumn
	currencyColumn
)

var paymentColumns = []column{
	idColumn:        {name: "id", aliases: []string{"paymentid"}},
	debtorColumn:    {name: "debtor", aliases: []string{"debtoraccount", "debtoriban"}},
	creditorColumn:  {name: "creditor", aliases: []string{"creditoraccount", "creditoriban"}},
	amountColumn:    {name: "amount", hasCurrency: true},
	referenceColumn: {name: "reference", isOptional: true},
	currencyColumn:  {name: "currency", aliases: []string{"ccy", "currencycode"}, isOptional: true},
}

func readPaymentsCSV(reader *bufio.Reader, options Options, visit func(Payment) error) error {
	h, err := findHeader(reader, paymentColumns)
	if err != nil {
		return err
	}
	if err := validatePaymentHeader(h, options.Currency); err != nil {
		return err
	}
	// Three decimal places are the plain form of such a currency, not a group of thousands.
	if options.DecimalSeparator == 0 && options.Currency.Exponent == 3 && h.separator == ',' {
		options.DecimalSeparator = '.'
	}
	return readRows(reader, h, paymentColumns, func(r row) error {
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
		if err := checkCurrency(r.values[currencyColumn], options.Currency); err != nil {
			return newError(r.line, "currency", "%v", err)
		}
		if transfer.Amount, err = parseAmount(r.values[amountColumn], options); err != nil {
			return newError(r.line, "amount", "%.40q: %v", r.values[amountColumn], err)
		}
		return visit(Payment{Transfer: transfer, Line: r.line})
	})
}

func validatePaymentHeader(h header, currency payment.Currency) error {
	_, headingCurrency := cutHeadingCurrency(h.headings[h.fieldIndexes[amountColumn]])
	if err := checkCurrency(headingCurrency, currency); err != nil {
		return newError(h.line, "amount", "column: %v", err)
	}
	for index, heading := range h.headings {
		if h.fieldIndexes[referenceColumn] < 0 && heading != "" && !slices.Contains(h.fieldIndexes, index) {
			return newError(h.line, "", "the header has no column reference but an unknown column %.40q; rename it, or add an empty column reference", heading)
		}
	}
	return nil
}

const (
	accountColumn = iota
	memberColumn
	balanceColumn
)

var accountColumns = []column{
	accountColumn: {name: "account", aliases: []string{"accountid", "iban"}},
	memberColumn:  {name: "member", aliases: []string{"memberid"}},
	balanceColumn: {name: "balance", aliases: []string{"openingbalance"}},
}

var totalLabelPattern = regexp.MustCompile(`(?i)^(grand )?(totals?|sum|summe|gesamt):?$`)

// ReadAccounts calls visit with each row of a CSV file with the columns account, member and balance,
// the balance in minor units. It stops at the first invalid content, with an *Error, or at the first
// error of visit. A *payment.FieldError of visit becomes an *Error that names the line.
func ReadAccounts(input io.Reader, visit func(payment.Account) error) error {
	reader := newTextReader(input)
	h, err := findHeader(reader, accountColumns)
	if err != nil {
		return err
	}
	var totalBalance int64
	return readRows(reader, h, accountColumns, func(r row) error {
		if err := r.refuseRoundedIDs(accountColumns, accountColumn); err != nil {
			return err
		}
		account := payment.Account{ID: normalizeAccountID(r.values[accountColumn])}
		err := payment.ValidateAccountID(account.ID)
		if err != nil {
			return err
		}
		if account.Member, err = strconv.Atoi(r.values[memberColumn]); err != nil {
			return newError(r.line, "member", "%.40q: not a member number", r.values[memberColumn])
		}
		if account.Balance, err = parseMinorUnits(r.values[balanceColumn]); err != nil {
			return newError(r.line, "balance", "%.40q: %v", r.values[balanceColumn], err)
		}
		if account.Balance == totalBalance && totalBalance > 0 && totalLabelPattern.MatchString(account.ID) {
			return newError(r.line, "account", "%q is the total of the rows above; delete the row, which would double the money", account.ID)
		}
		totalBalance += account.Balance
		return visit(account)
	})
}
