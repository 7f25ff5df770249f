package iso20022

import (
	"bufio"
	"encoding/xml"
	"regexp"
	"slices"
	"unicode/utf8"

	"mirova.example/viewsync/payment"
)

// An address has at most seven lines.
const (
	addressLineLength = 70
	maxAddressLength  = 7 * addressLineLength
)

var externalCodePattern = regexp.MustCompile(`^[A-Z0-9]{4}$`)

// Writer writes elements without the reflection of xml.Encoder. Output keeps
// the first error, which EndLine returns.
type Writer struct {
	Output *bufio.Writer
	text   []byte
}

// WriteMarkup writes parts without escapes.
func (w *Writer) WriteMarkup(parts ...string) {
	markup := w.Output.AvailableBuffer()
	for _, part := range parts {
		markup = append(markup, part...)
	}
	_, _ = w.Output.Write(markup)
}

// WriteText writes text inside the nested elements of path, or nothing if text is empty.
func (w *Writer) WriteText(text string, path ...string) {
	if text == "" {
		return
	}
	for _, name := range path {
		w.WriteMarkup("<", name, ">")
	}
	w.text = append(w.text[:0], text...)
	_ = xml.EscapeText(w.Output, w.text)
	for _, name := range slices.Backward(path) {
		w.WriteMarkup("</", name, ">")
	}
}

// EndLine writes markup and a line break.
func (w *Writer) EndLine(markup string) error {
	w.WriteMarkup(markup)
	return w.Output.WriteByte('\n')
}

// WriteAccount writes the element role, such as DbtrAcct.
func (w *Writer) WriteAccount(accountID, role string) {
	if payment.IsValidIBAN(accountID) {
		w.WriteText(accountID, role, "Id", "IBAN")
	} else {
		w.WriteText(accountID, role, "Id", "Othr", "Id")
	}
}

// WriteParty writes the children of a party, with as much of address as the schema allows.
func (w *Writer) WriteParty(name, address string) {
	w.WriteText(name, "Nm")
	if address != "" {
		characters := []rune(address)
		w.WriteMarkup("<PstlAdr>")
		for line := range slices.Chunk(characters[:min(len(characters), maxAddressLength)], addressLineLength) {
			w.WriteText(string(line), "AdrLine")
		}
		w.WriteMarkup("</PstlAdr>")
	}
}

// WriteReason writes the element Rsn of a return.
func (w *Writer) WriteReason(reason string) {
	if externalCodePattern.MatchString(reason) {
		w.WriteText(reason, "Rsn", "Cd")
	} else {
		w.WriteText(reason, "Rsn", "Prtry")
	}
}

// WriteAlteredFields repeats, with escapes, each field in which WriteText has replaced a character by U+FFFD, and an address
// that WriteParty has cut. The escapes could exceed the maximum length of any other element.
func (w *Writer) WriteAlteredFields(t *payment.Transfer) {
	for _, field := range []struct{ name, text string }{
		{"id", t.ID}, {"debtor", t.Debtor}, {"creditor", t.Creditor}, {"reference", t.Reference},
		{"end_to_end_id", t.EndToEndID}, {"instruction_id", t.InstructionID}, {"transaction_id", t.TransactionID},
		{"original_id", t.Original.ID}, {"return_reason", t.Original.ReturnReason},
		{"debtor_name", t.DebtorName}, {"debtor_address", t.DebtorAddress}, {"purpose_code", t.PurposeCode},
		{"creditor_name", t.CreditorName}, {"creditor_address", t.CreditorAddress},
	} {
		if !IsXMLText(field.text) || utf8.RuneCountInString(field.text) > maxAddressLength {
			w.writeSupplement(field.name, field.text)
		}
	}
}

// writeSupplement writes SplmtryData, or nothing if text is empty.
func (w *Writer) writeSupplement(name, text string) {
	if text != "" {
		w.WriteMarkup("<SplmtryData>")
		w.WriteText(name, "PlcAndNm")
		w.WriteText(EscapeNonXMLText(text), "Envlp", "EscapedText")
		w.WriteMarkup("</SplmtryData>")
	}
}
