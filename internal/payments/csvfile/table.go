package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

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

// readRows calls visit with each row below h that is not blank. It refuses every currency but options.Currency, and
// every value outside columns and options.IgnoredColumns.
func readRows(input *bufio.Reader, h header, columns []column, options paymentfile.Options, visit func(row) error) error {
	ignoredHeadings, currency := options.IgnoredColumns, options.Currency
	h.mapColumns(columns, ignoredHeadings)
	if err := h.validate(columns, ignoredHeadings); err != nil {
		return err
	}
	unnamedIndexes := slices.DeleteFunc(h.listUnknownFields(), func(index int) bool { return isIgnored(h.headings[index], ignoredHeadings) })
	if err := h.checkHeaderCurrency(columns, currency); err != nil {
		return err
	}
	checkRowCurrency, checkSplitAmount := h.newRowCurrencyCheck(currency), h.newSplitAmountCheck(columns, options)
	checkHashComment, checkSlashComment := h.newCommentCheck("#"), h.newCommentCheck("//")
	var rawText bytes.Buffer
	tail := &paymentfile.BoundedReader{Input: io.TeeReader(input, &rawText)}
	reader := csv.NewReader(tail)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = h.separator, -1, true
	reader.TrimLeadingSpace = h.separator != '\t'
	current := row{line: h.line, values: make([]string, len(columns))}
	var fields []string
	var rawRow []byte
	current.isQuotedAsText = func(columnIndex int) bool { return isQuotedAsText(reader, rawRow, fields, h.fieldIndexes[columnIndex]) }
	for {
		rowOffset := reader.InputOffset()
		tail.Limit = rowOffset + maxRowSize
		var err error
		if fields, err = reader.Read(); err != nil {
			return convertCSVError(err, h.line, current.line)
		}
		rawRow = rawText.Next(int(reader.InputOffset() - rowOffset))
		// Each part of a concatenated file may begin with a byte-order mark.
		current.misreadID = ""
		if rest, hasMark := strings.CutPrefix(fields[0], "\ufeff"); hasMark && !h.keepsSpaces {
			if h.fieldIndexes[0] == 0 {
				current.misreadID = getValue(fields, 0)
			}
			fields[0] = rest
		}
		line, _ := reader.FieldPos(0)
		current.line = h.line + line
		if !slices.ContainsFunc(fields, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		// Even an empty extra field is refused: it is how 12,50 looks between commas.
		if len(fields) > len(h.headings) {
			return paymentfile.NewError(current.line, "", "the row has %d fields but the header has %d; enclose a value that contains %q in quotes",
				len(fields), len(h.headings), h.separator)
		}
		if tail.EndsWithinLine(reader.InputOffset()) {
			if len(fields) < len(h.headings) {
				return paymentfile.NewError(current.line, "", "the file ends after %d of the row's %d fields; it may be truncated", len(fields), len(h.headings))
			}
			if err := h.refuseAppendedRows(columns, fields[len(fields)-1], current.line); err != nil {
				return err
			}
		}
		for index, fieldIndex := range h.fieldIndexes {
			if current.values[index] = getValue(fields, fieldIndex); h.keepsSpaces && fieldIndex >= 0 && fieldIndex < len(fields) {
				current.values[index] = unescapeFormulas(fields[fieldIndex])
			}
			if reader.InputOffset()-rowOffset > maxSharedRowSize {
				current.values[index] = strings.Clone(current.values[index])
			}
		}
		if err := cmp.Or(checkSlashComment(fields[0], rawRow, current.line), checkHashComment(fields[0], rawRow, current.line),
			h.refuseJoinedFields(fields, current.line), checkSplitAmount(fields, rawRow, current.line), checkRowCurrency(fields, current.line)); err != nil {
			return err
		}
		for _, index := range unnamedIndexes {
			if index >= len(fields) {
				break
			}
			if value := getValue(fields, index); value != "" {
				return paymentfile.NewError(current.line, "", `column %d has the value %.40q but no heading; name it, or pass --ignore-column ""`, index+1, value)
			}
		}
		if err := cmp.Or(visit(current), h.refuseEnclosedRows(columns, fields, rawRow, current.line)); err != nil {
			return paymentfile.LocateError(err, current.line)
		}
	}
}

// newCommentCheck returns a function that refuses a row that begins with more unquoted copies of marker than another row. Such a row
// may be commented out, but skipping it would lose a payment whose ID is #1001. An export has no comments.
func (h *header) newCommentCheck(marker string) func(firstField string, rawRow []byte, line int) error {
	firstLine, expectedCount := 0, 0
	return func(firstField string, rawRow []byte, line int) error {
		markerCount := strings.Count(strings.TrimSuffix(firstField, strings.TrimLeft(firstField, marker+" ")), marker)
		if h.keepsSpaces || bytes.HasPrefix(bytes.TrimSpace(rawRow), []byte(`"`)) {
			markerCount = 0
		}
		if firstLine == 0 {
			firstLine, expectedCount = line, markerCount
		}
		if markerCount == expectedCount {
			return nil
		}
		if markerCount < expectedCount {
			line = firstLine
		}
		return paymentfile.NewError(line, "", "the row may be commented out, but CSV has no comments; delete it, or enclose each first value that begins with '%s' in quotes", marker)
	}
}

var (
	// amountTailPattern matches what can follow a comma in an amount.
	amountTailPattern     = regexp.MustCompile(`^\d`)
	groupedDecimalPattern = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}\.\d+$`)
)

// isOneAmount reports whether text, which has a comma, reads as an amount in any currency, also with a trailing sign.
func isOneAmount(text string, options paymentfile.Options) bool {
	const signsAndSpaces = "-−+ "
	text = strings.TrimRight(text, signsAndSpaces)
	if number := strings.TrimRightFunc(text, isCurrencyCharacter); namesCurrency(text[len(number):]) {
		text = strings.TrimRight(strings.TrimSpace(number), signsAndSpaces)
	}
	for _, separator := range [...]byte{'.', cmp.Or(options.DecimalSeparator, ',')} {
		options.DecimalSeparator = separator
		if _, err := parseAmount(text, options); err == nil {
			return true
		}
	}
	return groupedDecimalPattern.MatchString(text) || scientificNotationPattern.MatchString(text)
}

// newSplitAmountCheck returns a function that refuses a row whose amount and next field, as written in rawRow, also
// read as one amount. The count of fields does not show that if the row leaves out empty fields at its end.
func (h *header) newSplitAmountCheck(columns []column, options paymentfile.Options) func(fields []string, rawRow []byte, line int) error {
	columnIndex := slices.IndexFunc(columns, func(c column) bool { return c.hasCurrency })
	amountIndex := h.fieldIndexes[columnIndex]
	return func(fields []string, rawRow []byte, line int) error {
		if h.separator != ',' || amountIndex+1 >= len(fields) || !amountTailPattern.MatchString(fields[amountIndex+1]) ||
			!h.isCompleteAfterJoin(columns, fields, amountIndex) {
			return nil
		}
		joined := fields[amountIndex] + "," + fields[amountIndex+1]
		if isOneAmount(strings.TrimSpace(joined), options) && bytes.Contains(rawRow, []byte(joined)) {
			return paymentfile.NewError(line, columns[columnIndex].name, "%.40q: ambiguous, because the comma could be a part of it or begin column %d; enclose the %s in quotes",
				joined, amountIndex+2, columns[columnIndex].name)
		}
		return nil
	}
}

// isCompleteAfterJoin reports whether each required column would have a value if fields[amountIndex] and the next field were one.
func (h *header) isCompleteAfterJoin(columns []column, fields []string, amountIndex int) bool {
	for index, c := range columns {
		if c.isOptional || h.fieldIndexes[index] <= amountIndex {
			continue
		}
		if value := getValue(fields, h.fieldIndexes[index]+1); value == "" || c.isInteger && !isDigits(strings.TrimSuffix(value, ".0")) {
			return false
		}
	}
	return true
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

var scientificNotationPattern = regexp.MustCompile(`^[0-9]([.,][0-9]+)?[Ee]\+[0-9]+$`)

// refuseRoundedIDs refuses IDs that a spreadsheet has converted to numbers such as 1.23457E+11. The
// lost digits could make two payments one, or let one settle again under a new ID.
func (r row) refuseRoundedIDs(columns []column, columnIndexes ...int) error {
	for _, index := range columnIndexes {
		if value := r.values[index]; strings.Contains(value, "+") && scientificNotationPattern.MatchString(value) {
			return paymentfile.NewError(r.line, columns[index].name, "%q was rounded by a spreadsheet; format the column as text and enter it again", value)
		}
	}
	return nil
}

var zeroFractionPattern = regexp.MustCompile(`^([1-9].*|0)[.,]00?$`)

// isFormattedInteger reports whether text is an integer with decimal places, such as 1001.0 or 1.001,00.
func isFormattedInteger(text string) bool {
	if !strings.HasSuffix(text, "0") || !strings.ContainsAny(text, ".,") {
		return false
	}
	match := zeroFractionPattern.FindStringSubmatch(text)
	if match == nil {
		return false
	}
	_, isInteger := removeGrouping(match[1])
	return isInteger && !strings.Contains(match[1], text[len(match[1]):][:1])
}

// refuseFormattedID refuses a payment ID such as 1001.0, which would settle beside 1001, unless quotes mark it as text.
func (r row) refuseFormattedID() error {
	value := r.values[idColumn]
	if !isFormattedInteger(value) || r.isQuotedAsText(idColumn) {
		return nil
	}
	remedy := "enclose it in double quotes with a text editor"
	if strings.ContainsFunc(value, isQuotedByWriters) {
		remedy += ", put a space before them, use a separator other than a tab"
	}
	return paymentfile.NewError(r.line, "id", "%.40q: ambiguous, because a spreadsheet may have added the decimal places, and another ID pays again; "+
		"write the ID as it was first submitted; if that includes them, %s, and leave another value of the row unquoted", value, remedy)
}

// isQuotedByWriters reports whether a spreadsheet may quote a field because of character, whatever the separator is.
func isQuotedByWriters(character rune) bool { return character == ',' || unicode.IsSpace(character) }

// isQuotedAsText reports whether fields[index] of rawRow, the record that reader has just read, has optional quotes
// that another value lacks. A writer that quotes every field says nothing about its type.
func isQuotedAsText(reader *csv.Reader, rawRow []byte, fields []string, index int) bool {
	firstLine, _ := reader.FieldPos(0)
	lines := bytes.Split(rawRow, []byte("\n"))
	lines = lines[slices.IndexFunc(lines, func(line []byte) bool { return len(line) > 0 && string(line) != "\r" }):]
	isQuoted := func(index int) bool {
		line, column := reader.FieldPos(index)
		return lines[line-firstLine][column-1] == '"'
	}
	line, column := reader.FieldPos(index)
	// No spreadsheet writes a space before the quotes.
	followsSpace := bytes.HasSuffix(lines[line-firstLine][:column-1], []byte(" "))
	if !isQuoted(index) || strings.ContainsFunc(fields[index], isQuotedByWriters) && !followsSpace {
		return false
	}
	for other, field := range fields {
		if field != "" && !isQuoted(other) {
			return true
		}
	}
	return false
}
