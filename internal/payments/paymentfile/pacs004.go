package paymentfile

import (
	"cmp"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/payment"
)

// returnLayout is pacs.004. The fields of identifiers and of the clearing system member describe the original.
var returnLayout = messageLayout{name: "pacs.004", element: "PmtRtr", transactionElement: "TxInf", fieldPaths: [fieldCount][]string{
	messageIDField:        {"GrpHdr", "MsgId"},
	transactionCountField: {"GrpHdr", "NbOfTxs"},
	controlSumField:       {"GrpHdr", "CtrlSum"},
	totalAmountField:      {"GrpHdr", "TtlRtrdIntrBkSttlmAmt"},
	groupDateField:        {"GrpHdr", "IntrBkSttlmDt"},
	returnIDField:         {"TxInf", "RtrId"},
	instructionIDField:    {"TxInf", "OrgnlInstrId"},
	endToEndIDField:       {"TxInf", "OrgnlEndToEndId"},
	transactionIDField:    {"TxInf", "OrgnlTxId"},
	uetrField:             {"TxInf", "OrgnlUETR"},
	positionField:         {"TxInf", "OrgnlClrSysRef"},
	originalAmountField:   {"TxInf", "OrgnlIntrBkSttlmAmt"},
	amountField:           {"TxInf", "RtrdIntrBkSttlmAmt"},
	dateField:             {"TxInf", "IntrBkSttlmDt"},
	returnReasonField:     {"TxInf", "RtrRsnInf", "Rsn", "Cd"},
	otherReasonField:      {"TxInf", "RtrRsnInf", "Rsn", "Prtry"},
	unstructuredField:     {"TxInf", "RtrRsnInf", "AddtlInf"},
	debtorIBANField:       {"TxInf", "RtrChain", "DbtrAcct", "Id", "IBAN"},
	debtorOtherField:      {"TxInf", "RtrChain", "DbtrAcct", "Id", "Othr", "Id"},
	clearingSystemField:   {"TxInf", "OrgnlTxRef", "DbtrAgt", "FinInstnId", "ClrSysMmbId", "ClrSysId", "Prtry"},
	creditorMemberField:   {"TxInf", "OrgnlTxRef", "DbtrAgt", "FinInstnId", "ClrSysMmbId", "MmbId"},
}}

// newReturn returns the open transaction without its amount and date.
func (r *pacsReader) newReturn() (Payment, error) {
	id, reference := r.chooseField("RtrId", returnIDField), r.chooseField("", unstructuredField)
	if messageID := r.fields[messageIDField].text; id.text == "" && messageID != "" {
		id.text = shortenText(fmt.Sprint(messageID, "/", r.transactionCount+1), payment.MaxPaymentIDLength)
	}
	debtor, reason := r.chooseField("", debtorIBANField, debtorOtherField), r.chooseField("", returnReasonField, otherReasonField)
	request := &payment.Return{ID: id.text, Debtor: debtor.text, Reason: reason.text, Reference: shortenText(reference.text, payment.MaxReferenceLength)}
	originalID := r.chooseField("OrgnlTxId", transactionIDField, instructionIDField, endToEndIDField)
	err := cmp.Or(r.readSelector(&request.Original, originalID.text), request.Validate())
	if fieldError, ok := errors.AsType[*payment.FieldError](err); ok {
		return Payment{}, locateFieldError(fieldError, map[string]xmlField{
			"id": id, "debtor": debtor, "reference": reference, "return_reason": reason, "creditor_member": r.fields[creditorMemberField],
			"original": originalID, "original.id": originalID, "original.uetr": r.fields[uetrField],
		})
	}
	return Payment{
		Transfer: payment.Transfer{ID: request.ID}, Return: request, Line: r.transactionLine, HasShortenedReference: request.Reference != reference.text,
		Original: OriginalIDs{
			MessageID: r.fields[messageIDField].text, MessageName: r.messageName, TransactionID: request.ID,
			EndToEndID: r.fields[endToEndIDField].text, UETR: r.fields[uetrField].text,
		},
	}, err
}

func (r *pacsReader) readSelector(selector *payment.Selector, originalID string) (err error) {
	if selector.UETR = r.chooseField("", uetrField).text; selector.UETR == "" {
		selector.ID = originalID
	}
	// Any other reference is that of another clearing system.
	if position, err := api.ParsePosition(r.fields[positionField].text); err == nil {
		selector.Sequence, selector.Index = uint64(position.Sequence), position.Index
	}
	if amount := r.fields[originalAmountField]; amount.line != 0 {
		if selector.Amount, err = r.parseAmountField(amount); err != nil {
			return err
		}
	}
	var named payment.Transfer
	err = r.readCreditorMember(&named)
	selector.Member, selector.HasMember = named.CreditorMember, named.HasCreditorMember
	return err
}
