package csvfile

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

var errNotANumber = errors.New("not a decimal number such as 1234.50")

func isCurrencyCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.Is(unicode.Sc, character)
}

// parseAmount reads an amount as a spreadsheet formats it, such as "1.234,50 €", in minor units.
func parseAmount(text string, options paymentfile.Options) (int64, error) {
	text, sign := cutSign(text)
	withoutPrefix := strings.TrimLeftFunc(text, isCurrencyCharacter)
	number := strings.TrimRightFunc(withoutPrefix, isCurrencyCharacter)
	if !strings.ContainsAny(number, "0123456789") {
		return 0, errNotANumber
	}
	if err := checkCurrency(text[:len(text)-len(withoutPrefix)]+withoutPrefix[len(number):], options.Currency); err != nil {
		return 0, err
	}
	number = strings.TrimSpace(number)
	if sign == "" {
		number, sign = cutSign(number)
	}
	if strings.Contains(number, "+") && scientificNotationPattern.MatchString(number) {
		return 0, errors.New("scientific notation may have been rounded; format the column as a number")
	}
	decimal, err := normalizeNumber(number, options.DecimalSeparator)
	if err != nil {
		return 0, err
	}
	return options.Currency.ParseAmount(sign + decimal)
}

// parseMinorUnits refuses even "100.00", whose author probably means major units.
func parseMinorUnits(text string) (int64, error) {
	// Nearly every balance is a plain integer, which this parses in a fifth of the time.
	if minorUnits, err := strconv.ParseInt(text, 10, 64); err == nil {
		return minorUnits, nil
	}
	text, sign := cutSign(text)
	decimal, err := normalizeNumber(text, 0)
	if err != nil || strings.Contains(decimal, ".") {
		return 0, errors.New("expected a whole number of minor units without separators, such as 1250 for 12.50")
	}
	return payment.Currency{}.ParseAmount(sign + decimal)
}

func cutSign(text string) (rest, sign string) {
	for _, minus := range []string{"-", "−"} {
		if rest, found := strings.CutPrefix(text, minus); found {
			return rest, "-"
		}
	}
	return strings.TrimPrefix(text, "+"), ""
}

// normalizeNumber removes digit grouping from an unsigned number and writes its decimal separator as a
// point. A decimalSeparator of zero is inferred from the number.
func normalizeNumber(number string, decimalSeparator byte) (string, error) {
	if last := strings.LastIndexAny(number, ".,"); decimalSeparator == 0 && last >= 0 && strings.IndexByte(number, number[last]) == last {
		if whole := number[:last]; len(number)-last == 4 && isLeadingGroup(whole) && isDigits(number[last+1:]) {
			return "", fmt.Errorf("ambiguous, because %q could separate thousands or decimals; write it without a thousands separator and with other than 3 decimal places", number[last])
		}
		decimalSeparator = number[last]
	}
	whole, fraction, hasFraction := number, "", false
	if decimalSeparator != 0 {
		whole, fraction, hasFraction = strings.Cut(number, string(rune(decimalSeparator)))
	}
	whole, ok := removeGrouping(whole)
	if !ok || !isDigits(fraction) || whole == "" && fraction == "" {
		return "", errNotANumber
	}
	if hasFraction {
		return whole + "." + fraction, nil
	}
	return whole, nil
}

// removeGrouping accepts digits alone, or groups of three with one kind of separator.
func removeGrouping(whole string) (digits string, ok bool) {
	if isDigits(whole) {
		return whole, true
	}
	for _, separator := range []string{",", ".", " ", "\u00a0", "\u202f", "'", "’"} {
		groups := strings.Split(whole, separator)
		ok = isLeadingGroup(groups[0])
		for _, group := range groups[1:] {
			ok = ok && len(group) == 3 && isDigits(group)
		}
		if ok {
			return strings.Join(groups, ""), true
		}
	}
	return "", false
}

func isLeadingGroup(text string) bool {
	return len(text) >= 1 && len(text) <= 3 && text[0] != '0' && isDigits(text)
}

func isDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}
