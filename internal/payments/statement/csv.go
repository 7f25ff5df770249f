package statement

import (
	"cmp"
	"io"
	"slices"
	"strconv"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

var csvColumns = slices.Concat([]string{
	"entry", "date", "currency", "balance", "amount", "purpose", "id", "sequence", "index", "time",
	"debtor", "creditor", "debtor_member", "creditor_member", "reference", "uetr", "end_to_end_id", "original_id", "original_position",
	"expires_at",
}, csvfile.DetailColumns, []string{"return_warning"})

type csvEncoder struct {
	*summary
	rows     *csvfile.Writer
	dateText string
	// row is the buffer of writeBooking.
	row []string
}

func newCSVEncoder(s *summary, output io.Writer) *csvEncoder {
	return &csvEncoder{summary: s, rows: csvfile.NewWriter(output), dateText: s.date.String()}
}

// writeRow takes a value for each of csvColumns, and writes those that the statement's header has.
func (e *csvEncoder) writeRow(row []string) error {
	if e.lacksReturnWarning {
		row = row[:len(row)-1]
	}
	return e.rows.WriteRow(row...)
}

// writeShortRow leaves the columns after fields empty.
func (e *csvEncoder) writeShortRow(fields ...string) error {
	row := make([]string, len(csvColumns))
	copy(row, fields)
	return e.writeRow(row)
}

func (e *csvEncoder) writeBalance(name string, balance int64) error {
	return e.writeShortRow(name, e.dateText, e.Currency.Code, e.Currency.FormatAmount(balance))
}

func (e *csvEncoder) writeOpening() error {
	return cmp.Or(e.rows.WriteRow(csvColumns...), e.writeBalance("opening_balance", e.openingBalance))
}

func (e *csvEncoder) writeBooking(b *booking, balanceAfter int64) error {
	side, sequence, index, originalPosition := "debit", "", "", ""
	if b.isCredit {
		side = "credit"
	}
	if b.position.Sequence != 0 {
		sequence, index = strconv.FormatUint(uint64(b.position.Sequence), 10), strconv.FormatUint(uint64(b.position.Index), 10)
	}
	if b.Purpose == payment.PurposeReturn {
		originalPosition = formatOriginalPosition(&b.Original)
	}
	e.row = append(e.row[:0], side, e.dateText, e.Currency.Code, e.Currency.FormatAmount(balanceAfter), e.Currency.FormatAmount(b.Amount),
		b.kind, b.ID, sequence, index, paymentfile.FormatTime(b.time), b.Debtor, b.Creditor, paymentfile.FormatMember(b.debtorMember), paymentfile.FormatMember(b.creditorMember),
		b.Reference, b.UETR, b.EndToEndID, b.Original.ID, originalPosition, b.ExpiresAt.String())
	e.row = append(csvfile.AppendDetails(e.row, &b.Details, b.envelope), b.returnWarning)
	return e.writeRow(e.row)
}

func (e *csvEncoder) writeCursor(cursor string) error { return e.writeShortRow("cursor", cursor) }

func (e *csvEncoder) writeClosing() error {
	name := "provisional_closing_balance"
	if e.isClosed {
		name = "closing_balance"
	}
	return e.writeBalance(name, e.closingBalance)
}

func (e *csvEncoder) flushOutput() error { return e.rows.Flush() }

func formatOriginalPosition(original *payment.Original) string {
	return api.FormatPosition(api.Position{Sequence: protocol.Sequence(original.Sequence), Index: original.Index})
}
