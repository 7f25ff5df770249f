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
			"StsRsnInf/Rsn/Prtry": "Prtry", "OrgnlTxId": "OrgnlTxId", "OrgnlUETR": "OrgnlUETR", "OrgnlEndToEndId": "OrgnlEndToEndId",
			"OrgnlTxRef/IntrBkSttlmAmt": "IntrBkSttlmAmt",
		},
	}
	statusRequestLayout = referenceLayout{
		element: "FIToFIPmtStsReq", groupElement: "OrgnlGrpInf", transactionElement: "TxInf", maxCount: MaxStatusRequests,
		fieldNames: map[string]string{
			"OrgnlMsgId": "OrgnlMsgId", "OrgnlGrpInf/OrgnlMsgId": "OrgnlMsgId", "OrgnlMsgNmId": "OrgnlMsgNmId", "OrgnlGrpInf/OrgnlMsgNmId": "OrgnlMsgNmId",
			"OrgnlTxId": "OrgnlTxId", "OrgnlUETR": "OrgnlUETR", "OrgnlTxRef/IntrBkSttlmDt": "IntrBkSttlmDt", "AccptncDtTm": "AccptncDtTm",
			"OrgnlEndToEndId": "OrgnlEndToEndId", "OrgnlTxRef/IntrBkSttlmAmt": "IntrBkSttlmAmt",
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

// referenceReader reads one message. See decisionChecker for the elements that it skips.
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
	case !isRead || isRepeated && (name == "Cd" || name == "Prtry"): // A rejection keeps its first reason.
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

// readReferences returns at least one reference. visitor is reader, or passes the elements to it.
func readReferences(input io.Reader, reader *referenceReader, visitor xmlVisitor) ([]reference, error) {
	layout := reader.layout
	if err := walkXML(newDocumentReader(paymentfile.NewTextReader(input)), visitor); err != nil {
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

// Description holds what a status or a status request says about its payment. An empty field says nothing.
type Description struct{ TransactionID, UETR, EndToEndID, Amount string }

func (r *reference) getDescription() Description {
	return Description{TransactionID: r.fields["OrgnlTxId"], UETR: r.fields["OrgnlUETR"], EndToEndID: r.fields["OrgnlEndToEndId"], Amount: r.fields["IntrBkSttlmAmt"]}
}

// FindMismatch returns the name of an element that contradicts transfer, or an empty string.
func (d *Description) FindMismatch(transfer *payment.Transfer, currency payment.Currency) string {
	contradicts := func(stated, saved string) bool {
		isStated := stated != "" && !strings.EqualFold(stated, placeholderID)
		// XML cannot hold every text, and its readers change white space.
		return isStated && saved != "" && IsXMLText(saved) && !slices.Equal(strings.Fields(stated), strings.Fields(saved))
	}
	amount, amountError := currency.ParseAmount(strings.TrimPrefix(d.Amount, "+"))
	switch {
	case contradicts(d.TransactionID, transfer.ID) && contradicts(d.TransactionID, cmp.Or(transfer.TransactionID, transfer.ID)):
		return "OrgnlTxId"
	case contradicts(strings.ToLower(d.UETR), transfer.UETR):
		return "OrgnlUETR"
	case contradicts(d.EndToEndID, transfer.EndToEndID):
		return "OrgnlEndToEndId"
	case d.Amount != "" && (amountError != nil || amount != transfer.Amount):
		return "OrgnlTxRef/IntrBkSttlmAmt"
	}
	return ""
}
