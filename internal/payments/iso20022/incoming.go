package iso20022

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"fmt"
	"strings"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

const (
	namespacePrefix = "urn:iso:std:iso:20022:tech:xsd:"
	// IncomingTransferName and IncomingReturnName are the versions that FormatIncoming writes.
	IncomingTransferName = "pacs.008.001.08"
	IncomingReturnName   = "pacs.004.001.09"
)

// FormatMessageID returns the MsgId that FormatIncoming gives the payment at position.
func FormatMessageID(clusterID protocol.Hash, position api.Position) string {
	return getMessageIDPrefix(clusterID) + api.FormatPosition(position)
}

// getMessageIDPrefix keeps a decision that is meant for another cluster from applying to this one.
func getMessageIDPrefix(clusterID protocol.Hash) string { return fmt.Sprintf("%x-", clusterID[:3]) }

// FormatIncoming returns a settled or reserved payment as a pacs.008 document, and a return as a pacs.004 document. It
// returns an empty string for a funding. original is the payment that a return pays back, or nil if that is unknown.
func FormatIncoming(ordered *api.OrderedPayment, original *payment.Transfer, clusterID protocol.Hash, currency payment.Currency) (string, error) {
	transfer, err := ordered.ParseTransfer(currency)
	if err != nil || transfer.Purpose.IsLiquidity() {
		return "", err
	}
	var document strings.Builder
	const bufferSize = 256
	w := &incomingWriter{Writer: Writer{Output: bufio.NewWriterSize(&document, bufferSize)}, ordered: ordered, transfer: transfer, original: original}
	name, layout, writeTransaction := IncomingTransferName, &transferLayout, w.writeTransfer
	if transfer.Purpose == payment.PurposeReturn {
		name, layout, writeTransaction = IncomingReturnName, &returnLayout, w.writeReturn
	}
	w.WriteMarkup(xml.Header, `<Document xmlns="`, namespacePrefix, name, `"><`, layout.element, "><GrpHdr>")
	w.WriteText(FormatMessageID(clusterID, ordered.Position), "MsgId")
	w.WriteText(ordered.Time.UTC().Format(time.RFC3339Nano), "CreDtTm")
	w.WriteMarkup("<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><", layout.transactionElement, ">")
	writeTransaction()
	w.writeSupplements()
	w.WriteMarkup("</", layout.transactionElement, "></", layout.element, "></Document>")
	err = w.Output.Flush()
	return document.String(), err
}

// incomingWriter writes the one transaction of a document.
type incomingWriter struct {
	Writer
	ordered  *api.OrderedPayment
	transfer payment.Transfer
	original *payment.Transfer
	// omittedIDs holds the element name and the value of each identifier that the schema does not allow.
	omittedIDs [][2]string
}

// writeIdentifier writes placeholder, which may be empty, in place of an empty or invalid value.
func (w *incomingWriter) writeIdentifier(name, value, placeholder string, isValid func(string) bool) {
	if value != "" && !isValid(value) {
		w.omittedIDs = append(w.omittedIDs, [2]string{name, value})
		value = ""
	}
	w.WriteText(cmp.Or(value, placeholder), name)
}

func (w *incomingWriter) writeAmount(name, amount string) {
	w.WriteMarkup("<", name, ` Ccy="`, w.ordered.Currency, `">`, amount, "</", name, ">")
}

func (w *incomingWriter) writeDate() {
	w.WriteText(cmp.Or(w.ordered.BusinessDay, w.transfer.Date).String(), "IntrBkSttlmDt")
}

// writeClearingReference omits the position of a reservation, by which no return could name the payment.
func (w *incomingWriter) writeClearingReference() {
	if w.ordered.Status == payment.StatusSettled {
		w.WriteText(api.FormatPosition(w.ordered.Position), "ClrSysRef")
	}
}

func (w *incomingWriter) writeTransfer() {
	t := &w.transfer
	w.WriteMarkup("<PmtId>")
	w.writeIdentifier("InstrId", t.InstructionID, "", IsISOIdentifier)
	w.writeIdentifier("EndToEndId", t.EndToEndID, placeholderID, IsISOIdentifier)
	w.writeIdentifier("TxId", cmp.Or(t.TransactionID, t.ID), "", IsISOIdentifier)
	w.writeIdentifier("UETR", t.UETR, "", IsISOUETR)
	w.writeClearingReference()
	w.WriteMarkup("</PmtId>")
	if t.RequiresAcceptance {
		w.WriteText(instantInstrument, "PmtTpInf", "LclInstrm", "Cd")
	}
	w.writeAmount("IntrBkSttlmAmt", w.ordered.Amount)
	w.writeDate()
	w.WriteText(paymentfile.FormatTime(w.ordered.Time), "AccptncDtTm")
	w.WriteMarkup("<ChrgBr>SLEV</ChrgBr><Dbtr>")
	w.WriteParty(t.DebtorName, t.DebtorAddress)
	w.WriteMarkup("</Dbtr>")
	w.WriteAccount(t.Debtor, "DbtrAcct")
	w.WriteMarkup(FormatAgent("DbtrAgt", int(w.ordered.Member), t.DebtorBIC), FormatAgent("CdtrAgt", int(*w.ordered.CreditorMember), t.CreditorBIC), "<Cdtr>")
	w.WriteParty(t.CreditorName, t.CreditorAddress)
	w.WriteMarkup("</Cdtr>")
	w.WriteAccount(t.Creditor, "CdtrAcct")
	w.WriteText(t.PurposeCode, "Purp", "Cd")
	w.WriteText(t.Reference, "RmtInf", "Ustrd")
}

// writeReturn gives the original the return's accounts in reverse, because RtrChain has none in this version.
func (w *incomingWriter) writeReturn() {
	t, original := &w.transfer, w.ordered.Original
	t.Original.ID = original.ID
	t.Original.ReturnReason = w.ordered.ReturnReason
	w.writeIdentifier("RtrId", t.ID, "", IsISOIdentifier)
	w.writeOriginalIdentifiers()
	if original.Index != nil {
		w.WriteText(api.FormatPosition(api.Position{Sequence: original.Sequence, Index: *original.Index}), "OrgnlClrSysRef")
	}
	w.writeAmount("RtrdIntrBkSttlmAmt", w.ordered.Amount)
	w.writeDate()
	w.writeClearingReference()
	w.WriteMarkup(FormatAgent("InstgAgt", int(w.ordered.Member), ""), FormatAgent("InstdAgt", int(*w.ordered.CreditorMember), ""), "<RtrRsnInf>")
	w.WriteReason(w.ordered.ReturnReason)
	for characters := []rune(t.Reference); len(characters) > 0; {
		length := min(len(characters), maxInformationLength)
		w.WriteText(string(characters[:length]), "AddtlInf")
		characters = characters[length:]
	}
	w.WriteMarkup("</RtrRsnInf><OrgnlTxRef>")
	w.WriteAccount(t.Creditor, "DbtrAcct")
	w.WriteAccount(t.Debtor, "CdtrAcct")
	w.WriteMarkup("</OrgnlTxRef>")
}

// writeOriginalIdentifiers repeats those that writeTransfer gave the original. The return itself holds only its EndToEndId, and
// its ID, which need not be its TxId.
func (w *incomingWriter) writeOriginalIdentifiers() {
	original := w.original
	if original == nil {
		w.writeIdentifier("OrgnlEndToEndId", w.transfer.EndToEndID, "", IsISOIdentifier)
		w.omittedIDs = append(w.omittedIDs, [2]string{"unavailable_original_id", w.transfer.Original.ID})
		return
	}
	w.writeIdentifier("OrgnlInstrId", original.InstructionID, "", IsISOIdentifier)
	w.writeIdentifier("OrgnlEndToEndId", original.EndToEndID, "", IsISOIdentifier)
	w.writeIdentifier("OrgnlTxId", cmp.Or(original.TransactionID, original.ID), "", IsISOIdentifier)
	w.writeIdentifier("OrgnlUETR", original.UETR, "", IsISOUETR)
}

func (w *incomingWriter) writeSupplements() {
	for _, omitted := range w.omittedIDs {
		w.writeSupplement(omitted[0], omitted[1])
	}
	w.writeSupplement("XpryDtTm", w.transfer.ExpiresAt.String())
	w.writeSupplement("envelope", w.ordered.Envelope)
	w.writeSupplement("return_warning", w.ordered.ReturnWarning)
	w.WriteAlteredFields(&w.transfer)
}
