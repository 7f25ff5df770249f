package iso20022

import (
	"io"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// StatusRequest asks for the outcome of one of the member's payments.
type StatusRequest struct {
	// TransactionID, UETR in lower case, or both are set.
	TransactionID, UETR string
	// EarliestDay is a business day before which the payment has not executed, or 0 if the request implies none.
	EarliestDay payment.Date
	// NamesSentMessage means that OrgnlMsgId is that of a message from the member. Otherwise a payee may be asking.
	NamesSentMessage bool
	// Description must be true of the payment that is found.
	Description Description
	// Original has the identifiers that the request states.
	Original paymentfile.OriginalIDs
}

// ReadStatusRequests reads a pacs.028. An error in the content is a *paymentfile.Error.
func ReadStatusRequests(input io.Reader, clusterID protocol.Hash) ([]StatusRequest, error) {
	reader := &referenceReader{layout: &statusRequestLayout}
	references, err := readReferences(input, reader, reader)
	if err != nil {
		return nil, err
	}
	requests := make([]StatusRequest, len(references))
	for index := range references {
		requests[index], err = references[index].parseStatusRequest(clusterID)
		if err != nil {
			return nil, err
		}
	}
	return requests, nil
}

// parseStatusRequest needs TxId or UETR. The payment may exist although no payment has another of its identifiers as its ID.
func (r *reference) parseStatusRequest(clusterID protocol.Hash) (request StatusRequest, err error) {
	messageID := r.fields["OrgnlMsgId"]
	if strings.HasPrefix(messageID, getMessageIDPrefix(clusterID)) {
		return request, paymentfile.NewError(r.line, "OrgnlMsgId", "names an incoming payment, expected one that the member has sent; read the stream instead")
	}
	request.NamesSentMessage = messageID != "" && !strings.EqualFold(messageID, placeholderID)
	// The lookup compares the two other identifiers.
	description := r.getDescription()
	request.Description = Description{EndToEndID: description.EndToEndID, Amount: description.Amount}
	original := paymentfile.OriginalIDs{TransactionID: r.fields["OrgnlTxId"], UETR: r.fields["OrgnlUETR"]}
	if name := r.fields["OrgnlMsgNmId"]; name != "" && IsISOIdentifier(name) {
		original.MessageID = messageID
		original.MessageName = name
	}
	request.Original = original
	if paymentID := original.TransactionID; paymentID != "" && !strings.EqualFold(paymentID, placeholderID) {
		if err := paymentfile.CheckNewID(paymentID, r.line, "OrgnlTxId"); err != nil {
			return request, err
		}
		request.TransactionID = paymentID
	}
	if uetr := strings.ToLower(original.UETR); uetr != "" {
		if payment.ValidateUETR(uetr) != nil {
			return request, paymentfile.NewError(r.line, "OrgnlUETR", "is %.40q, expected a UUID", original.UETR)
		}
		request.UETR = uetr
	}
	if request.TransactionID == "" && request.UETR == "" {
		return request, paymentfile.NewError(r.line, "OrgnlTxId", "is missing, and so is OrgnlUETR")
	}
	request.EarliestDay, err = r.parseEarliestDay()
	return request, err
}

// acceptanceDayMargin bounds the number of days by which a business day precedes the date of the same instant in any time zone.
const acceptanceDayMargin = 2

func (r *reference) parseEarliestDay() (payment.Date, error) {
	date, err := parseOriginalDate(xmlField{name: "OrgnlTxRef/IntrBkSttlmDt", text: r.fields["IntrBkSttlmDt"], line: r.line})
	if date != 0 || err != nil {
		return date, err
	}
	dateText, _, _ := strings.Cut(r.fields["AccptncDtTm"], "T")
	date, err = parseOriginalDate(xmlField{name: "AccptncDtTm", text: dateText, line: r.line})
	return max(date, acceptanceDayMargin) - acceptanceDayMargin, err
}
