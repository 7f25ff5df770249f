package paymentfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
)

// row holds the trimmed values of one CSV record, in the order of the requested columns.
type row struct {
	line   int
	values []string
}

// readRows calls visit with each row below h that is not blank.
func readRows(input *bufio.Reader, h header, columns []column, visit func(row) error) error {
	tail := &tailReader{reader: input}
	reader := csv.NewReader(tail)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = h.separator, -1, true
	reader.TrimLeadingSpace = h.separator != '\t'
	current := row{values: make([]string, len(columns))}
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return newError(h.line+parseError.StartLine, "", "%v; enclose such a field in quotes and double the quotes inside it", parseError.Err)
		} else if err != nil {
			return err
		}
		if !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		line, _ := reader.FieldPos(0)
		current.line = h.line + line
		// Even an empty extra field is refused: it is how 12,50 looks between commas.
		if len(fields) > len(h.headings) {
			return newError(current.line, "", "the row has %d fields but the header has %d; enclose a value that contains %q in quotes",
				len(fields), len(h.headings), h.separator)
		}
		if len(fields) < len(h.headings) && tail.endsWithinLine(reader.InputOffset()) {
			return newError(current.line, "", "the file ends after %d of the row's %d fields; it may be truncated", len(fields), len(h.headings))
		}
		for index, fieldIndex := range h.fieldIndexes {
			current.values[index] = ""
			if fieldIndex >= 0 && fieldIndex < len(fields) {
				current.values[index] = unescapeFormulas(strings.TrimSpace(fields[fieldIndex]))
			}
		}
		if err := visit(current); err != nil {
			return locateError(err, current.line)
		}
	}
}

// tailReader remembers how the bytes read so far end.
type tailReader struct {
	reader   io.Reader
	size     int64
	lastByte byte
}

func (t *tailReader) Read(buffer []byte) (int, error) {
	count, err := t.reader.Read(buffer)
	if count > 0 {
		t.size, t.lastByte = t.size+int64(count), buffer[count-1]
	}
	return count, err
}

// endsWithinLine reports whether the record that ends at offset has no line terminator.
func (t *tailReader) endsWithinLine(offset int64) bool { return offset == t.size && t.lastByte != '\n' }

var scientificNotationPattern = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[Ee]\+[0-9]+$`)

// refuseRoundedIDs refuses IDs that a spreadsheet has converted to numbers such as 1.23457E+11. The
// lost digits could make two payments one, or let one settle again under a new ID.
func (r row) refuseRoundedIDs(columns []column, columnIndexes ...int) error {
	for _, index := range columnIndexes {
		if value := r.values[index]; strings.Contains(value, "+") && scientificNotationPattern.MatchString(value) {
			return newError(r.line, columns[index].name, "%q was rounded by a spreadsheet; format the column as text and enter it again", value)
		}
	}
	return nil
}
