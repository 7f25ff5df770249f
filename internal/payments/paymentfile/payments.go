package paymentfile

import (
	"bufio"
	"cmp"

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
)

var paymentColumns = []column{
	idColumn:             {name: "id", aliases: []string{"paymentid"}},
	debtorColumn:         {name: "debtor", aliases: []string{"debtoraccount", "debtoriban"}},
	creditorColumn:       {name: "creditor", aliases: []string{"creditoraccount", "creditoriban"}},
	amountColumn:         {name: "amount", hasCurrency: true},
	referenceColumn:      {name: "reference", isOptional: true},
	dateColumn:           {name: "date", aliases: []string{"settlementdate", "valuedate", "executiondate", "paymentdate", "intrbksttlmdt"}, isOptional: true},
	uetrColumn:           {name: "uetr", isOptional: true},
	endToEndIDColumn:     {name: "end_to_end_id", aliases: []string{"endtoendid"}, isOptional: true},
	instructionIDColumn:  {name: "instruction_id", aliases: []string{"instructionid", "instrid"}, isOptional: true},
	transactionIDColumn:  {name: "transaction_id", aliases: []string{"transactionid", "txid"}, isOptional: true},
	creditorMemberColumn: {name: "creditor_member", aliases: []string{"creditormember"}, isOptional: true},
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
	dates := dateParser{today: options.Today, getToday: options.GetToday}
	return readRows(reader, h, paymentColumns, options.Currency, func(r row) error {
		if err := r.refuseRoundedIDs(paymentColumns, idColumn, debtorColumn, creditorColumn, endToEndIDColumn, instructionIDColumn, transactionIDColumn); err != nil {
			return err
		}
		if r.values[debtorColumn] == "" && totalLabelPattern.MatchString(r.values[idColumn]) {
			return newError(r.line, "debtor", "is empty; delete the row if it is a total")
		}
		transfer := payment.Transfer{
			ID: r.values[idColumn], Debtor: r.values[debtorColumn], Creditor: r.values[creditorColumn], Reference: r.values[referenceColumn],
			UETR: r.values[uetrColumn], EndToEndID: r.values[endToEndIDColumn],
			InstructionID: r.values[instructionIDColumn], TransactionID: r.values[transactionIDColumn],
		}
		err := cmp.Or(setCreditorMember(&transfer, r.values[creditorMemberColumn]), transfer.Validate())
		if err != nil {
			return err
		}
		if transfer.Date, err = dates.parseSettlementDate(r.values[dateColumn]); err != nil {
			return newError(r.line, "date", "%v", err)
		}
		if transfer.Amount, err = parseAmount(r.values[amountColumn], options); err != nil {
			return newError(r.line, "amount", "%.40q: %v", r.values[amountColumn], err)
		}
		return visit(Payment{Transfer: transfer, Line: r.line})
	})
}

// setCreditorMember leaves transfer unchanged if text is empty. An error is a *payment.FieldError.
func setCreditorMember(transfer *payment.Transfer, text string) error {
	if text == "" {
		return nil
	}
	member, err := parseMemberNumber(text)
	if err != nil {
		return &payment.FieldError{Field: "creditor_member", Problem: "is not a member number"}
	}
	transfer.CreditorMember, transfer.HasCreditorMember = member, true
	return nil
}

func validatePaymentHeader(h header) error {
	for _, index := range h.listUnknownFields() {
		if heading := h.headings[index]; h.fieldIndexes[referenceColumn] < 0 && heading != "" && !currencyHeadingPattern.MatchString(heading) {
			return newError(h.line, "", "the header has no column reference but an unknown column %.40q; rename it, or add an empty column reference", heading)
		}
	}
	return nil
}
