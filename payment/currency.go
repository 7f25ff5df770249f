package payment

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/moov-io/iso4217"
)

// DefaultCurrencyCode is the currency of a cluster that names none.
const DefaultCurrencyCode = "EUR"

// Currency converts between decimal amounts and integer minor units.
type Currency struct {
	// Code is the ISO 4217 alphabetic code.
	Code string
	// Exponent is the number of decimal places: 2 for EUR, 0 for JPY.
	Exponent int
}

// LookupCurrency returns the currency with an ISO 4217 code.
func LookupCurrency(code string) (Currency, error) {
	entry, found := iso4217.Lookup(code)
	if !found {
		return Currency{}, fmt.Errorf("currency %q is not an ISO 4217 code such as EUR", code)
	}
	return Currency{Code: entry.Code, Exponent: int(entry.DecimalPlaces)}, nil
}

// FormatAmount returns minorUnits as a decimal with all its places, such as "12.50".
func (currency Currency) FormatAmount(minorUnits int64) string {
	return currency.insertDecimalPoint(strconv.FormatInt(minorUnits, 10))
}

// FormatSum is FormatAmount for a sum that may exceed 64 bits.
func (currency Currency) FormatSum(minorUnits *big.Int) string {
	return currency.insertDecimalPoint(minorUnits.String())
}

func (currency Currency) insertDecimalPoint(digits string) string {
	if currency.Exponent == 0 {
		return digits
	}
	sign := ""
	if digits[0] == '-' {
		sign, digits = "-", digits[1:]
	}
	digits = strings.Repeat("0", max(0, currency.Exponent+1-len(digits))) + digits
	pointOffset := len(digits) - currency.Exponent
	return sign + digits[:pointOffset] + "." + digits[pointOffset:]
}

// ParseAmount converts a decimal such as "12.5" or "-3" to minor units. It never
// rounds, and accepts no digit grouping and no exponent.
func (currency Currency) ParseAmount(text string) (int64, error) {
	whole, fraction, _ := strings.Cut(text, ".")
	isNotDigit := func(character rune) bool { return character < '0' || character > '9' }
	digits := strings.TrimPrefix(whole, "-") + fraction
	if digits == "" || strings.ContainsFunc(digits, isNotDigit) {
		return 0, errors.New("not a decimal number such as 12.50")
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > currency.Exponent {
		return 0, fmt.Errorf("%d decimal places, expected at most %d", len(fraction), currency.Exponent)
	}
	if whole == "" || whole == "-" {
		whole += "0"
	}
	minorUnits, err := strconv.ParseInt(whole+fraction+strings.Repeat("0", currency.Exponent-len(fraction)), 10, 64)
	if err != nil {
		return 0, errors.New("outside the range of 64-bit minor units")
	}
	return minorUnits, nil
}
