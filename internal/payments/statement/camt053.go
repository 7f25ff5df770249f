package statement

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"strings"
	"time"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/iso20022"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

const (
	camt053Namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"
	// maxISOAmount has the 18 digits that the schema allows.
	maxISOAmount = 999_999_999_999_999_999
)

// camtEncoder writes one Stmt, whose account is the sum of the member's accounts, with one Ntry on each line.
type camtEncoder struct {
	*summary
	iso20022.Writer
	dateText string
}

func newCamtEncoder(s *summary, output io.Writer) *camtEncoder {
	return &camtEncoder{summary: s, Writer: iso20022.Writer{Output: bufio.NewWriterSize(output, bufferSize)}, dateText: s.date.String()}
}

func (e *camtEncoder) writeAmount(amount int64, isCredit bool) error {
	if amount > maxISOAmount {
		return fmt.Errorf("the amount %s has more than the 18 digits that camt.053 allows; use CSV", e.Currency.FormatAmount(amount))
	}
	side := "DBIT"
	if isCredit {
		side = "CRDT"
	}
	e.WriteMarkup(`<Amt Ccy="`, e.Currency.Code, `">`, e.Currency.FormatAmount(amount), "</Amt><CdtDbtInd>", side, "</CdtDbtInd>")
	return nil
}

func (e *camtEncoder) writeBalance(code string, balance int64) error {
	e.WriteMarkup("<Bal>")
	e.WriteText(code, "Tp", "CdOrPrtry", "Cd")
	err := e.writeAmount(balance, true)
	e.WriteText(e.dateText, "Dt", "Dt")
	return cmp.Or(err, e.EndLine("</Bal>"))
}

func (e *camtEncoder) writeOpening() error {
	statementID, closingCode := fmt.Sprintf("%x-%d-%s", e.Genesis.ClusterID[:3], e.Member, strings.ReplaceAll(e.dateText, "-", "")), "CLBD"
	if !e.isClosed {
		statementID, closingCode = fmt.Sprintf("%s-%d", statementID, e.getLastSequence()), "ITBD"
	}
	e.WriteMarkup(xml.Header, `<Document xmlns="`, camt053Namespace, "\"><BkToCstmrStmt>\n<GrpHdr>")
	e.WriteText(rand.Text(), "MsgId")
	e.WriteText(time.Now().UTC().Format(time.RFC3339), "CreDtTm")
	e.WriteMarkup("</GrpHdr>\n<Stmt><Id>", statementID, "</Id><Acct>")
	e.WriteText(fmt.Sprint("MEMBER-", e.Member), "Id", "Othr", "Id")
	e.WriteText(e.Currency.Code, "Ccy")
	return cmp.Or(e.EndLine("</Acct>"), e.writeBalance("OPBD", e.openingBalance), e.writeBalance(closingCode, e.closingBalance))
}

func (e *camtEncoder) writeBooking(b *booking, _ int64) error {
	e.WriteMarkup("<Ntry>")
	if err := e.writeAmount(b.Amount, b.isCredit); err != nil {
		return err
	}
	e.WriteMarkup("<Sts><Cd>BOOK</Cd></Sts>")
	e.WriteText(paymentfile.FormatTime(b.time), "BookgDt", "DtTm")
	e.WriteText(e.dateText, "ValDt", "Dt")
	position := ""
	if b.position.Sequence != 0 {
		position = api.FormatPosition(b.position)
	}
	entryReference := position
	if position != "" && b.isCredit && b.debtorMember == b.creditorMember {
		entryReference += "-C" // The debit has the position. An importer would drop a second entry with it as a duplicate.
	}
	e.WriteText(entryReference, "AcctSvcrRef")
	e.WriteText(b.kind, "BkTxCd", "Prtry", "Cd")
	if position != "" {
		e.writeDetails(b, position)
	}
	e.WriteText(b.ID, "AddtlNtryInf")
	return e.EndLine("</Ntry>")
}

func (e *camtEncoder) writeDetails(b *booking, position string) {
	// The ledger accepts identifiers that the schema does not, such as a UUID in TxId.
	var information []string
	writeReference := func(name, value string, isValid func(string) bool) {
		if value == "" || isValid(value) {
			e.WriteText(value, name)
		} else {
			information = append(information, name+" "+value)
		}
	}
	e.WriteMarkup("<NtryDtls><TxDtls><Refs>")
	writeReference("InstrId", b.InstructionID, iso20022.IsISOIdentifier)
	writeReference("EndToEndId", b.EndToEndID, iso20022.IsISOIdentifier)
	writeReference("UETR", b.UETR, iso20022.IsISOUETR)
	writeReference("TxId", cmp.Or(b.TransactionID, b.ID), iso20022.IsISOIdentifier)
	e.WriteText(position, "ClrSysRef")
	e.WriteMarkup("</Refs><RltdPties>")
	e.writeParty(b.DebtorName, b.DebtorAddress, "Dbtr")
	e.WriteAccount(b.Debtor, "DbtrAcct")
	e.writeParty(b.CreditorName, b.CreditorAddress, "Cdtr")
	e.WriteAccount(b.Creditor, "CdtrAcct")
	e.WriteMarkup("</RltdPties><RltdAgts>")
	e.WriteMarkup(iso20022.FormatAgent("DbtrAgt", b.debtorMember, b.DebtorBIC))
	e.WriteMarkup(iso20022.FormatAgent("CdtrAgt", b.creditorMember, b.CreditorBIC))
	e.WriteMarkup("</RltdAgts>")
	e.WriteText(b.PurposeCode, "Purp", "Cd")
	e.WriteText(b.Reference, "RmtInf", "Ustrd")
	if b.Purpose == payment.PurposeReturn {
		e.WriteMarkup("<RtrInf>")
		e.WriteReason(b.Original.ReturnReason)
		e.WriteText(formatOriginalPosition(&b.Original)+" "+b.Original.ID, "AddtlInf")
		e.WriteMarkup("</RtrInf>")
	}
	if b.ExpiresAt != 0 {
		information = append(information, "XpryDtTm "+b.ExpiresAt.String())
	}
	if b.envelope != payment.EnvelopeAbsent {
		information = append(information, "envelope "+b.envelope.String())
	}
	if b.returnWarning != "" {
		information = append(information, "return_warning "+b.returnWarning)
	}
	e.WriteText(strings.Join(information, "; "), "AddtlTxInf")
	e.WriteAlteredFields(&b.Transfer)
	e.WriteMarkup("</TxDtls></NtryDtls>")
}

func (e *camtEncoder) writeParty(name, address, role string) {
	if name != "" || address != "" {
		e.WriteMarkup("<", role, "><Pty>")
		e.WriteParty(name, address)
		e.WriteMarkup("</Pty></", role, ">")
	}
}

func (e *camtEncoder) writeCursor(cursor string) error {
	return e.EndLine(api.StatementCursorComment + cursor + " -->")
}

func (e *camtEncoder) writeClosing() error {
	return e.EndLine(api.StatementEndTags)
}

func (e *camtEncoder) flushOutput() error { return e.Output.Flush() }
