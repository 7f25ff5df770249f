package statement

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	camt053Namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"
	// maxISOAmount has the 18 digits that the schema allows.
	maxISOAmount = 999_999_999_999_999_999
	// An address has at most seven lines.
	addressLineLength   = 70
	maxISOAddressLength = 7 * addressLineLength
)

// camtEncoder writes one Stmt, whose account is the sum of the member's accounts, with one Ntry on each line.
type camtEncoder struct {
	*summary
	xmlWriter
	dateText string
}

func newCamtEncoder(s *summary, output io.Writer) *camtEncoder {
	return &camtEncoder{summary: s, xmlWriter: xmlWriter{output: bufio.NewWriterSize(output, bufferSize)}, dateText: s.date.String()}
}

func (e *camtEncoder) writeAmount(amount int64, isCredit bool) error {
	if amount > maxISOAmount {
		return fmt.Errorf("the amount %s has more than the 18 digits that camt.053 allows; use CSV", e.Currency.FormatAmount(amount))
	}
	side := "DBIT"
	if isCredit {
		side = "CRDT"
	}
	e.writeMarkup(`<Amt Ccy="`, e.Currency.Code, `">`, e.Currency.FormatAmount(amount), "</Amt><CdtDbtInd>", side, "</CdtDbtInd>")
	return nil
}

func (e *camtEncoder) writeBalance(code string, balance int64) error {
	e.writeMarkup("<Bal>")
	e.writeText(code, "Tp", "CdOrPrtry", "Cd")
	err := e.writeAmount(balance, true)
	e.writeText(e.dateText, "Dt", "Dt")
	return cmp.Or(err, e.endLine("</Bal>"))
}

func (e *camtEncoder) writeOpening() error {
	statementID, closingCode := fmt.Sprintf("%x-%d-%s", e.Genesis.ClusterID[:3], e.Member, strings.ReplaceAll(e.dateText, "-", "")), "CLBD"
	if !e.isClosed {
		statementID, closingCode = fmt.Sprintf("%s-%d", statementID, e.getLastSequence()), "ITBD"
	}
	e.writeMarkup(xml.Header, `<Document xmlns="`, camt053Namespace, "\"><BkToCstmrStmt>\n<GrpHdr>")
	e.writeText(rand.Text(), "MsgId")
	e.writeText(time.Now().UTC().Format(time.RFC3339), "CreDtTm")
	e.writeMarkup("</GrpHdr>\n<Stmt><Id>", statementID, "</Id><Acct>")
	e.writeText(fmt.Sprint("MEMBER-", e.Member), "Id", "Othr", "Id")
	e.writeText(e.Currency.Code, "Ccy")
	return cmp.Or(e.endLine("</Acct>"), e.writeBalance("OPBD", e.openingBalance), e.writeBalance(closingCode, e.closingBalance))
}

func (e *camtEncoder) writeBooking(b *booking, _ int64) error {
	e.writeMarkup("<Ntry>")
	if err := e.writeAmount(b.Amount, b.isCredit); err != nil {
		return err
	}
	e.writeMarkup("<Sts><Cd>BOOK</Cd></Sts>")
	e.writeText(paymentfile.FormatTime(b.time), "BookgDt", "DtTm")
	e.writeText(e.dateText, "ValDt", "Dt")
	position := ""
	if b.position.Sequence != 0 {
		position = api.FormatPosition(b.position)
	}
	entryReference := position
	if position != "" && b.isCredit && b.debtorMember == b.creditorMember {
		entryReference += "-C" // The debit has the position. An importer would drop a second entry with it as a duplicate.
	}
	e.writeText(entryReference, "AcctSvcrRef")
	e.writeText(b.kind, "BkTxCd", "Prtry", "Cd")
	if position != "" {
		e.writeDetails(b, position)
	}
	e.writeText(b.ID, "AddtlNtryInf")
	return e.endLine("</Ntry>")
}

func (e *camtEncoder) writeDetails(b *booking, position string) {
	// The ledger accepts identifiers that the schema does not, such as a UUID in TxId.
	var information []string
	writeReference := func(name, value string, isValid func(string) bool) {
		if value == "" || isValid(value) {
			e.writeText(value, name)
		} else {
			information = append(information, name+" "+value)
		}
	}
	e.writeMarkup("<NtryDtls><TxDtls><Refs>")
	writeReference("InstrId", b.InstructionID, iso20022.IsISOIdentifier)
	writeReference("EndToEndId", b.EndToEndID, iso20022.IsISOIdentifier)
	writeReference("UETR", b.UETR, iso20022.IsISOUETR)
	writeReference("TxId", cmp.Or(b.TransactionID, b.ID), iso20022.IsISOIdentifier)
	e.writeText(position, "ClrSysRef")
	e.writeMarkup("</Refs><RltdPties>")
	e.writeParty(b.DebtorName, b.DebtorAddress, "Dbtr")
	e.writeAccount(b.Debtor, "DbtrAcct")
	e.writeParty(b.CreditorName, b.CreditorAddress, "Cdtr")
	e.writeAccount(b.Creditor, "CdtrAcct")
	e.writeMarkup("</RltdPties><RltdAgts>")
	e.writeMarkup(iso20022.FormatAgent("DbtrAgt", b.debtorMember, b.DebtorBIC))
	e.writeMarkup(iso20022.FormatAgent("CdtrAgt", b.creditorMember, b.CreditorBIC))
	e.writeMarkup("</RltdAgts>")
	e.writeText(b.PurposeCode, "Purp", "Cd")
	e.writeText(b.Reference, "RmtInf", "Ustrd")
	if b.Purpose == payment.PurposeReturn {
		e.writeMarkup("<RtrInf>")
		e.writeText(b.Original.ReturnReason, "Rsn", getReasonElement(b.Original.ReturnReason))
		e.writeText(formatOriginalPosition(&b.Original)+" "+b.Original.ID, "AddtlInf")
		e.writeMarkup("</RtrInf>")
	}
	if b.ExpiresAt != 0 {
		information = append(information, "XpryDtTm "+b.ExpiresAt.String())
	}
	if b.envelope != payment.EnvelopeAbsent {
		information = append(information, "envelope "+b.envelope.String())
	}
	e.writeText(strings.Join(information, "; "), "AddtlTxInf")
	e.writeNonXMLFields(b)
	e.writeMarkup("</TxDtls></NtryDtls>")
}

// writeParty writes as much of address as the schema allows.
func (e *camtEncoder) writeParty(name, address, role string) {
	if name == "" && address == "" {
		return
	}
	e.writeMarkup("<", role, "><Pty>")
	e.writeText(name, "Nm")
	if address != "" {
		characters := []rune(address)
		e.writeMarkup("<PstlAdr>")
		for line := range slices.Chunk(characters[:min(len(characters), maxISOAddressLength)], addressLineLength) {
			e.writeText(string(line), "AdrLine")
		}
		e.writeMarkup("</PstlAdr>")
	}
	e.writeMarkup("</Pty></", role, ">")
}

// writeNonXMLFields repeats, with escapes, each field in which writeText has replaced a character by U+FFFD, and an address
// that writeParty has cut. The escapes could exceed the maximum length of any other element.
func (e *camtEncoder) writeNonXMLFields(b *booking) {
	for _, field := range []struct{ name, text string }{
		{"id", b.ID}, {"debtor", b.Debtor}, {"creditor", b.Creditor}, {"reference", b.Reference},
		{"end_to_end_id", b.EndToEndID}, {"instruction_id", b.InstructionID}, {"transaction_id", b.TransactionID},
		{"original_id", b.Original.ID}, {"return_reason", b.Original.ReturnReason},
		{"debtor_name", b.DebtorName}, {"debtor_address", b.DebtorAddress}, {"purpose_code", b.PurposeCode},
		{"creditor_name", b.CreditorName}, {"creditor_address", b.CreditorAddress},
	} {
		if !iso20022.IsXMLText(field.text) || utf8.RuneCountInString(field.text) > maxISOAddressLength {
			e.writeMarkup("<SplmtryData>")
			e.writeText(field.name, "PlcAndNm")
			e.writeText(iso20022.EscapeNonXMLText(field.text), "Envlp", "EscapedText")
			e.writeMarkup("</SplmtryData>")
		}
	}
}

var externalCodePattern = regexp.MustCompile(`^[A-Z0-9]{4}$`)

func getReasonElement(reason string) string {
	if externalCodePattern.MatchString(reason) {
		return "Cd"
	}
	return "Prtry"
}

func (e *camtEncoder) writeAccount(accountID, role string) {
	if payment.IsValidIBAN(accountID) {
		e.writeText(accountID, role, "Id", "IBAN")
	} else {
		e.writeText(accountID, role, "Id", "Othr", "Id")
	}
}

func (e *camtEncoder) writeCursor(cursor string) error {
	return e.endLine(api.StatementCursorComment + cursor + " -->")
}

func (e *camtEncoder) writeClosing() error {
	return e.endLine(api.StatementEndTags)
}

func (e *camtEncoder) flushOutput() error { return e.output.Flush() }
