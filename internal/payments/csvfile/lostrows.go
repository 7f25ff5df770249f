package csvfile

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// The functions below find rows of data that would otherwise be read as a title or as a part of a field.

var amountLikePattern = regexp.MustCompile(`^([A-Z]{3}|\p{Sc})? ?-?\d[\d.,' ]*([A-Z]{3}|\p{Sc})?$`)

func (h *header) fillsRequiredColumns(columns []column, fields []string) bool {
	for columnIndex, fieldIndex := range h.fieldIndexes {
		if !columns[columnIndex].isOptional && getValue(fields, fieldIndex) == "" {
			return false
		}
	}
	return true
}

var decimalAmountPattern = regexp.MustCompile(`^([A-Z]{3}|\p{Sc})? ?[0-9]+\.[0-9]{1,3} ?([A-Z]{3}|\p{Sc})?$`)

var anyDigitPattern = regexp.MustCompile(`\d`)

// hasAmount reports whether values has a number with decimals, or a match of amountPattern at the field index of an amount column.
func (h *header) hasAmount(columns []column, values []string, amountPattern *regexp.Regexp) bool {
	for columnIndex, fieldIndex := range h.fieldIndexes {
		if columns[columnIndex].hasCurrency && amountPattern.MatchString(getValue(values, fieldIndex)) {
			return true
		}
	}
	return slices.ContainsFunc(values, decimalAmountPattern.MatchString)
}

var ibanLikePattern = regexp.MustCompile(`(?i)\b[a-z]{2}\d\d(?: ?[a-z\d]{4}){2,7}(?: ?[a-z\d]{1,3})?\b`)

func countIBANs(text string) (count int) {
	for _, match := range ibanLikePattern.FindAllString(text, -1) {
		if payment.HasIBANFormat(payment.NormalizeAccountID(match)) {
			count++
		}
	}
	return count
}

// resemblesRow reports whether text has two IBANs, or a number and a value for each required column, in any order and with any separator.
func (h *header) resemblesRow(columns []column, text string) bool {
	required := slices.DeleteFunc(slices.Clone(columns), func(c column) bool { return c.isOptional })
	if countIBANs(text) > 1 {
		return true
	}
	// A spreadsheet pads a title to the width of the header. Commas in such a cell are prose if a space follows each, and its values are not those of a row.
	if len(splitLine(text, h.separator)) == len(h.headings) && h.separator != ',' && strings.Count(text, ",") == strings.Count(text, ", ") {
		for _, cell := range splitLine(text, h.separator) {
			values := strings.Split(cell, ", ")
			hasOnlySingleWords := strings.Count(cell, " ") == len(values)-1
			hasWholeAmount := (hasOnlySingleWords || countIBANs(cell) > 0) && slices.ContainsFunc(values, amountLikePattern.MatchString)
			if len(values) >= len(required) && (hasWholeAmount || h.hasAmount(columns, values, amountLikePattern)) {
				return true
			}
		}
		text = strings.ReplaceAll(text, ", ", " ")
	}
	return slices.ContainsFunc(separators, func(separator rune) bool {
		values := slices.DeleteFunc(splitLine(text, separator), func(value string) bool { return value == "" })
		return len(values) >= len(required) && slices.ContainsFunc(values, amountLikePattern.MatchString)
	})
}

const (
	strayQuoteRemedy = "double a quote that is a part of a value, and enclose that value in quotes"
	lineBreakRemedy  = strayQuoteRemedy + "; if it is one value, remove its line breaks or pass --expected-count to submit"
)

// refuseEnclosedRows refuses a field in which two stray quotes have enclosed a row, or the line break between two.
func (h *header) refuseEnclosedRows(columns []column, fields []string, rawRow []byte, line int) error {
	for index, field := range fields {
		firstLine, laterLines, hasLineBreak := strings.Cut(field, "\n")
		if !hasLineBreak {
			continue
		}
		isProse := h.isProse(field, fields, rawRow)
		for text := range strings.Lines(laterLines) {
			enclosed := splitLine(text, h.separator)
			if isProse && !h.hasAmount(columns, enclosed, anyDigitPattern) {
				continue
			}
			if h.fillsRequiredColumns(columns, enclosed) && slices.ContainsFunc(enclosed, amountLikePattern.MatchString) {
				return paymentfile.NewError(line, "", "column %d holds the row %.40q; %s", index+1, text, lineBreakRemedy)
			}
		}
		// Each of two joined rows would have separators both inside and outside this field, and space them alike.
		if isProse && index > 0 && index < len(fields)-1 {
			continue
		}
		rowEnd, rowStart := h.splitUnquoted(firstLine), h.splitUnquoted(field[strings.LastIndexByte(field, '\n')+1:])
		if len(rowStart) > index && h.isRow(columns, slices.Concat(fields[:index], rowEnd)) && h.isRow(columns, slices.Concat(rowStart, fields[index+1:])) {
			return paymentfile.NewError(line, "", "column %d holds the end of one row and the start of another; %s", index+1, lineBreakRemedy)
		}
	}
	return nil
}

// isProse reports whether white space follows each separator in field, and no space follows one between the fields of rawRow.
// A field that begins with a separator was opened by a ditto mark.
func (h *header) isProse(field string, fields []string, rawRow []byte) bool {
	separator := string(h.separator)
	countSpaced := func(text string) int { return strings.Count(text, separator+" ") }
	return !strings.HasPrefix(field, separator) &&
		countSpaced(field)+strings.Count(field, separator+"\n") == strings.Count(field, separator) &&
		countSpaced(string(rawRow)) == countSpaced(strings.Join(fields, "\n"))
}

// refuseJoinedFields refuses a short row in which two fields of one quote each, such as ditto marks, have enclosed the
// separators that it lacks. Each later value would be read under an earlier heading.
func (h *header) refuseJoinedFields(fields []string, line int) error {
	separator, missingCount := string(h.separator), len(h.headings)-len(fields)
	for index, field := range fields {
		field = strings.Trim(field, " ")
		if strings.HasPrefix(field, separator) && strings.HasSuffix(field, separator) && strings.Count(field, separator) <= missingCount {
			return paymentfile.NewError(line, "", "column %d joins several fields between two quotes; %s", index+1, strayQuoteRemedy)
		}
	}
	return nil
}

func (h *header) splitUnquoted(text string) (values []string) {
	for value := range strings.SplitSeq(text, string(h.separator)) {
		values = append(values, strings.TrimSpace(value))
	}
	return values
}

func (h *header) isRow(columns []column, values []string) bool {
	return h.fillsRequiredColumns(columns, values) && h.hasAmount(columns, values, amountLikePattern)
}

var endTagPattern = regexp.MustCompile(`</[\w:.-]{4,}>`)

// refuseAppendedRows refuses the last field of a file if its bytes in UTF-16 hold a row or a message in an 8-bit encoding.
func (h *header) refuseAppendedRows(columns []column, lastField string, line int) error {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		var encoded []byte
		for _, unit := range utf16.Encode([]rune(lastField)) {
			encoded = order.AppendUint16(encoded, unit)
		}
		// 8-bit text has no NUL.
		for text := range strings.Lines(string(encoded[bytes.LastIndexByte(encoded, 0)+1:])) {
			// Each Devanagari or Bengali letter has the byte of a tab, so a word splits into values of one byte.
			values := splitLine(text, h.separator)
			hasMultibyteValue := slices.ContainsFunc(values, func(value string) bool { return len(value) > 1 })
			if hasMultibyteValue && h.isRow(columns, values) || endTagPattern.MatchString(text) {
				return paymentfile.NewError(line, "", "the text %.40q follows in another encoding; save the whole file as CSV UTF-8", text)
			}
		}
	}
	return nil
}
