package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// MessageKind selects the function that reads a message.
type MessageKind int

// The kinds of ReadPayments, ReadDecisions and ReadStatusRequests.
const (
	KindPayments MessageKind = iota
	KindDecisions
	KindStatusRequests
)

// MaxStatusRequests bounds the transactions that ReadStatusRequests returns.
const MaxStatusRequests = 100

// referenceLayout describes a message whose transactions refer to earlier payments.
type referenceLayout struct {
	element, groupElement, transactionElement string
	maxCount                                  int
	// fieldNames maps each path that is read, relative to groupElement or transactionElement, to its key in a reference.
	fieldNames map[string]string
}

var (
	decisionLayout = referenceLayout{
		element: "FIToFIPmtStsRpt", groupElement: "OrgnlGrpInfAndSts", transactionElement: "TxInfAndSts", maxCount: api.MaxDecisions,
		fieldNames: map[string]string{
			"OrgnlMsgId": "OrgnlMsgId", "OrgnlGrpInf/OrgnlMsgId": "OrgnlMsgId", "GrpSts": "GrpSts", "TxSts": "TxSts", "StsRsnInf/Rsn/Cd": "Cd",
		},
	}
	statusRequestLayout = referenceLayout{
		element: "FIToFIPmtStsReq", groupElement: "OrgnlGrpInf", transactionElement: "TxInf", maxCount: MaxStatusRequests,
		fieldNames: map[string]string{
			"OrgnlMsgId": "OrgnlMsgId", "OrgnlGrpInf/OrgnlMsgId": "OrgnlMsgId", "OrgnlMsgNmId": "OrgnlMsgNmId", "OrgnlGrpInf/OrgnlMsgNmId": "OrgnlMsgNmId",
			"OrgnlTxId": "OrgnlTxId", "OrgnlUETR": "OrgnlUETR", "OrgnlTxRef/IntrBkSttlmDt": "IntrBkSttlmDt", "AccptncDtTm": "AccptncDtTm",
		},
	}
)

var errKindFound = errors.New("the kind of the message is known")

// kindFinder stops at the first message.
type kindFinder struct{ kind MessageKind }

func (f *kindFinder) startElement(path []string, _ []xml.Attr, _ int) error {
	switch getAncestor(path, 0) {
	case decisionLayout.element:
		f.kind = KindDecisions
	case statusRequestLayout.element:
		f.kind = KindStatusRequests
	case transferLayout.element, returnLayout.element:
	default:
		return nil
	}
	return errKindFound
}

func (*kindFinder) endElement([]string, []byte, int) error { return nil }

func (*kindFinder) checkText([]string, []byte, int) error { return nil }

// FindMessageKind returns the kind of the first message that begins in the first 64 KiB of content, or else KindPayments.
func FindMessageKind(content []byte) MessageKind {
	const maxHeaderSize = 64 << 10
	var finder kindFinder
	input := bytes.NewReader(content[:min(len(content), maxHeaderSize)])
	_ = walkXML(newDocumentReader(paymentfile.NewTextReader(input)), &finder) // The reader of the kind reports invalid content.
	return finder.kind
}

// reference is a transaction with the fields of its group, or a group without transactions.
type reference struct {
	line   int
	fields map[string]string
}

// referenceReader reads one message. No element that it skips can move money.
type referenceReader struct {
	layout *referenceLayout
	// messageDepth is the length of the path of the open message, or zero.
	messageDepth         int
	hasMessage           bool
	groups, transactions []reference
	// current is nil outside a group and a transaction.
	current map[string]string
}

func (r *referenceReader) startElement(path []string, _ []xml.Attr, line int) error {
	name := getAncestor(path, 0)
	switch {
	case r.messageDepth == 0 && name == r.layout.element && !r.hasMessage:
		r.messageDepth = len(path)
		r.hasMessage = true
	case r.messageDepth == 0 && slices.Contains(messageOnlyElements, name):
		return paymentfile.NewError(line, getAncestor(path, 1), "is a second message; send %s alone", r.layout.element)
	case r.messageDepth == 0 || len(path) > r.messageDepth+1:
	case name != r.layout.groupElement && name != r.layout.transactionElement:
		r.current = nil
	default:
		list := &r.transactions
		if name == r.layout.groupElement {
			list = &r.groups
		}
		if len(*list) == r.layout.maxCount {
			return paymentfile.NewError(line, name, "occurs more than %d times", r.layout.maxCount)
		}
		r.current = map[string]string{}
		*list = append(*list, reference{line: line, fields: r.current})
	}
	return nil
}

func (r *referenceReader) endElement(path []string, text []byte, line int) error {
	if len(path) == r.messageDepth {
		r.messageDepth = 0
		r.current = nil
	}
	if r.current == nil {
		return nil
	}
	name, isRead := r.layout.fieldNames[strings.Join(path[r.messageDepth+1:], "/")]
	_, isRepeated := r.current[name]
	switch {
	case !isRead || isRepeated && name == "Cd": // A rejection keeps its first reason.
	case isRepeated:
		return paymentfile.NewError(line, name, "is repeated")
	case len(text) > maxFieldSize:
		return paymentfile.NewError(line, name, "has more than %d bytes", maxFieldSize)
	default:
		r.current[name] = string(bytes.TrimSpace(text))
	}
	return nil
}

func (*referenceReader) checkText([]string, []byte, int) error { return nil }

// readReferences returns at least one reference.
func readReferences(input io.Reader, layout *referenceLayout) ([]reference, error) {
	reader := &referenceReader{layout: layout}
	if err := walkXML(newDocumentReader(paymentfile.NewTextReader(input)), reader); err != nil {
		return nil, err
	}
	switch {
	case len(reader.groups)+len(reader.transactions) == 0:
		return nil, paymentfile.NewError(1, layout.transactionElement, "is missing")
	case len(reader.transactions) == 0:
		return reader.groups, nil
	case len(reader.groups) > 1:
		return nil, paymentfile.NewError(reader.groups[1].line, layout.groupElement, "is repeated, expected at most one beside %s", layout.transactionElement)
	}
	for _, group := range reader.groups {
		for index, transaction := range reader.transactions {
			messageID := cmp.Or(transaction.fields["OrgnlMsgId"], group.fields["OrgnlMsgId"])
			if expected := group.fields["OrgnlMsgId"]; messageID != expected {
				return nil, paymentfile.NewError(transaction.line, "OrgnlMsgId", "is %.40q, but that of %s is %.40q", messageID, layout.groupElement, expected)
			}
			merged := maps.Clone(group.fields)
			maps.Copy(merged, transaction.fields)
			reader.transactions[index].fields = merged
		}
	}
	return reader.transactions, nil
}

// acceptingStatuses are the codes with which the payee's bank accepts a payment in one scheme or another.
var acceptingStatuses = strings.Fields("ACCP ACTC ACSP ACWP ACSC ACCC")

// ReadDecisions reads a pacs.002 whose statuses name documents of FormatIncoming. An error in the content is a *paymentfile.Error.
func ReadDecisions(input io.Reader, clusterID protocol.Hash) ([]payment.Decision, error) {
	references, err := readReferences(input, &decisionLayout)
	if err != nil {
		return nil, err
	}
	decisions := make([]payment.Decision, len(references))
	for index := range references {
		decisions[index], err = references[index].parseDecision(clusterID)
		if err != nil {
			return nil, err
		}
	}
	return decisions, nil
}

func (r *reference) parseDecision(clusterID protocol.Hash) (payment.Decision, error) {
	messageID := r.fields["OrgnlMsgId"]
	positionText, hasPrefix := strings.CutPrefix(messageID, getMessageIDPrefix(clusterID))
	position, err := api.ParsePosition(positionText)
	if !hasPrefix || err != nil || position.Sequence == 0 {
		return payment.Decision{}, paymentfile.NewError(r.line, "OrgnlMsgId", "is %.40q, expected the MsgId of a pacs.008 from this cluster's stream", messageID)
	}
	groupStatus := r.fields["GrpSts"]
	status := cmp.Or(r.fields["TxSts"], groupStatus)
	isAccepted := slices.Contains(acceptingStatuses, status)
	switch {
	case !isAccepted && status != "RJCT":
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %.40q, expected RJCT or one of %s", status, strings.Join(acceptingStatuses, ", "))
	case groupStatus != "" && slices.Contains(acceptingStatuses, groupStatus) != isAccepted:
		return payment.Decision{}, paymentfile.NewError(r.line, "TxSts", "is %s, but GrpSts is %.40q", status, groupStatus)
	}
	decision := api.NewDecision(position, isAccepted, "")
	if !isAccepted {
		decision.Reason = r.fields["Cd"]
	}
	parsed, err := decision.Parse()
	if err != nil {
		return parsed, paymentfile.NewError(r.line, "StsRsnInf/Rsn/Cd", "is invalid: %v", err)
	}
	return parsed, nil
}

// StatusRequest asks for the outcome of one of the member's payments.
type StatusRequest struct {
	// TransactionID, UETR in lower case, or both are set.
	TransactionID, UETR string
	// EarliestDay is a business day before which the payment has not executed, or 0 if the request implies none.
	EarliestDay payment.Date
	// Original has the identifiers that the request states.
	Original paymentfile.OriginalIDs
}

// ReadStatusRequests reads a pacs.028. An error in the content is a *paymentfile.Error.
func ReadStatusRequests(input io.Reader) ([]StatusRequest, error) {
	references, err := readReferences(input, &statusRequestLayout)
	if err != nil {
		return nil, err
	}
	requests := make([]StatusRequest, len(references))
	for index := range references {
		requests[index], err = references[index].parseStatusRequest()
		if err != nil {
			return nil, err
		}
	}
	return requests, nil
}

// parseStatusRequest needs TxId or UETR. The payment may exist although no payment has another of its identifiers as its ID.
func (r *reference) parseStatusRequest() (request StatusRequest, err error) {
	original := paymentfile.OriginalIDs{TransactionID: r.fields["OrgnlTxId"], UETR: r.fields["OrgnlUETR"]}
	if name := r.fields["OrgnlMsgNmId"]; name != "" && IsISOIdentifier(name) {
		original.MessageID = r.fields["OrgnlMsgId"]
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
