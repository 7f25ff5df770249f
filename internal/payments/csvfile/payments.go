// Package csvfile reads payments and accounts from CSV as spreadsheets save it, and writes CSV that a spreadsheet
// opens safely. It streams, so memory does not grow with the number of rows.
package csvfile

import (
	"cmp"
	"io"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	idColumn = iota
	debtorColumn
	creditorColumn
	amountColumn
	referenceColumn
	dateColumn
	uetrColumn
	endToEndIDColumn
	instructionIDColumn
	transactionIDColumn
	creditorMemberColumn
	purposeColumn
	deadlineColumn
	acceptanceColumn
	_ // currencyColumn
	firstDetailColumn
	paymentColumnCount = firstDetailColumn + len(payment.DetailNames)
)

var paymentColumns = appendDetailColumns([]column{
	idColumn:             {name: "id", kind: kindIdentifier, aliases: []string{"paymentid"}, isComplete: isCompleteID},
	debtorColumn:         {name: "debtor", kind: kindIdentifier, aliases: []string{"debtoraccount", "debtoriban"}, isComplete: isCompleteAccount},
	creditorColumn:       {name: "creditor", kind: kindIdentifier, aliases: []string{"creditoraccount", "creditoriban"}, isComplete: isCompleteAccount},
	amountColumn:         {name: "amount", kind: kindNumber, hasCurrency: true, isComplete: isCompleteAmount},
	referenceColumn:      {name: "reference", kind: kindText, isOptional: true},
	dateColumn:           {name: "date", kind: kindIdentifier, aliases: []string{"settlementdate", "valuedate", "executiondate", "paymentdate", "intrbksttlmdt"}, isOptional: true, isComplete: isCompleteDate},
	uetrColumn:           {name: "uetr", kind: kindIdentifier, isOptional: true, isComplete: isPresent},
	endToEndIDColumn:     {name: "end_to_end_id", kind: kindIdentifier, isOptional: true},
	instructionIDColumn:  {name: "instruction_id", kind: kindIdentifier, aliases: []string{"instrid"}, isOptional: true},
	transactionIDColumn:  {name: "transaction_id", kind: kindIdentifier, aliases: []string{"txid"}, isOptional: true},
	creditorMemberColumn: {name: "expected_creditor_member", kind: kindIdentifier, aliases: []string{"creditormember"}, isOptional: true, isComplete: isCompleteInteger},
	purposeColumn:        {name: "purpose", isOptional: true, isComplete: isPresent},
	deadlineColumn:       {name: "expires_at", kind: kindIdentifier, isOptional: true, isComplete: isPresent},
	acceptanceColumn:     {name: "requires_acceptance", kind: kindIdentifier, isOptional: true, isComplete: isPresent},
	currencyColumn,
})

func appendDetailColumns(columns []column) []column {
	for _, name := range payment.DetailNames {
		columns = append(columns, column{name: name, kind: kindText, isOptional: true})
	}
	return columns
}

// ReadPayments calls visit with each payment of input, in file order. It stops at the first invalid content, with a
// *paymentfile.Error, or at the first error of visit. Read a file once to validate it before acting on any payment.
func ReadPayments(input io.Reader, options paymentfile.Options, visit func(paymentfile.Payment) error) error {
	reader := paymentfile.NewTextReader(input)
	h, err := findHeader(reader, paymentColumns)
	if err != nil {
		return err
	}
	// Three decimal places are the plain form of such a currency, not a group of thousands.
	if options.DecimalSeparator == 0 && options.Currency.Exponent == 3 && h.separator == ',' {
		options.DecimalSeparator = '.'
	}
	switch {
	case h.hasHeadings("entry", "balance"):
		return paymentfile.NewError(h.line, "", "the file is a statement, whose rows have settled and cannot be submitted")
	case h.hasHeadings("sequence", "index", "member"):
		return readExport(reader, h, options, visit)
	}
	if err := checkTitleUnit(h.titleRows, options.Currency, false); err != nil {
		return err
	}
	dates := paymentfile.DateParser{GetToday: options.GetToday}
	titleLine, titleError := findFutureDate(&dates, h.titleRows)
	hasVersion3Heading := h.hasHeadings(paymentColumns[creditorMemberColumn].name)
	return readRows(reader, h, paymentColumns, options, func(r row) error {
		if err := r.refuseRoundedIDs(paymentColumns, idColumn, debtorColumn, creditorColumn, endToEndIDColumn, instructionIDColumn, transactionIDColumn); err != nil {
			return err
		}
		if err := r.refuseFormattedID(); err != nil {
			return err
		}
		if r.values[debtorColumn] == "" && totalLabelPattern.MatchString(r.values[idColumn]) {
			return paymentfile.NewError(r.line, "debtor", "is empty; delete the row if it is a total")
		}
		if purpose := r.values[purposeColumn]; purpose != "" && !strings.EqualFold(purpose, payment.PurposePayment.String()) {
			return paymentfile.NewError(r.line, "purpose", "is %.40q, expected payment; send returns as pacs.004, or pass --ignore-column purpose if it only describes the payment", purpose)
		}
		transfer, err := r.parseTransfer(options, &dates)
		if err != nil {
			return err
		}
		if titleError != nil && transfer.Date == 0 {
			return paymentfile.NewError(titleLine, "", "the title has a date, and line %d has none: %v, or delete the title", r.line, titleError)
		}
		return visit(paymentfile.Payment{
			Transfer:          transfer,
			Line:              r.line,
			RepeatOnlyError:   paymentfile.CheckNewID(transfer.ID, r.line, "id"),
			MisreadID:         r.misreadID,
			HasVersion3Member: hasVersion3Heading && transfer.HasCreditorMember,
		})
	})
}

// parseTransfer reads the values of paymentColumns. It does not validate a return, which lacks its original.
func (r row) parseTransfer(options paymentfile.Options, dates *paymentfile.DateParser) (transfer payment.Transfer, err error) {
	transfer = payment.Transfer{
		ID: r.values[idColumn], Debtor: r.values[debtorColumn], Creditor: r.values[creditorColumn], Reference: r.values[referenceColumn],
		UETR: r.values[uetrColumn], EndToEndID: r.values[endToEndIDColumn],
		InstructionID: r.values[instructionIDColumn], TransactionID: r.values[transactionIDColumn],
	}
	for index, text := range transfer.ListFields() {
		*text = r.values[firstDetailColumn+index]
	}
	transfer.ExpiresAt, err = payment.ParseDeadline(r.values[deadlineColumn])
	if err != nil {
		return transfer, err
	}
	transfer.RequiresAcceptance, err = paymentfile.ParseRequiresAcceptance(r.values[acceptanceColumn])
	if err != nil {
		return transfer, err
	}
	transfer.Purpose, err = payment.ParsePurpose(strings.ToLower(r.values[purposeColumn]))
	if err = cmp.Or(err, paymentfile.SetCreditorMember(&transfer, r.values[creditorMemberColumn])); err == nil && transfer.Purpose != payment.PurposeReturn {
		err = transfer.Validate()
	}
	if err != nil {
		return transfer, err
	}
	if transfer.Date, err = dates.ParseSettlementDate(r.values[dateColumn]); err != nil {
		return transfer, paymentfile.NewError(r.line, "date", "%v", err)
	}
	if transfer.Amount, err = parseAmount(r.values[amountColumn], options); err != nil {
		return transfer, paymentfile.NewError(r.line, "amount", "%.40q: %v", r.values[amountColumn], err)
	}
	return transfer, nil
}
