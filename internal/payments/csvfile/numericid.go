package csvfile

import (
	"bytes"
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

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
