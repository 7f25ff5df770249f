package csvfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/moov-io/iso4217"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// maxCurrencyNameSize is the size of the longest text that currencyNamePattern is applied to.
const maxCurrencyNameSize = 20

var (
	currencySymbols = map[string]string{"€": "EUR", "£": "GBP", "$": "USD", "US$": "USD", "¥": "JPY", "₹": "INR"}

	currencyNamePattern    = regexp.MustCompile(`(?i)^([a-z]{0,3} ?\p{Sc}|([a-z.]+[ -])?(euros?|dollars?|pounds?|sterling|francs?|franken|yen))$`)
	currencyHeadingPattern = regexp.MustCompile(`(?i)currency|ccy|w(ä|ae)hrung|^(curr?|whg|devise|monnaie|moneda|divisa|moeda|waluta)\.?$`)
)

// checkCurrency accepts an empty name, or the code or symbol of expected.
func checkCurrency(name string, expected payment.Currency) error {
	if name == "" || strings.EqualFold(name, expected.Code) || currencySymbols[name] == expected.Code ||
		expected.Code == "EUR" && strings.EqualFold(name, "euro") {
		return nil
	}
	return fmt.Errorf("%.40q is not the cluster's currency %s", name, expected.Code)
}

// namesCurrency reports whether text is an ISO 4217 code, a currency symbol or a common currency's name.
// A capitalized word such as "Bob" is not read as a code.
func namesCurrency(text string) bool {
	if len(text) > maxCurrencyNameSize || strings.ContainsAny(text, "0123456789") {
		return false
	}
	if code := strings.ToUpper(text); len(code) == 3 && (text == code || text == strings.ToLower(text)) {
		if _, isCode := iso4217.Lookup(code); isCode {
			return true
		}
	}
	return currencyNamePattern.MatchString(text)
}

// checkHeaderCurrency refuses another currency in the heading of an amount.
func (h *header) checkHeaderCurrency(columns []column, expected payment.Currency) error {
	for index, c := range columns {
		if !c.hasCurrency {
			continue
		}
		_, name := cutHeadingCurrency(h.headings[h.fieldIndexes[index]])
		if err := checkCurrency(name, expected); err != nil {
			return paymentfile.NewError(h.line, c.name, "column: %v", err)
		}
	}
	return nil
}

// newRowCurrencyCheck returns a function that refuses a row in another currency. The row's currency
// column decides. If that is absent or empty, the title and every ignored column may hold the currency.
func (h *header) newRowCurrencyCheck(expected payment.Currency) func(fields []string, line int) error {
	currencyIndex, unknownIndexes := slices.IndexFunc(h.headings, currencyColumn.matchesHeading), h.listUnknownFields()
	hasCurrencyHeading := make([]bool, len(h.headings))
	for _, index := range unknownIndexes {
		hasCurrencyHeading[index] = currencyHeadingPattern.MatchString(h.headings[index])
	}
	titleError := checkTitleCurrency(h.titleRows, expected)
	return func(fields []string, line int) error {
		if name := getValue(fields, currencyIndex); name != "" {
			if err := checkCurrency(name, expected); err != nil {
				return paymentfile.NewError(line, currencyColumn.name, "%v", err)
			}
			return nil
		}
		for _, index := range unknownIndexes {
			if index >= len(fields) {
				break
			}
			if value := getValue(fields, index); hasCurrencyHeading[index] || namesCurrency(value) {
				if err := checkCurrency(value, expected); err != nil {
					return paymentfile.NewError(line, "", "column %d (%.40q): %v; if the amount is in %s, state that in a column currency",
						index+1, h.headings[index], err, expected.Code)
				}
			}
		}
		return titleError
	}
}
