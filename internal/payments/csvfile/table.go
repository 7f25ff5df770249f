package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

const (
	// maxRowSize keeps a quote that is never closed from reading the rest of the file into memory.
	maxRowSize = 1 << 20
	// maxSharedRowSize is the size of the largest row whose values share its memory. The values of a
	// larger one are copied, so that a caller who keeps them does not keep its other columns too.
	maxSharedRowSize = 512
)

// row holds the trimmed values of one CSV record, in the order of the requested columns.
type row struct {
	line   int
	values []string
	// misreadID is values[0] with the byte-order mark that began the row, or empty if there was none.
	misreadID string
	// isQuotedAsText takes the index of a value that is not empty.
	isQuotedAsText func(columnIndex int) bool
}

// tableReader reads the rows below a header.
type tableReader struct {
	header
	columns []column
	options paymentfile.Options
	// unnamedIndexes are the fields without a heading that must be empty.
	unnamedIndexes   []int
	checkRowCurrency func(fields []string, line int) error
	checkSplitAmount func(fields []string, rawRow []byte, line int) error
	truncation       *truncationCheck

	input  *paymentfile.BoundedReader
	parser *csv.Reader
	// rawText holds the bytes that parser has read beyond the current record.
	rawText bytes.Buffer

	// fields, rawRow and current describe the current record, and are valid until the next one is read.
	fields  []string
	rawRow  []byte
	current row
}

// readRows calls visit with each row below h that is not blank. It refuses every currency but options.Currency, and
// every value outside columns and options.IgnoredColumns.
func readRows(input *bufio.Reader, h header, columns []column, options paymentfile.Options, visit func(row) error) error {
	h.mapColumns(columns, options.IgnoredColumns)
	if err := h.validate(columns, options.IgnoredColumns); err != nil {
		return err
	}
	if err := h.checkHeaderCurrency(columns, options.Currency); err != nil {
		return err
	}
	table := newTableReader(input, h, columns, options)
	for {
		if err := table.readRecord(); err != nil {
			return convertCSVError(err, h.line, table.current.line)
		}
		if !slices.ContainsFunc(table.fields, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		if err := table.visitRecord(visit); err != nil {
			return paymentfile.LocateError(err, table.current.line)
		}
	}
}

func newTableReader(input io.Reader, h header, columns []column, options paymentfile.Options) *tableReader {
	isIgnoredField := func(index int) bool { return isIgnored(h.headings[index], options.IgnoredColumns) }
	t := &tableReader{
		header:           h,
		columns:          columns,
		options:          options,
		unnamedIndexes:   slices.DeleteFunc(h.listUnknownFields(), isIgnoredField),
		checkRowCurrency: h.newRowCurrencyCheck(options.Currency),
		checkSplitAmount: h.newSplitAmountCheck(columns, options),
		truncation:       h.newTruncationCheck(columns, options),
		current:          row{line: h.line, values: make([]string, len(columns))},
	}
	t.input = &paymentfile.BoundedReader{Input: io.TeeReader(input, &t.rawText)}
	t.parser = csv.NewReader(t.input)
	t.parser.Comma = h.separator
	t.parser.FieldsPerRecord = -1
	t.parser.ReuseRecord = true
	t.parser.TrimLeadingSpace = h.separator != '\t'
	t.current.isQuotedAsText = func(columnIndex int) bool {
		return isQuotedAsText(t.parser, t.rawRow, t.fields, t.fieldIndexes[columnIndex])
	}
	return t
}

func (t *tableReader) readRecord() (err error) {
	rowOffset := t.parser.InputOffset()
	t.input.Limit = rowOffset + maxRowSize
	t.fields, err = t.parser.Read()
	if err != nil {
		return err
	}
	t.rawRow = t.rawText.Next(int(t.parser.InputOffset() - rowOffset))
	line, _ := t.parser.FieldPos(0)
	t.current.line = t.line + line
	// Each part of a concatenated file may begin with a byte-order mark.
	t.current.misreadID = ""
	if rest, hasMark := strings.CutPrefix(t.fields[0], "\ufeff"); hasMark && !t.keepsSpaces {
		if t.fieldIndexes[0] == 0 {
			t.current.misreadID = getValue(t.fields, 0)
		}
		t.fields[0] = rest
	}
	return nil
}

// visitRecord checks the current record, and passes it to visit.
func (t *tableReader) visitRecord(visit func(row) error) error {
	line := t.current.line
	// Even an empty extra field is refused: it is how 12,50 looks between commas.
	if len(t.fields) > len(t.headings) {
		return paymentfile.NewError(line, "", "the row has %d fields but the header has %d; enclose a value that contains %q in quotes",
			len(t.fields), len(t.headings), t.separator)
	}
	err := cmp.Or(
		refuseComment(t.fields[0], t.rawRow, line),
		t.checkRowEnd(),
		t.refuseJoinedFields(t.fields, line),
		t.checkSplitAmount(t.fields, t.rawRow, line),
		t.checkRowCurrency(t.fields, line),
		t.refuseUnnamedValues(),
	)
	if err != nil {
		return err
	}
	t.setValues()
	if err := visit(t.current); err != nil {
		return err
	}
	// A row that stray quotes have enclosed would be missing from the count.
	if t.options.ExpectedCount != nil {
		return nil
	}
	return t.refuseEnclosedRows(t.columns, t.fields, t.rawRow, line)
}

// checkRowEnd refuses a last row without a line break that shows damage.
func (t *tableReader) checkRowEnd() error {
	line := t.current.line
	lastValue := getValue(t.fields, len(t.headings)-1)
	if !t.input.EndsWithinLine(t.parser.InputOffset()) {
		t.truncation.addRow(lastValue)
		return nil
	}
	if len(t.fields) < len(t.headings) {
		return paymentfile.NewError(line, "", "the file ends after %d of the row's %d fields; it may be truncated", len(t.fields), len(t.headings))
	}
	return cmp.Or(t.refuseAppendedRows(t.columns, t.fields[len(t.fields)-1], line), t.truncation.checkLastRow(lastValue, t.rawRow, line))
}

func (t *tableReader) refuseUnnamedValues() error {
	for _, index := range t.unnamedIndexes {
		if index >= len(t.fields) {
			break
		}
		if value := getValue(t.fields, index); value != "" {
			return paymentfile.NewError(t.current.line, "", `column %d has the value %.40q but no heading; name it, or pass --ignore-column ""`, index+1, value)
		}
	}
	return nil
}

func (t *tableReader) setValues() {
	for index, fieldIndex := range t.fieldIndexes {
		value := getValue(t.fields, fieldIndex)
		if t.keepsSpaces && fieldIndex >= 0 && fieldIndex < len(t.fields) {
			value = unescapeFormulas(t.fields[fieldIndex])
		}
		if len(t.rawRow) > maxSharedRowSize {
			value = strings.Clone(value)
		}
		t.current.values[index] = value
	}
}

// convertCSVError returns nil at the end of the file. previousLine is where the last valid row began.
func convertCSVError(err error, headerLine, previousLine int) error {
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return paymentfile.NewError(headerLine+parseError.StartLine, "", "%v; enclose such a field in quotes and double the quotes inside it", parseError.Err)
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, paymentfile.ErrLimitExceeded):
		return paymentfile.NewError(previousLine, "", "the next row has more than %d bytes; it may have a quote that is never closed", maxRowSize)
	}
	return err
}

// getValue returns the text of the field at index, or an empty string if the row has no such field.
func getValue(fields []string, index int) string {
	if index < 0 || index >= len(fields) {
		return ""
	}
	return unescapeFormulas(strings.TrimSpace(fields[index]))
}
