package csvfile

import (
	"bufio"
	"encoding/csv"
	"io"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"

	"mirova.example/viewsync/payment"
)

// Writer writes CSV in which no text can become a spreadsheet formula. It puts an apostrophe before
// such text, which this package's readers remove again.
type Writer struct {
	// buffer makes fewer system calls than the 4 KiB one of csv.Writer.
	buffer *bufio.Writer
	writer *csv.Writer
	fields []string
}

// NewWriter returns a buffered writer. Call Flush after the last row.
func NewWriter(output io.Writer) *Writer {
	buffer := bufio.NewWriterSize(output, paymentfile.BufferSize)
	return &Writer{buffer: buffer, writer: csv.NewWriter(buffer)}
}

// WriteRow writes one row. A negative number such as -12.50 stays a number. A first field that begins with a
// comment marker is quoted, as the readers require.
func (w *Writer) WriteRow(fields ...string) error {
	w.fields = w.fields[:0]
	for _, field := range fields {
		w.fields = append(w.fields, escapeFormulas(field))
	}
	if len(fields) > 0 && findCommentMarker(w.fields[0]) != "" {
		// csv.Writer cannot be told to quote a field. The buffer keeps any error for Flush.
		w.writer.Flush()
		_, _ = w.buffer.WriteString(`"` + strings.ReplaceAll(w.fields[0], `"`, `""`) + `"`)
		w.fields[0] = ""
	}
	return w.writer.Write(w.fields)
}

// Flush writes the buffered rows and returns the first error of any write.
func (w *Writer) Flush() error {
	w.writer.Flush()
	return w.buffer.Flush()
}

func escapeFormulas(field string) string {
	if digits, isNegative := strings.CutPrefix(field, "-"); isNegative && digits != "" && isDigits(strings.Replace(digits, ".", "", 1)) {
		return field
	}
	return mapCells(field, func(cell string) string {
		if isFormula(cell) {
			return "'" + cell
		}
		return cell
	})
}

func unescapeFormulas(field string) string {
	if !strings.Contains(field, "'") {
		return field
	}
	return mapCells(field, func(cell string) string {
		if strings.HasPrefix(cell, "'") && isFormula(cell) {
			return cell[1:]
		}
		return cell
	})
}

// mapCells converts each part of field between semicolons, because a spreadsheet in a locale that
// separates by semicolon starts a cell at each, whatever the quoting.
func mapCells(field string, convert func(cell string) string) string {
	if !strings.Contains(field, ";") {
		return convert(field)
	}
	cells := strings.Split(field, ";")
	for index, cell := range cells {
		cells[index] = convert(cell)
	}
	return strings.Join(cells, ";")
}

// isFormula skips apostrophes too, which makes the escaping reversible.
func isFormula(cell string) bool {
	for index := range len(cell) {
		switch cell[index] {
		case ' ', '"', '\'':
		case '=', '+', '-', '@', '\t', '\r', '\n':
			return true
		default:
			return false
		}
	}
	return false
}

// DetailColumns end each row of an export and of a statement.
var DetailColumns = append(payment.DetailNames[:], "envelope")

// AppendDetails appends the values of DetailColumns to row.
func AppendDetails(row []string, details *payment.Details, envelope payment.EnvelopeState) []string {
	for _, text := range details.ListFields() {
		row = append(row, *text)
	}
	return append(row, envelope.String())
}
