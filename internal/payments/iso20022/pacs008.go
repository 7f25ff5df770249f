package iso20022

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	// maxFieldSize bounds the text of an element that is read; any valid value is shorter.
	maxFieldSize = 4 * payment.MaxReferenceLength
	// maxRemittanceSize bounds the joined text of a transaction's remittance elements.
	maxRemittanceSize = 16 << 10
	// placeholderID stands for an identifier that the sender does not have.
	placeholderID = "NOTPROVIDED"
	// instantInstrument is the LclInstrm/Cd of an instant payment.
	instantInstrument = "INST"
)

// The elements that are read. Those from instructionIDField on belong to one transaction.
const (
	messageIDField = iota
	transactionCountField
	controlSumField
	totalAmountField
	groupDateField
	deadlineField
	groupInstrumentField
	instructionIDField
	endToEndIDField
	transactionIDField
	uetrField
	amountField
	debtorIBANField
	debtorOtherField
	creditorIBANField
	creditorOtherField
	unstructuredField
	creditorReferenceField
	dateField
	clearingSystemField
	creditorMemberField
	instrumentField
	acceptanceTimeField
	returnIDField
	positionField
	originalAmountField
	returnReasonField
	otherReasonField
	originalDateField
	// The fields below repeat or complete the description of a return's original.
	referenceAmountField
	referenceDateField
	originalDebtorIBANField
	originalDebtorOtherField
	originalCreditorIBANField
	originalCreditorOtherField
	originalUnstructuredField
	originalCreditorReferenceField
	payerClearingSystemField
	payerMemberField
	payeeClearingSystemField
	payeeMemberField
	partyClearingSystemField
	partyMemberField
	payerPartyClearingSystemField
	payerPartyMemberField
	payeePartyClearingSystemField
	payeePartyMemberField
	fieldCount
)

// messageLayout describes one type of message. fieldPaths are relative to element.
type messageLayout struct {
	name, element, transactionElement string
	fieldPaths                        [fieldCount][]string
}

// findField returns the index of the field with relativePath, or -1.
func (l *messageLayout) findField(relativePath []string) int {
	return slices.IndexFunc(l.fieldPaths[:], func(fieldPath []string) bool { return slices.Equal(fieldPath, relativePath) })
}

var transferLayout = messageLayout{name: "pacs.008", element: "FIToFICstmrCdtTrf", transactionElement: "CdtTrfTxInf", fieldPaths: [fieldCount][]string{
	messageIDField:         {"GrpHdr", "MsgId"},
	transactionCountField:  {"GrpHdr", "NbOfTxs"},
	controlSumField:        {"GrpHdr", "CtrlSum"},
	totalAmountField:       {"GrpHdr", "TtlIntrBkSttlmAmt"},
	instructionIDField:     {"CdtTrfTxInf", "PmtId", "InstrId"},
	endToEndIDField:        {"CdtTrfTxInf", "PmtId", "EndToEndId"},
	transactionIDField:     {"CdtTrfTxInf", "PmtId", "TxId"},
	uetrField:              {"CdtTrfTxInf", "PmtId", "UETR"},
	amountField:            {"CdtTrfTxInf", "IntrBkSttlmAmt"},
	debtorIBANField:        {"CdtTrfTxInf", "DbtrAcct", "Id", "IBAN"},
	debtorOtherField:       {"CdtTrfTxInf", "DbtrAcct", "Id", "Othr", "Id"},
	creditorIBANField:      {"CdtTrfTxInf", "CdtrAcct", "Id", "IBAN"},
	creditorOtherField:     {"CdtTrfTxInf", "CdtrAcct", "Id", "Othr", "Id"},
	unstructuredField:      {"CdtTrfTxInf", "RmtInf", "Ustrd"},
	creditorReferenceField: {"CdtTrfTxInf", "RmtInf", "Strd", "CdtrRefInf", "Ref"},
	groupDateField:         {"GrpHdr", "IntrBkSttlmDt"},
	deadlineField:          {"GrpHdr", "XpryDtTm"},
	groupInstrumentField:   {"GrpHdr", "PmtTpInf", "LclInstrm", "Cd"},
	instrumentField:        {"CdtTrfTxInf", "PmtTpInf", "LclInstrm", "Cd"},
	acceptanceTimeField:    {"CdtTrfTxInf", "AccptncDtTm"},
	dateField:              {"CdtTrfTxInf", "IntrBkSttlmDt"},
	clearingSystemField:    {"CdtTrfTxInf", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
	creditorMemberField:    {"CdtTrfTxInf", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
}}

var messageNamePattern = regexp.MustCompile(`pacs\.00[48]\.[0-9]{3}\.[0-9]{2}$`)

// xmlField is the value of an element. Its line is zero if the element is absent.
type xmlField struct {
	name string
	text string
	line int
	// markup is the result of getElementMarkup.
	markup string
	// isUnqualifiedMember marks an MmbId in OrgnlTxRef that is a member number although it has no ClrSysId.
	isUnqualifiedMember bool
}

// pacsReader finds pacs.008 and pacs.004 messages in any envelope.
type pacsReader struct {
	documents          *documentReader
	currency           payment.Currency
	dates              paymentfile.DateParser
	visit              func(paymentfile.Payment) error
	shortensReferences bool
	carriesDetails     func() (bool, error)
	instantTimeout     time.Duration

	layout       *messageLayout
	messageName  string
	messageCount int
	// messageDepth is the length of the path of the open message, or zero.
	messageDepth     int
	fields           [fieldCount]xmlField
	details          detailFields
	transactionLine  int
	transactionCount int
	totalAmount      int64
	// hasUnreadRemittance means that the open transaction has text in RmtInf that belongs to no field.
	hasUnreadRemittance bool
}

func (r *pacsReader) startElement(path []string, attributes []xml.Attr, line int) error {
	name := path[len(path)-1]
	switch {
	case name == r.layout.transactionElement && r.messageDepth > 0 && len(path) == r.messageDepth+1:
		clear(r.fields[instructionIDField:])
		r.details = detailFields{}
		r.transactionLine, r.hasUnreadRemittance = line, false
	case name == r.layout.transactionElement:
		return paymentfile.NewError(line, name, "is not directly inside %s, expected a %s message", r.layout.element, r.layout.name)
	case r.messageDepth == 0:
		for _, attribute := range attributes {
			if attribute.Name.Space == "xmlns" || attribute.Name.Local == "xmlns" {
				r.messageName = cmp.Or(messageNamePattern.FindString(attribute.Value), r.messageName)
			}
		}
		r.startMessage(path)
	case slices.Equal(path[r.messageDepth:], r.layout.fieldPaths[amountField]), slices.Equal(path[r.messageDepth:], r.layout.fieldPaths[totalAmountField]),
		slices.Equal(path[r.messageDepth:], r.layout.fieldPaths[originalAmountField]), slices.Equal(path[r.messageDepth:], r.layout.fieldPaths[referenceAmountField]):
		index := slices.IndexFunc(attributes, func(attribute xml.Attr) bool { return attribute.Name.Local == "Ccy" })
		if index < 0 {
			return paymentfile.NewError(line, name, "has no attribute Ccy, expected %s", r.currency.Code)
		}
		if actual := attributes[index].Value; actual != r.currency.Code {
			return paymentfile.NewError(line, name, "has currency %.40q, expected the cluster's currency %s", actual, r.currency.Code)
		}
	}
	return nil
}

// startMessage does nothing unless path ends with the element of a message.
func (r *pacsReader) startMessage(path []string) {
	for _, layout := range []*messageLayout{&transferLayout, &returnLayout} {
		if path[len(path)-1] != layout.element {
			continue
		}
		clear(r.fields[:])
		r.layout, r.messageDepth, r.transactionCount, r.totalAmount = layout, len(path), 0, 0
		if r.messageCount++; !strings.HasPrefix(r.messageName, layout.name) {
			r.messageName = layout.name
		}
	}
}

func (r *pacsReader) endElement(path []string, text []byte, line int) error {
	if r.messageDepth == 0 {
		return nil
	}
	relativePath := path[r.messageDepth:]
	if len(relativePath) == 0 {
		r.messageDepth = 0
		return r.checkTotals(line)
	}
	if len(relativePath) == 1 && relativePath[0] == r.layout.transactionElement {
		return r.completeTransaction()
	}
	index := r.layout.findField(relativePath)
	if index < 0 {
		if relativePath[0] == transferLayout.transactionElement {
			r.details.addElement(relativePath[1:], text, line)
		}
		// CdtrRefInf/Tp only classifies the reference.
		isRemittance := len(relativePath) > 1 && relativePath[1] == "RmtInf" && !slices.Contains(relativePath, "CdtrRefInf")
		r.hasUnreadRemittance = r.hasUnreadRemittance || isRemittance && len(bytes.TrimSpace(text)) > 0
		return nil
	}
	field, value := &r.fields[index], string(bytes.TrimSpace(text))
	isRemittance := index == unstructuredField || index == creditorReferenceField || index == originalUnstructuredField || index == originalCreditorReferenceField
	if isRemittance && strings.ContainsAny(value, "\t\r\n") {
		value = paymentfile.NormalizeSpaces(value)
	}
	switch {
	case len(value) > maxFieldSize:
		return paymentfile.NewError(line, strings.Join(relativePath[1:], "/"), "has more than %d bytes", maxFieldSize)
	case (index == groupDateField || index == deadlineField || index == groupInstrumentField) && r.transactionCount > 0:
		return paymentfile.NewError(line, strings.Join(relativePath, "/"), "comes after a transaction that it applies to")
	case field.line == 0:
		*field = xmlField{name: strings.Join(relativePath[1:], "/"), text: value, line: line, markup: r.documents.getElementMarkup()}
	case index == returnReasonField || index == otherReasonField: // A return keeps its first reason.
	case !isRemittance:
		return paymentfile.NewError(line, field.name, "is repeated; the first is on line %d", field.line)
	case len(field.text)+len(value) > maxRemittanceSize:
		return paymentfile.NewError(line, field.name, "has more than %d bytes in all", maxRemittanceSize)
	case value != "":
		field.text = strings.TrimSpace(field.text + " " + value)
	}
	return nil
}

// chooseField returns the first of the fields that has a value, or an empty one called name.
func (r *pacsReader) chooseField(name string, indexes ...int) xmlField {
	for _, index := range indexes {
		if text := r.fields[index].text; text != "" && (index > uetrField || !strings.EqualFold(text, placeholderID)) {
			return r.fields[index]
		}
	}
	return xmlField{name: name, line: r.transactionLine}
}

// shortenText returns text if it has at most maxLength characters. Otherwise it replaces the end with
// "+" and a hash of the whole, so that different texts stay different.
func shortenText(text string, maxLength int) string {
	const hashSize = 8
	if utf8.RuneCountInString(text) <= maxLength {
		return text
	}
	hash := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%.*s+%x", maxLength-1-2*hashSize, text, hash[:hashSize])
}

func (r *pacsReader) checkReferenceLength(reference xmlField) error {
	if length := utf8.RuneCountInString(reference.text); length > payment.MaxReferenceLength && !r.shortensReferences {
		return paymentfile.NewError(reference.line, reference.name, "has %d characters, of which the payee would get at most %d; to pay with a shortened text, pass --shorten-references",
			length, payment.MaxReferenceLength)
	}
	return nil
}

func (r *pacsReader) getSecondaryID(index int) string { return r.chooseField("", index).text }

// newPayment returns the open transaction without its amount and date.
func (r *pacsReader) newPayment() (paymentfile.Payment, error) {
	// EndToEndId comes last because the customer chooses it, so it need not be unique.
	id := r.chooseField("PmtId/TxId", transactionIDField, uetrField, instructionIDField, endToEndIDField)
	debtor := r.chooseField("DbtrAcct/Id", debtorIBANField, debtorOtherField)
	creditor := r.chooseField("CdtrAcct/Id", creditorIBANField, creditorOtherField)
	reference := r.chooseField("RmtInf", unstructuredField, creditorReferenceField)
	transfer := payment.Transfer{
		ID: id.text, Debtor: debtor.text, Creditor: creditor.text, Reference: shortenText(reference.text, payment.MaxReferenceLength),
		UETR: r.getSecondaryID(uetrField), EndToEndID: r.getSecondaryID(endToEndIDField),
		InstructionID: r.getSecondaryID(instructionIDField), TransactionID: r.getSecondaryID(transactionIDField),
	}
	err := cmp.Or(transfer.Validate(), r.readCreditorMember(&transfer), r.readDeadline(&transfer))
	if fieldError, ok := errors.AsType[*payment.FieldError](err); ok {
		return paymentfile.Payment{}, locateFieldError(fieldError, map[string]xmlField{
			"id": id, "debtor": debtor, "creditor": creditor, "reference": reference, "uetr": r.fields[uetrField],
			"end_to_end_id": r.fields[endToEndIDField], "instruction_id": r.fields[instructionIDField],
			"transaction_id": r.fields[transactionIDField], "creditor_member": r.fields[creditorMemberField], "expires_at": r.fields[deadlineField],
		})
	}
	if err := cmp.Or(err, r.checkReferenceLength(reference)); err != nil {
		return paymentfile.Payment{}, err
	}
	hasOmittedDetails, err := r.readDetails(&transfer)
	if err != nil {
		return paymentfile.Payment{}, err
	}
	isShortened := transfer.Reference != reference.text || !strings.Contains(reference.text, r.fields[creditorReferenceField].text) || r.hasUnreadRemittance
	row := paymentfile.Payment{Transfer: transfer, Line: r.transactionLine, HasShortenedReference: isShortened, Original: paymentfile.OriginalIDs{
		MessageID:     r.fields[messageIDField].text,
		MessageName:   r.messageName,
		InstructionID: r.fields[instructionIDField].text,
		EndToEndID:    r.fields[endToEndIDField].text,
		TransactionID: r.fields[transactionIDField].text,
		UETR:          r.fields[uetrField].text,
	}}
	row.HasOmittedDetails = hasOmittedDetails
	row.RepeatOnlyError = paymentfile.CheckNewID(id.text, id.line, id.name)
	r.documents.setMisreadIDs(&row, id.markup, func(text string) string { return text })
	return row, nil
}

func (r *pacsReader) readCreditorMember(transfer *payment.Transfer) error {
	if !strings.EqualFold(r.fields[clearingSystemField].text, clearingSystemName) {
		return nil
	}
	return paymentfile.SetCreditorMember(transfer, r.fields[creditorMemberField].text)
}

// readDeadline also makes an instant payment with a deadline require acceptance.
func (r *pacsReader) readDeadline(transfer *payment.Transfer) (err error) {
	isInstant := r.chooseField("", instrumentField, groupInstrumentField).text == instantInstrument
	transfer.ExpiresAt, err = payment.ParseDeadline(r.fields[deadlineField].text)
	if err == nil && transfer.ExpiresAt == 0 && isInstant && r.instantTimeout > 0 {
		field := r.chooseField("AccptncDtTm", acceptanceTimeField)
		start, err := payment.ParseDeadline(field.text)
		transfer.ExpiresAt = start + payment.Deadline(r.instantTimeout.Milliseconds())
		// The sum may be after the latest valid deadline.
		_, rangeError := payment.ParseDeadline(transfer.ExpiresAt.String())
		if err != nil || start == 0 || rangeError != nil {
			return paymentfile.NewError(field.line, field.name, "is %.40q, expected the time with a zone at which the timeout of an instant payment begins", field.text)
		}
	}
	transfer.RequiresAcceptance = isInstant && transfer.ExpiresAt != 0
	return err
}

func locateFieldError(cause *payment.FieldError, fields map[string]xmlField) error {
	field := fields[cause.Field]
	if field.text == "" {
		return paymentfile.NewError(field.line, field.name, "is missing")
	}
	return paymentfile.NewError(field.line, field.name, "%s", cause.Problem)
}

func (r *pacsReader) completeTransaction() error {
	newTransaction := r.newPayment
	if r.layout == &returnLayout {
		newTransaction = r.newReturn
	}
	completed, err := newTransaction()
	if err != nil {
		return err
	}
	amount, date := r.chooseField(r.layout.fieldPaths[amountField][1], amountField), r.chooseField("", dateField, groupDateField)
	if completed.Amount, err = r.parseAmountField(amount); err != nil {
		return err
	}
	if completed.Amount < 0 || completed.Amount > math.MaxInt64-r.totalAmount {
		return paymentfile.NewError(amount.line, amount.name, "is negative or takes the message's total beyond 64-bit minor units")
	}
	if completed.Date, err = r.dates.ParseSettlementDate(date.text); err != nil {
		return paymentfile.NewError(date.line, date.name, "%v", err)
	}
	if completed.Return != nil {
		completed.Return.Amount, completed.Return.Date = completed.Amount, completed.Date
	}
	r.transactionCount++
	r.totalAmount += completed.Amount
	return r.visit(completed)
}

func (r *pacsReader) parseAmountField(field xmlField) (int64, error) {
	amount, err := r.currency.ParseAmount(strings.TrimPrefix(field.text, "+"))
	if err != nil {
		return 0, paymentfile.NewError(field.line, field.name, "%.40q: %v", field.text, err)
	}
	return amount, nil
}

func (r *pacsReader) checkTotals(endLine int) error {
	if r.layout == &returnLayout && r.transactionCount == 0 {
		return paymentfile.NewError(endLine, r.layout.transactionElement, "is missing; the return of a whole group must list each payment")
	}
	declaredCount := r.fields[transactionCountField]
	if declaredCount.line == 0 {
		return paymentfile.NewError(endLine, "GrpHdr/NbOfTxs", "is missing")
	}
	if count, err := strconv.Atoi(declaredCount.text); err != nil || count != r.transactionCount {
		return paymentfile.NewError(declaredCount.line, declaredCount.name, "is %.40q, but the message has %d transactions", declaredCount.text, r.transactionCount)
	}
	for _, field := range []xmlField{r.fields[controlSumField], r.fields[totalAmountField]} {
		if field.line == 0 {
			continue
		}
		total, err := r.parseAmountField(field)
		if err != nil {
			return err
		}
		if total != r.totalAmount {
			return paymentfile.NewError(field.line, field.name, "is %s, but the transactions add up to %s", r.currency.FormatAmount(total), r.currency.FormatAmount(r.totalAmount))
		}
	}
	return nil
}
