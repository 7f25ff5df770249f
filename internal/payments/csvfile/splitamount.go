package csvfile

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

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
	if columnIndex < 0 {
		return func([]string, []byte, int) error { return nil }
	}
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
