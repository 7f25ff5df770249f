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
	// The fields below belong to a transaction or a group of pacs.002 or pacs.028.
	originalMessageIDField
	originalMessageNameField
	statusField
	groupMessageIDField
	groupMessageNameField
	groupStatusField
	groupReasonField
	groupOtherReasonField
	groupCountField
	groupSumField
	detailedCountField
	detailedStatusField
	fieldCount
)

// messageLayout describes one type of message. fieldPaths are relative to element.
type messageLayout struct {
	name, element, transactionElement string
	// groupElement describes the original message in a pacs.002 or pacs.028.
	groupElement string
	fieldPaths   [fieldCount][]string
}

// messageLayouts lists every type of message that is read.
var messageLayouts = []*messageLayout{&transferLayout, &returnLayout, &statusReportLayout, &statusRequestLayout}

func (l *messageLayout) isTransactionOrGroup(relativePath []string) bool {
	return len(relativePath) == 1 && (relativePath[0] == l.transactionElement || relativePath[0] == l.groupElement)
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
	// joined holds text once that has several parts, so that a further part copies no earlier one.
	joined *strings.Builder
	// markup is the result of getElementMarkup.
	markup string
	// isUnqualifiedMember marks an MmbId in OrgnlTxRef that is a member number although it has no ClrSysId.
	isUnqualifiedMember bool
}

// appendText adds value to text, after separator unless one of the two is empty.
func (f *xmlField) appendText(separator, value string) {
	if f.text == "" || value == "" {
		f.text += value
		return
	}
	if f.joined == nil {
		f.joined = &strings.Builder{}
		f.joined.WriteString(f.text)
	}
	f.joined.WriteString(separator)
	f.joined.WriteString(value)
	f.text = f.joined.String()
}

// pacsReader finds the messages with expectedLayouts in any envelope.
type pacsReader struct {
	expectedLayouts []*messageLayout
	// references is nil for pacs.008 and pacs.004, whose transactions go to visit.
	references *referenceList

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
	// unreadRemittance is the first element in RmtInf of the open transaction whose text belongs to no field.
	unreadRemittance xmlField
}

func (r *pacsReader) startElement(path []string, attributes []xml.Attr, line int) error {
	name := path[len(path)-1]
	switch {
	case r.messageDepth > 0 && r.layout.isTransactionOrGroup(path[r.messageDepth:]):
		clear(r.fields[instructionIDField:])
		r.details = detailFields{}
		r.transactionLine = line
		r.unreadRemittance = xmlField{}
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
		return r.checkCurrency(name, attributes, line)
	}
	return nil
}

// checkCurrency checks every attribute Ccy of the amount with name. Only an amount that moves no money may have none.
func (r *pacsReader) checkCurrency(name string, attributes []xml.Attr, line int) error {
	hasCurrency := false
	for _, attribute := range attributes {
		if attribute.Name.Local != "Ccy" || attribute.Name.Space == "xmlns" {
			continue
		}
		if attribute.Value != r.currency.Code {
			return paymentfile.NewError(line, name, "has currency %.40q, expected the cluster's currency %s", attribute.Value, r.currency.Code)
		}
		hasCurrency = true
	}
	if !hasCurrency && r.references == nil {
		return paymentfile.NewError(line, name, "has no attribute Ccy, expected %s", r.currency.Code)
	}
	return nil
}

// startMessage does nothing unless path ends with the element of a message.
func (r *pacsReader) startMessage(path []string) {
	// A pacs.002 or pacs.028 comes alone, so a second one is refused as a part of the envelope.
	if r.references != nil && r.messageCount > 0 {
		return
	}
	for _, layout := range r.expectedLayouts {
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
	if r.layout.isTransactionOrGroup(relativePath) {
		if r.references != nil {
			return r.completeReference(relativePath[0])
		}
		return r.completeTransaction()
	}
	index := r.layout.findField(relativePath)
	if index < 0 {
		r.addOtherElement(relativePath, text, line)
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
	case slices.Contains([]int{returnReasonField, otherReasonField, groupReasonField, groupOtherReasonField}, index): // The first reason counts.
	case !isRemittance:
		return paymentfile.NewError(line, field.name, "is repeated; the first is on line %d", field.line)
	case len(field.text)+len(value) > maxRemittanceSize:
		return paymentfile.NewError(line, field.name, "has more than %d bytes in all", maxRemittanceSize)
	default:
		field.appendText(" ", value)
	}
	return nil
}

// addOtherElement takes an element of the open message that has no entry in fieldPaths.
func (r *pacsReader) addOtherElement(relativePath []string, text []byte, line int) {
	switch {
	case r.references != nil:
		r.addOtherReferenceElement(relativePath, text, line)
	case relativePath[0] == transferLayout.transactionElement:
		r.details.addElement(relativePath[1:], text, line)
		r.addUnreadRemittance(relativePath[1:], text, line)
	}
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
	lostRemittance := r.findLostRemittance(reference)
	isShortened := transfer.Reference != reference.text || lostRemittance.line != 0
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
	if lostRemittance.line != 0 && !r.shortensReferences {
		row.RepeatOnlyError = cmp.Or(row.RepeatOnlyError,
			paymentfile.NewError(lostRemittance.line, lostRemittance.name, "would not reach the payee; to pay without it, pass --shorten-references"))
	}
	r.documents.setMisreadIDs(&row, id.markup, func(text string) string { return text })
	return row, r.markMissingDeadline(&row)
}

// markMissingDeadline lets an instant payment that cannot wait for its payee only repeat a saved payment. Before
// payment.CompactVersion no payee can ask to be waited for.
func (r *pacsReader) markMissingDeadline(row *paymentfile.Payment) error {
	instrument := r.chooseField("", instrumentField, groupInstrumentField)
	if instrument.text != instantInstrument || row.RequiresAcceptance {
		return nil
	}
	hasDeadlines, err := r.carriesDetails()
	if hasDeadlines {
		row.RepeatOnlyError = cmp.Or(row.RepeatOnlyError, paymentfile.NewError(instrument.line, instrument.name,
			"is INST, but the payment has no deadline for the payee's acceptance; set GrpHdr/XpryDtTm, or pass --instant-timeout; to pay without acceptance, pass --ignore-element LclInstrm"))
	}
	return err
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
	if r.references != nil {
		return nil
	}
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
