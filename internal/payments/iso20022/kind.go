package iso20022

import (
	"bytes"
	"errors"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// MessageKind selects the function that reads a message.
type MessageKind int

// The kinds of ReadPayments, ReadDecisions and ReadStatusRequests.
const (
	KindPayments MessageKind = iota
	KindDecisions
	KindStatusRequests
)

var errKindFound = errors.New("the kind of the message is known")

// kindFinder stops at the first message.
type kindFinder struct{ kind MessageKind }

func (f *kindFinder) startElement(path []string, _ []startTag, _ int) error {
	switch getAncestor(path, 0) {
	case statusReportLayout.element:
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

// MaxHeaderSize is the number of bytes that FindMessageKind examines.
const MaxHeaderSize = 64 << 10

// FindMessageKind returns the kind of the first message that begins in the first 64 KiB of content, or else KindPayments.
func FindMessageKind(content []byte) MessageKind {
	var finder kindFinder
	input := bytes.NewReader(content[:min(len(content), MaxHeaderSize)])
	_ = walkXML(newDocumentReader(paymentfile.NewTextReader(input)), &finder) // The reader of the kind reports invalid content.
	return finder.kind
}
