package csvfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// maxHeaderLine is the last line that may hold the header.
const maxHeaderLine = 100

var separators = []rune{',', ';', '\t', '|'}

// column describes one column of a CSV file.
type column struct {
	name string
	kind valueKind
	// aliases are other headings, in lower case and without punctuation.
	aliases    []string
	isOptional bool
	isInteger  bool
	// hasCurrency lets the heading end in a currency, as in "Amount (EUR)".
	hasCurrency bool
	// isComplete is set unless the column only describes a row. It reports whether value is the beginning of no other valid value.
	isComplete func(c *truncationCheck, value string) bool
}

// currencyColumn is part of every kind of file.
var currencyColumn = column{name: "currency", aliases: []string{"ccy", "currencycode"}, isOptional: true, isComplete: isPresent}

// header maps the columns of a file to its fields.
type header struct {
	line      int
	separator rune
	headings  []string
	// titleRows holds the lines above the header.
	titleRows []string
	// fieldIndexes holds the field of each column, or -1.
	fieldIndexes []int
	// missing lists the required columns that have no field.
	missing []string
	// keepsSpaces means that values are not trimmed.
	keepsSpaces bool
}

var headingCurrencyPattern = regexp.MustCompile(`(?s)^(.+?)[ \n_(\[]+([A-Za-z]{3}|\p{Sc})[)\]]?$`)

// cutHeadingCurrency splits "Amount (EUR)" into "Amount" and "EUR".
func cutHeadingCurrency(heading string) (name, currency string) {
	if match := headingCurrencyPattern.FindStringSubmatch(heading); match != nil {
		return match[1], match[2]
	}
	return heading, ""
}

func (c column) matchesHeading(heading string) bool {
	if c.hasCurrency {
		heading, _ = cutHeadingCurrency(heading)
	}
	normalized := strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || unicode.IsPunct(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, heading)
	return normalized == strings.ReplaceAll(c.name, "_", "") || slices.Contains(c.aliases, normalized)
}

func splitLine(line string, separator rune) []string {
	fields, _ := splitFirstRecord(line, separator)
	return fields
}

// splitFirstRecord also reports whether the record is all of text.
func splitFirstRecord(text string, separator rune) (_ []string, isWhole bool) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.LazyQuotes = separator, true
	reader.TrimLeadingSpace = separator != '\t'
	fields, _ := reader.Read() // With lazy quotes, only a blank line fails, and it has no fields.
	for index := range fields {
		fields[index] = strings.TrimSpace(fields[index])
	}
	return fields, reader.InputOffset() == int64(len(text))
}

func hasUnpairedQuote(line string) bool { return strings.Count(line, `"`)%2 == 1 }

// endsWithinQuotes reports whether the last field of line is quoted and continues on the next line.
func endsWithinQuotes(line string, separator rune) bool {
	fields, isWhole := splitFirstRecord(line+"\nnext line", separator)
	return isWhole && !strings.Contains(fields[len(fields)-1], `"`)
}

// parseHeader reads the record that ends with the line text. It begins in earlierLines if a heading has a line break.
func parseHeader(earlierLines []string, text string, separator rune, columns []column) header {
	h := header{line: len(earlierLines) + 1, separator: separator, headings: splitLine(text, separator), titleRows: earlierLines}
	if hasUnpairedQuote(text) {
		for index, line := range slices.Backward(earlierLines) {
			if !hasUnpairedQuote(line) {
				continue
			}
			if headings, isWhole := splitFirstRecord(strings.Join(earlierLines[index:], "")+text, separator); isWhole {
				h.headings, h.titleRows = headings, earlierLines[:index]
			}
			break
		}
	}
	h.mapColumns(columns, nil)
	return h
}

func isIgnored(heading string, ignoredHeadings []string) bool {
	return slices.ContainsFunc(ignoredHeadings, func(ignored string) bool { return strings.EqualFold(ignored, heading) })
}

// mapColumns assigns to each of columns its first field that is not ignored.
func (h *header) mapColumns(columns []column, ignoredHeadings []string) {
	h.fieldIndexes, h.missing = nil, nil
	for _, c := range columns {
		index := slices.IndexFunc(h.headings, func(heading string) bool { return c.matchesHeading(heading) && !isIgnored(heading, ignoredHeadings) })
		if h.fieldIndexes = append(h.fieldIndexes, index); index < 0 && !c.isOptional {
			h.missing = append(h.missing, c.name)
		}
	}
}

// hasHeadings reports whether the header has a field for each of names.
func (h *header) hasHeadings(names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.ContainsFunc(h.headings, column{name: name}.matchesHeading) })
}

// findHeader consumes the title rows and the header.
func findHeader(reader *bufio.Reader, columns []column) (header, error) {
	closest := parseHeader(nil, "", ',', columns)
	required := closest.missing
	var titleRows []string
	for line := 1; line <= maxHeaderLine; line++ {
		data, err := reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, bufio.ErrBufferFull) {
			return header{}, err
		}
		text := string(data)
		for _, separator := range separators {
			candidate := parseHeader(titleRows, text, separator, columns)
			if len(candidate.missing) == 0 && !errors.Is(err, bufio.ErrBufferFull) && !endsWithinQuotes(text, separator) {
				return candidate, nil
			}
			if len(candidate.missing) > 0 && len(candidate.missing) < len(closest.missing) {
				closest = candidate
			}
		}
		if err != nil {
			break
		}
		titleRows = append(titleRows, text)
	}
	if len(closest.missing) < len(required) {
		return header{}, paymentfile.NewError(closest.line, "", "the header has no column %s, expected the columns %s",
			strings.Join(closest.missing, ", "), strings.Join(required, ", "))
	}
	return header{}, paymentfile.NewError(1, "", "found no CSV header with the columns %s; save a spreadsheet as CSV UTF-8", strings.Join(required, ", "))
}

// listUnknownFields returns the indexes of the fields that belong to no column.
func (h *header) listUnknownFields() (indexes []int) {
	for index := range h.headings {
		if !slices.Contains(h.fieldIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkSyntax refuses a header that shows another separator or other quotes, which matchesHeading takes for punctuation.
// The values below it have them too, and a spreadsheet that splits 12,05 at the comma saves it as 12,5.
func (h *header) checkSyntax() error {
	for _, separator := range separators {
		if slices.ContainsFunc(h.headings, func(heading string) bool { return strings.Trim(heading, string(separator)) != heading }) {
			return paymentfile.NewError(h.line, "", "the header is padded with %q, so a spreadsheet has split the rows there and may have changed amounts and IDs; "+
				"open the original file with the separator %q", separator, h.separator)
		}
	}
	for _, index := range h.fieldIndexes {
		heading := []rune(getValue(h.headings, index))
		if len(heading) > 0 && unicode.Is(unicode.Quotation_Mark, heading[0]) && unicode.Is(unicode.Quotation_Mark, heading[len(heading)-1]) {
			return paymentfile.NewError(h.line, "", `the quotation marks of the heading %.40q would become a part of each value; replace them with " in the whole file`, string(heading))
		}
	}
	return nil
}

// validate refuses every heading that neither belongs to one of columns nor is in ignoredHeadings.
func (h *header) validate(columns []column, ignoredHeadings []string) error {
	const maxListedCount = 20
	if len(h.missing) > 0 {
		return paymentfile.NewError(h.line, h.missing[0], "is required, and cannot be ignored")
	}
	if err := h.checkSyntax(); err != nil {
		return err
	}
	var unknownHeadings []string
	for _, index := range h.listUnknownFields() {
		heading := h.headings[index]
		if heading == "" || isIgnored(heading, ignoredHeadings) {
			continue
		}
		if repeated := slices.IndexFunc(columns, func(c column) bool { return c.matchesHeading(heading) }); repeated >= 0 {
			return paymentfile.NewError(h.line, columns[repeated].name, "is the heading of two columns")
		}
		unknownHeadings = append(unknownHeadings, heading)
	}
	if count := len(unknownHeadings); count > 0 {
		return paymentfile.NewError(h.line, "", "unknown columns %.60q; rename each, or pass --ignore-column NAME if it cannot change whether, when or to whom money moves",
			unknownHeadings[:min(count, maxListedCount)])
	}
	// A sorted sheet can have its header among the data, and skipping those rows would lose them.
	for index, text := range h.titleRows {
		if h.fillsRequiredColumns(columns, splitLine(text, h.separator)) && strings.ContainsAny(text, "0123456789") || h.resemblesRow(columns, text) {
			return paymentfile.NewError(index+1, "", "the row looks like data but is above the header on line %d", h.line)
		}
	}
	return nil
}
