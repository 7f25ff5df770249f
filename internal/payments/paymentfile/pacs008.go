package paymentfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"mirova.example/viewsync/payment"
)

const (
	messageElement     = "FIToFICstmrCdtTrf"
	transactionElement = "CdtTrfTxInf"
	// maxFieldSize bounds the text of an element that is read; any valid value is shorter.
	maxFieldSize = 4 * payment.MaxReferenceLength
	// maxRemittanceSize bounds the joined text of a transaction's remittance elements.
	maxRemittanceSize = 16 << 10
	// clearingSystemName marks a ClrSysMmbId whose MmbId is a member number of the cluster.
	clearingSystemName = "VIEWSYNC"
)

// The elements that are read. Those from instructionIDField on belong to one transaction.
const (
	messageIDField = iota
	transactionCountField
	controlSumField
	totalAmountField
	groupDateField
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
	fieldCount
)

// fieldPaths are relative to messageElement.
var fieldPaths = [fieldCount][]string{
	messageIDField:         {"GrpHdr", "MsgId"},
	transactionCountField:  {"GrpHdr", "NbOfTxs"},
	controlSumField:        {"GrpHdr", "CtrlSum"},
	totalAmountField:       {"GrpHdr", "TtlIntrBkSttlmAmt"},
	instructionIDField:     {transactionElement, "PmtId", "InstrId"},
	endToEndIDField:        {transactionElement, "PmtId", "EndToEndId"},
	transactionIDField:     {transactionElement, "PmtId", "TxId"},
	uetrField:              {transactionElement, "PmtId", "UETR"},
	amountField:            {transactionElement, "IntrBkSttlmAmt"},
	debtorIBANField:        {transactionElement, "DbtrAcct", "Id", "IBAN"},
	debtorOtherField:       {transactionElement, "DbtrAcct", "Id", "Othr", "Id"},
	creditorIBANField:      {transactionElement, "CdtrAcct", "Id", "IBAN"},
	creditorOtherField:     {transactionElement, "CdtrAcct", "Id", "Othr", "Id"},
	unstructuredField:      {transactionElement, "RmtInf", "Ustrd"},
	creditorReferenceField: {transactionElement, "RmtInf", "Strd", "CdtrRefInf", "Ref"},
	groupDateField:         {"GrpHdr", "IntrBkSttlmDt"},
	dateField:              {transactionElement, "IntrBkSttlmDt"},
	clearingSystemField:    {transactionElement, "CdtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
	creditorMemberField:    {transactionElement, "CdtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
}

var messageNamePattern = regexp.MustCompile(`pacs\.008\.[0-9]{3}\.[0-9]{2}$`)

// xmlField is the value of an element. Its line is zero if the element is absent.
type xmlField struct {
	name string
	text string
	line int
}

// pacs008Reader finds FIToFICstmrCdtTrf messages in any envelope.
type pacs008Reader struct {
	currency payment.Currency
	dates    dateParser
	visit    func(Payment) error

	messageName  string
	messageCount int
	// messageDepth is the length of the path of the open message, or zero.
	messageDepth     int
	fields           [fieldCount]xmlField
	transactionLine  int
	transactionCount int
	totalAmount      int64
}

func readPacs008(input io.Reader, options Options, visit func(Payment) error) error {
	reader := &pacs008Reader{currency: options.Currency, dates: dateParser{today: options.Today}, visit: visit, messageName: "pacs.008"}
	if err := walkXML(input, reader); err != nil {
		return err
	}
	if reader.messageCount == 0 {
		return newError(1, "", "the XML has no element %s, expected a pacs.008 message", messageElement)
	}
	return nil
}

func (r *pacs008Reader) startElement(path []string, attributes []xml.Attr, line int) error {
	name := path[len(path)-1]
	switch {
	case name == transactionElement && r.messageDepth > 0 && len(path) == r.messageDepth+1:
		clear(r.fields[instructionIDField:])
		r.transactionLine = line
	case name == transactionElement:
		return newError(line, name, "is not directly inside %s, expected a pacs.008 message", messageElement)
	case r.messageDepth == 0:
		for _, attribute := range attributes {
			if attribute.Name.Space == "xmlns" || attribute.Name.Local == "xmlns" {
				r.messageName = cmp.Or(messageNamePattern.FindString(attribute.Value), r.messageName)
			}
		}
		if name == messageElement {
			clear(r.fields[:])
			r.messageDepth, r.transactionCount, r.totalAmount = len(path), 0, 0
			r.messageCount++
		}
	case slices.Equal(path[r.messageDepth:], fieldPaths[amountField]), slices.Equal(path[r.messageDepth:], fieldPaths[totalAmountField]):
		index := slices.IndexFunc(attributes, func(attribute xml.Attr) bool { return attribute.Name.Local == "Ccy" })
		if index < 0 {
			return newError(line, name, "has no attribute Ccy, expected %s", r.currency.Code)
		}
		if actual := attributes[index].Value; actual != r.currency.Code {
			return newError(line, name, "has currency %.40q, expected the cluster's currency %s", actual, r.currency.Code)
		}
	}
	return nil
}

func (r *pacs008Reader) endElement(path []string, text []byte, line int) error {
	if r.messageDepth == 0 {
		return nil
	}
	relativePath := path[r.messageDepth:]
	if len(relativePath) == 0 {
		r.messageDepth = 0
		return r.checkTotals(line)
	}
	if len(relativePath) == 1 && relativePath[0] == transactionElement {
		return r.completeTransaction()
	}
	index := slices.IndexFunc(fieldPaths[:], func(fieldPath []string) bool { return slices.Equal(fieldPath, relativePath) })
	if index < 0 {
		return nil
	}
	field, value := &r.fields[index], string(bytes.TrimSpace(text))
	isRemittance := index == unstructuredField || index == creditorReferenceField
	if isRemittance && strings.ContainsAny(value, "\t\r\n") {
		value = strings.Join(strings.Fields(value), " ")
	}
	switch {
	case len(value) > maxFieldSize:
		return newError(line, strings.Join(relativePath[1:], "/"), "has more than %d bytes", maxFieldSize)
	case index == groupDateField && r.transactionCount > 0:
		return newError(line, "GrpHdr/IntrBkSttlmDt", "comes after a transaction that it applies to")
	case field.line == 0:
		*field = xmlField{name: strings.Join(relativePath[1:], "/"), text: value, line: line}
	case !isRemittance:
		return newError(line, field.name, "is repeated; the first is on line %d", field.line)
	case len(field.text)+len(value) > maxRemittanceSize:
		return newError(line, field.name, "has more than %d bytes in all", maxRemittanceSize)
	case value != "":
		field.text = strings.TrimSpace(field.text + " " + value)
	}
	return nil
}

// chooseField returns the first of the fields that has a value, or an empty one called name.
func (r *pacs008Reader) chooseField(name string, indexes ...int) xmlField {
	for _, index := range indexes {
		if text := r.fields[index].text; text != "" && (index > uetrField || !strings.EqualFold(text, "NOTPROVIDED")) {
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

func (r *pacs008Reader) getSecondaryID(index int) string {
	return shortenText(r.chooseField("", index).text, payment.MaxPaymentIDLength)
}

// newPayment returns the open transaction without its amount and date.
func (r *pacs008Reader) newPayment() (Payment, error) {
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
	err := transfer.Validate()
	if err == nil && strings.EqualFold(r.fields[clearingSystemField].text, clearingSystemName) {
		err = setCreditorMember(&transfer, r.fields[creditorMemberField].text)
	}
	if fieldError, ok := errors.AsType[*payment.FieldError](err); ok {
		field := map[string]xmlField{
			"id": id, "debtor": debtor, "creditor": creditor, "reference": reference, "uetr": r.fields[uetrField],
			"end_to_end_id": r.fields[endToEndIDField], "instruction_id": r.fields[instructionIDField],
			"transaction_id": r.fields[transactionIDField], "creditor_member": r.fields[creditorMemberField],
		}[fieldError.Field]
		if field.text == "" {
			return Payment{}, newError(field.line, field.name, "is missing")
		}
		return Payment{}, newError(field.line, field.name, "%s", fieldError.Problem)
	}
	return Payment{Transfer: transfer, Line: r.transactionLine, HasShortenedReference: transfer.Reference != reference.text, Original: OriginalIDs{
		MessageID:     r.fields[messageIDField].text,
		MessageName:   r.messageName,
		InstructionID: r.fields[instructionIDField].text,
		EndToEndID:    r.fields[endToEndIDField].text,
		TransactionID: r.fields[transactionIDField].text,
		UETR:          r.fields[uetrField].text,
	}}, nil
}

func (r *pacs008Reader) completeTransaction() error {
	completed, err := r.newPayment()
	if err != nil {
		return err
	}
	amount, date := r.chooseField("IntrBkSttlmAmt", amountField), r.chooseField("", dateField, groupDateField)
	if completed.Amount, err = r.parseAmountField(amount); err != nil {
		return err
	}
	if completed.Amount < 0 || completed.Amount > math.MaxInt64-r.totalAmount {
		return newError(amount.line, amount.name, "is negative or takes the message's total beyond 64-bit minor units")
	}
	if completed.Date, err = r.dates.parseSettlementDate(date.text); err != nil {
		return newError(date.line, date.name, "%v", err)
	}
	r.transactionCount++
	r.totalAmount += completed.Amount
	return r.visit(completed)
}

func (r *pacs008Reader) parseAmountField(field xmlField) (int64, error) {
	amount, err := r.currency.ParseAmount(strings.TrimPrefix(field.text, "+"))
	if err != nil {
		return 0, newError(field.line, field.name, "%.40q: %v", field.text, err)
	}
	return amount, nil
}

func (r *pacs008Reader) checkTotals(endLine int) error {
	declaredCount := r.fields[transactionCountField]
	if declaredCount.line == 0 {
		return newError(endLine, "GrpHdr/NbOfTxs", "is missing")
	}
	if count, err := strconv.Atoi(declaredCount.text); err != nil || count != r.transactionCount {
		return newError(declaredCount.line, declaredCount.name, "is %.40q, but the message has %d transactions", declaredCount.text, r.transactionCount)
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
			return newError(field.line, field.name, "is %s, but the transactions add up to %s", r.currency.FormatAmount(total), r.currency.FormatAmount(r.totalAmount))
		}
	}
	return nil
}
