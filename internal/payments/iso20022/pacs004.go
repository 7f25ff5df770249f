package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// returnLayout is pacs.004. The fields of identifiers describe the original.
var returnLayout = messageLayout{name: "pacs.004", element: "PmtRtr", transactionElement: "TxInf", fieldPaths: addOriginalPaths("TxInf", [fieldCount][]string{
	messageIDField:        {"GrpHdr", "MsgId"},
	transactionCountField: {"GrpHdr", "NbOfTxs"},
	controlSumField:       {"GrpHdr", "CtrlSum"},
	totalAmountField:      {"GrpHdr", "TtlRtrdIntrBkSttlmAmt"},
	groupDateField:        {"GrpHdr", "IntrBkSttlmDt"},
	returnIDField:         {"TxInf", "RtrId"},
	positionField:         {"TxInf", "OrgnlClrSysRef"},
	originalAmountField:   {"TxInf", "OrgnlIntrBkSttlmAmt"},
	amountField:           {"TxInf", "RtrdIntrBkSttlmAmt"},
	dateField:             {"TxInf", "IntrBkSttlmDt"},
	returnReasonField:     {"TxInf", "RtrRsnInf", "Rsn", "Cd"},
	otherReasonField:      {"TxInf", "RtrRsnInf", "Rsn", "Prtry"},
	unstructuredField:     {"TxInf", "RtrRsnInf", "AddtlInf"},
	debtorIBANField:       {"TxInf", "RtrChain", "DbtrAcct", "Id", "IBAN"},
	debtorOtherField:      {"TxInf", "RtrChain", "DbtrAcct", "Id", "Othr", "Id"},
	creditorIBANField:     {"TxInf", "RtrChain", "CdtrAcct", "Id", "IBAN"},
	creditorOtherField:    {"TxInf", "RtrChain", "CdtrAcct", "Id", "Othr", "Id"},
	clearingSystemField:   {"TxInf", "RtrChain", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
	creditorMemberField:   {"TxInf", "RtrChain", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
	originalDateField:     {"TxInf", "OrgnlIntrBkSttlmDt"},

	referenceAmountField:     {"TxInf", "OrgnlTxRef", "IntrBkSttlmAmt"},
	partyClearingSystemField: {"TxInf", "RtrChain", "Cdtr", "Agt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
	partyMemberField:         {"TxInf", "RtrChain", "Cdtr", "Agt", "FinInstnId", "ClrSysMmbId", "MmbId"},
})}

// addOriginalPaths returns paths with the fields by which transactionElement describes an earlier payment.
func addOriginalPaths(transactionElement string, paths [fieldCount][]string) [fieldCount][]string {
	for index, path := range map[int][]string{
		instructionIDField:             {"OrgnlInstrId"},
		endToEndIDField:                {"OrgnlEndToEndId"},
		transactionIDField:             {"OrgnlTxId"},
		uetrField:                      {"OrgnlUETR"},
		referenceDateField:             {"OrgnlTxRef", "IntrBkSttlmDt"},
		originalDebtorIBANField:        {"OrgnlTxRef", "DbtrAcct", "Id", "IBAN"},
		originalDebtorOtherField:       {"OrgnlTxRef", "DbtrAcct", "Id", "Othr", "Id"},
		originalCreditorIBANField:      {"OrgnlTxRef", "CdtrAcct", "Id", "IBAN"},
		originalCreditorOtherField:     {"OrgnlTxRef", "CdtrAcct", "Id", "Othr", "Id"},
		originalUnstructuredField:      {"OrgnlTxRef", "RmtInf", "Ustrd"},
		originalCreditorReferenceField: {"OrgnlTxRef", "RmtInf", "Strd", "CdtrRefInf", "Ref"},
		payerClearingSystemField:       {"OrgnlTxRef", "DbtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
		payerMemberField:               {"OrgnlTxRef", "DbtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
		payeeClearingSystemField:       {"OrgnlTxRef", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
		payeeMemberField:               {"OrgnlTxRef", "CdtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
		payerPartyClearingSystemField:  {"OrgnlTxRef", "Dbtr", "Agt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
		payerPartyMemberField:          {"OrgnlTxRef", "Dbtr", "Agt", "FinInstnId", "ClrSysMmbId", "MmbId"},
		payeePartyClearingSystemField:  {"OrgnlTxRef", "Cdtr", "Agt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
		payeePartyMemberField:          {"OrgnlTxRef", "Cdtr", "Agt", "FinInstnId", "ClrSysMmbId", "MmbId"},
	} {
		paths[index] = append([]string{transactionElement}, path...)
	}
	return paths
}

// newReturn returns the open transaction without its amount and date.
func (r *pacsReader) newReturn() (paymentfile.Payment, error) {
	id, reference := r.chooseField("RtrId", returnIDField), r.chooseField("", unstructuredField)
	source := id
	if id.text == "" {
		source = r.fields[messageIDField]
	}
	// Earlier releases paid under the placeholder, so a return would settle again under a derived ID.
	if strings.EqualFold(source.text, placeholderID) {
		return paymentfile.Payment{}, paymentfile.NewError(source.line, source.name, "is %s, so other returns would have the same ID; unless this one has settled, give it a unique RtrId", placeholderID)
	}
	deriveID := func(text string) string { return text }
	if id.text == "" && source.text != "" {
		deriveID = func(messageID string) string {
			return shortenText(fmt.Sprint(messageID, "/", r.transactionCount+1), payment.MaxPaymentIDLength)
		}
		id.text = deriveID(source.text)
	}
	debtor, reason := r.chooseField("", debtorIBANField, debtorOtherField), r.chooseField("", returnReasonField, otherReasonField)
	if err := r.checkReferenceLength(reference); err != nil {
		return paymentfile.Payment{}, err
	}
	request := &payment.Return{ID: id.text, Debtor: debtor.text, Reason: reason.text, Reference: shortenText(reference.text, payment.MaxReferenceLength)}
	fields := map[string]xmlField{"id": id, "debtor": debtor, "reference": reference, "return_reason": reason, "original": r.chooseField("OrgnlTxId")}
	err := cmp.Or(r.readSelector(&request.Original, fields), request.Validate())
	if fieldError, ok := errors.AsType[*payment.FieldError](err); ok {
		return paymentfile.Payment{}, locateFieldError(fieldError, fields)
	}
	row := paymentfile.Payment{
		Transfer: payment.Transfer{ID: request.ID}, Return: request, Line: r.transactionLine, HasShortenedReference: request.Reference != reference.text,
		Original: paymentfile.OriginalIDs{
			MessageID: r.fields[messageIDField].text, MessageName: r.messageName, TransactionID: request.ID,
			EndToEndID: r.fields[endToEndIDField].text, UETR: r.fields[uetrField].text,
		},
	}
	// A derived ID inherits the defects of its MsgId: NONREF/1 is the ID of many returns.
	row.RepeatOnlyError = paymentfile.CheckNewID(shortenText(source.text, payment.MaxPaymentIDLength), source.line, source.name)
	r.documents.setMisreadIDs(&row, source.markup, deriveID)
	return row, err
}

// readSelector reads everything that the transaction says about its original and that the ledger stores. It adds the
// element of each text to fields, by the name that a payment.FieldError gives it.
func (r *pacsReader) readSelector(selector *payment.Selector, fields map[string]xmlField) error {
	readText := func(name string, indexes ...int) string {
		fields["original."+name] = r.chooseField("", indexes...)
		return fields["original."+name].text
	}
	*selector = payment.Selector{
		UETR: readText("uetr", uetrField), TransactionID: readText("transaction_id", transactionIDField),
		InstructionID: readText("instruction_id", instructionIDField), EndToEndID: readText("end_to_end_id", endToEndIDField),
		Debtor:    readText("debtor", originalDebtorIBANField, originalDebtorOtherField, creditorIBANField, creditorOtherField),
		Creditor:  readText("creditor", originalCreditorIBANField, originalCreditorOtherField),
		Reference: shortenText(readText("reference", originalUnstructuredField, originalCreditorReferenceField), payment.MaxReferenceLength),
	}
	// Any other reference is that of another clearing system.
	if position, err := api.ParsePosition(r.fields[positionField].text); err == nil {
		selector.Sequence, selector.Index = uint64(position.Sequence), position.Index
	}
	// The creditor of a return is the debtor of its original.
	_, debtorError := parseEqualFields(func(field xmlField) (string, error) { return payment.NormalizeAccountID(field.text), nil },
		r.chooseField("", originalDebtorIBANField, originalDebtorOtherField), r.chooseField("", creditorIBANField, creditorOtherField))
	creditorAgent := cmp.Or(r.getMemberField(clearingSystemField, creditorMemberField), r.getMemberField(partyClearingSystemField, partyMemberField))
	payerAgent := cmp.Or(r.getMemberField(payerClearingSystemField, payerMemberField), r.getMemberField(clearingSystemField, creditorMemberField),
		r.getMemberField(payerPartyClearingSystemField, payerPartyMemberField))
	payeeAgent := cmp.Or(r.getMemberField(payeeClearingSystemField, payeeMemberField), r.getMemberField(payeePartyClearingSystemField, payeePartyMemberField))
	payer, payerError := parseEqualFields(parseMemberField, payerAgent, creditorAgent)
	payee, payeeError := parseEqualFields(parseMemberField, payeeAgent)
	amount, amountError := parseEqualFields(r.parseOriginalAmount, r.fields[originalAmountField], r.fields[referenceAmountField])
	date, dateError := parseEqualFields(parseOriginalDate, r.fields[originalDateField], r.fields[referenceDateField])
	selector.Member, selector.HasMember, selector.CreditorMember, selector.HasCreditorMember = payer.number, payer.isSet, payee.number, payee.isSet
	selector.Amount, selector.Date = amount, date
	return cmp.Or(debtorError, payerError, payeeError, amountError, dateError)
}

// parseEqualFields returns the one value of those fields that have text, or zero if none has.
func parseEqualFields[T comparable](parse func(xmlField) (T, error), fields ...xmlField) (value T, _ error) {
	fields = slices.DeleteFunc(fields, func(field xmlField) bool { return field.text == "" })
	for index, field := range fields {
		parsed, err := parse(field)
		if err == nil && index > 0 && parsed != value {
			err = paymentfile.NewError(field.line, field.name, "is %.40q, but %s on line %d is %.40q", field.text, fields[0].name, fields[0].line, fields[0].text)
		}
		if value = parsed; err != nil {
			return value, err
		}
	}
	return value, nil
}

// getMemberField returns an empty field for a member of another clearing system. The camt.053 of v0.4.0 and earlier
// names a member without a clearing system, and a return may copy that into OrgnlTxRef. There the number only narrows
// the search for the original; elementChecker refuses it anywhere else.
func (r *pacsReader) getMemberField(clearingSystemIndex, memberIndex int) xmlField {
	clearingSystem := r.fields[clearingSystemIndex].text
	member := r.fields[memberIndex]
	if strings.EqualFold(clearingSystem, clearingSystemName) || member.isUnqualifiedMember {
		return member
	}
	return xmlField{}
}

// markUnqualifiedMember records that the ClrSysMmbId at path has a member number and no ClrSysId.
func (r *pacsReader) markUnqualifiedMember(path []string) {
	if index := r.layout.findField(slices.Concat(path[r.messageDepth:], []string{"MmbId"})); index >= 0 {
		r.fields[index].isUnqualifiedMember = true
	}
}

type optionalMember struct {
	number int
	isSet  bool
}

func parseMemberField(field xmlField) (optionalMember, error) {
	number, err := paymentfile.ParseMemberNumber(field.text)
	if err != nil {
		err = paymentfile.NewError(field.line, field.name, "is %.40q, expected a member number", field.text)
	}
	return optionalMember{number, true}, err
}

func (r *pacsReader) parseOriginalAmount(field xmlField) (int64, error) {
	amount, err := r.parseAmountField(field)
	if err == nil && amount <= 0 {
		err = paymentfile.NewError(field.line, field.name, "is not positive")
	}
	return amount, err
}

func parseOriginalDate(field xmlField) (payment.Date, error) {
	date, err := paymentfile.ParseDate(field.text)
	if err != nil {
		err = paymentfile.NewError(field.line, field.name, "%.40q: %v", field.text, err)
	}
	return date, err
}
