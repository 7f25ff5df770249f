package iso20022

import (
	"cmp"
	"io"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// MaxStatusRequests bounds the transactions that ReadStatusRequests returns.
const MaxStatusRequests = 100

// statusRequestLayout is pacs.028.
var statusRequestLayout = messageLayout{
	name: "pacs.028", element: "FIToFIPmtStsReq", groupElement: "OrgnlGrpInf", transactionElement: "TxInf",
	fieldPaths: addOriginalPaths("TxInf", [fieldCount][]string{
		groupMessageIDField:      {"OrgnlGrpInf", "OrgnlMsgId"},
		groupMessageNameField:    {"OrgnlGrpInf", "OrgnlMsgNmId"},
		originalMessageIDField:   {"TxInf", "OrgnlGrpInf", "OrgnlMsgId"},
		originalMessageNameField: {"TxInf", "OrgnlGrpInf", "OrgnlMsgNmId"},
		acceptanceTimeField:      {"TxInf", "AccptncDtTm"},
		positionField:            {"TxInf", "ClrSysRef"},
		amountField:              {"TxInf", "OrgnlTxRef", "IntrBkSttlmAmt"},
	}),
}

// StatusRequest asks for the outcome of one of the member's payments.
type StatusRequest struct {
	// Description must be true of the payment that is found. Its selector has a TransactionID, a UETR, or both.
	Description
	// Original has the identifiers that the request states.
	Original paymentfile.OriginalIDs
}

// ReadStatusRequests reads a pacs.028. It uses ClusterID, Currency and IgnoredElements of options. An error in the content is a
// *paymentfile.Error.
func ReadStatusRequests(input io.Reader, options paymentfile.Options) ([]StatusRequest, error) {
	references, err := readReferences(input, options, &statusRequestLayout, MaxStatusRequests)
	if err != nil {
		return nil, err
	}
	requests := make([]StatusRequest, len(references))
	for index := range references {
		current := &references[index]
		if strings.HasPrefix(current.MessageID, getMessageIDPrefix(options.ClusterID)) {
			return nil, paymentfile.NewError(current.line, "OrgnlMsgId", "names an incoming payment, expected one that the member has sent; read the stream instead")
		}
		if err := current.checkIdentifiers(); err != nil {
			return nil, err
		}
		original := paymentfile.OriginalIDs{TransactionID: current.transactionID, UETR: current.uetr}
		if current.MessageName != "" && IsISOIdentifier(current.MessageName) {
			original.MessageID = current.MessageID
			original.MessageName = current.MessageName
		}
		requests[index] = StatusRequest{Description: current.Description, Original: original}
	}
	return requests, nil
}

// checkIdentifiers needs TxId or UETR. The payment may exist although no payment has another of its identifiers as its ID.
func (r *reference) checkIdentifiers() error {
	stated := &r.Selector
	switch {
	case stated.TransactionID == "" && stated.UETR == "":
		return paymentfile.NewError(r.line, "OrgnlTxId", "is missing, and so is OrgnlUETR")
	case payment.ValidateUETR(stated.UETR) != nil:
		return paymentfile.NewError(r.line, "OrgnlUETR", "is %.40q, expected a UUID", r.uetr)
	case stated.TransactionID == "":
		return nil
	}
	return paymentfile.CheckNewID(stated.TransactionID, r.line, "OrgnlTxId")
}

// GetEarliestDay returns a business day before which the payment has not executed, or 0 if the request implies none.
func (r *StatusRequest) GetEarliestDay() payment.Date {
	return cmp.Or(r.Selector.Date, max(r.acceptanceDate, acceptanceDayMargin)-acceptanceDayMargin)
}

// HasMessageID reports whether the request names the message that carried the payment.
func (r *StatusRequest) HasMessageID() bool {
	return r.MessageID != "" && !strings.EqualFold(r.MessageID, placeholderID)
}

// NamesReturn reports whether OrgnlMsgNmId is that of a pacs.004.
func (r *StatusRequest) NamesReturn() bool {
	return findMessageType(r.MessageName) == returnLayout.name
}

// NamesOtherMessage reports whether OrgnlMsgNmId is that of an ISO 20022 message that moves no money in the ledger.
func (r *StatusRequest) NamesOtherMessage() bool {
	messageType := findMessageType(r.MessageName)
	return messageType != "" && messageType != transferLayout.name && messageType != returnLayout.name
}

// FindMessageMismatch is FindMismatch for the message that carried saved. The ledger stores no MsgId. But a payment whose ID is not
// its TxId came in no pacs.008, so OrgnlMsgId stands for that ID, and tells it from other payments with that TxId.
func (r *StatusRequest) FindMessageMismatch(saved *SavedPayment) string {
	isFoundByUniqueID := r.Selector.UETR != "" || saved.hasID(r.Selector.TransactionID)
	switch {
	case findMessageType(r.MessageName) != "" && r.NamesReturn() != (saved.Purpose == payment.PurposeReturn):
		return "OrgnlMsgNmId"
	case r.HasMessageID() && !isFoundByUniqueID && !saved.hasID(r.MessageID):
		return "OrgnlMsgId"
	}
	return ""
}

// FindReturnMismatch is FindMismatch for a return that OrgnlTxId names. A return has no other identifier of its own, so the
// others are those of original, as in its pacs.004. OrgnlTxRef may describe either of the two.
func (r *StatusRequest) FindReturnMismatch(returned, original *SavedPayment) string {
	asReturn := *returned
	asReturn.UETR = cmp.Or(original.UETR, original.ID)
	asReturn.InstructionID = original.InstructionID
	asOriginal := *original
	asOriginal.UETR = asReturn.UETR
	asOriginal.ID = returned.ID
	// The original's amount is also that of a full return, which may have been refused under the same ID.
	asOriginal.Amount = returned.Amount
	asOriginal.Position = returned.Position
	asOriginal.Time = returned.Time
	if r.FindMismatch(&asOriginal) == "" {
		return ""
	}
	return r.FindMismatch(&asReturn)
}
