package csvfile

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/payment"
)

// valueKind selects what counts as the form of a column's values.
type valueKind uint8

const (
	// kindText keeps every character but replaces each digit, so that "Invoice 10" begins "Invoice 2002" and "Rent" does not.
	kindText valueKind = iota
	// kindIdentifier keeps only the length.
	kindIdentifier
	// kindNumber keeps the last separator and the digits after it. The digits before it vary in any file.
	kindNumber
)

// appendForm appends the form of value to form.
func (kind valueKind) appendForm(form []byte, value string) []byte {
	if kind == kindNumber {
		separatorIndex := strings.LastIndexAny(value, ".,")
		if separatorIndex < 0 {
			return form
		}
		value = strings.TrimSpace(strings.TrimRightFunc(value[separatorIndex:], isCurrencyCharacter))
	}
	for _, character := range []byte(value) {
		if kind == kindIdentifier || '0' <= character && character <= '9' {
			character = '0'
		}
		form = append(form, character)
	}
	return form
}

// truncationCheck finds a file that may have been cut inside its last field. CSV has no end mark, and many programs
// write no final line break. Its absence counts if that field fails column.isComplete, or is shorter in form than in every
// earlier row.
type truncationCheck struct {
	// column is that of the last field. It is nil if that field is not read.
	column    *column
	options   paymentfile.Options
	separator rune
	// commonForm is the longest prefix of the forms of all earlier rows, once hasEarlierRow is set.
	commonForm    []byte
	hasEarlierRow bool
	form          []byte
}

func (h *header) newTruncationCheck(columns []column, options paymentfile.Options) *truncationCheck {
	index := slices.Index(h.fieldIndexes, len(h.headings)-1)
	if index < 0 || columns[index].hasCurrency && options.ExpectedSum != nil {
		return &truncationCheck{}
	}
	return &truncationCheck{column: &columns[index], options: options, separator: h.separator}
}

// addRow records the value of the last column in a row that has a line break.
func (c *truncationCheck) addRow(value string) {
	if c.column == nil {
		return
	}
	if !c.hasEarlierRow {
		c.commonForm = c.column.kind.appendForm(nil, value)
		c.hasEarlierRow = true
		return
	}
	if len(c.commonForm) == 0 {
		return
	}
	c.form = c.column.kind.appendForm(c.form[:0], value)
	size := 0
	for size < min(len(c.form), len(c.commonForm)) && c.form[size] == c.commonForm[size] {
		size++
	}
	c.commonForm = c.commonForm[:size]
}

// checkLastRow checks the value of the last column in rawRow, which has no line break.
func (c *truncationCheck) checkLastRow(value string, rawRow []byte, line int) error {
	hasClosingQuote := bytes.HasSuffix(rawRow, []byte(`"`))
	var cause string
	switch {
	case c.column == nil || hasClosingQuote:
		return nil
	case c.isShorter(value):
		cause = "is shorter than in every earlier row"
	case c.column.isComplete != nil && !c.column.isComplete(c, value):
		cause = "could be the beginning of a longer value"
	default:
		return nil
	}
	return paymentfile.NewError(line, c.column.name, "%.40q: ambiguous, because it %s and the file ends without a line break, "+
		"so the file may be truncated; if it is complete, add a line break at its end", value, cause)
}

// isCompleteAmount reports whether value ends with the name of a currency, or with all decimal places after a mark that
// cannot begin a group of thousands.
func isCompleteAmount(c *truncationCheck, value string) bool {
	if strings.TrimRightFunc(value, isCurrencyCharacter) != value {
		return true
	}
	form := kindNumber.appendForm(nil, value)
	if c.options.Currency.Exponent == 0 || len(form) <= c.options.Currency.Exponent {
		return false
	}
	mark, integerPart := rune(form[0]), value[:strings.LastIndexAny(value, ".,")]
	switch {
	case strings.ContainsRune(integerPart, mark):
		return false
	case c.options.DecimalSeparator != 0:
		return mark == rune(c.options.DecimalSeparator)
	case !groupStartPattern.MatchString(integerPart), bytes.HasPrefix(c.commonForm, form):
		return true
	}
	// Between commas, a grouped amount has quotes.
	return c.separator == ','
}

// isCompleteInteger is false, because digits may follow any integer.
func isCompleteInteger(*truncationCheck, string) bool { return false }

// isPresent is the check of an optional column in which no valid value but the empty one begins another.
func isPresent(_ *truncationCheck, value string) bool { return value != "" }

func isCompleteID(_ *truncationCheck, value string) bool { return uuidPattern.MatchString(value) }

func isCompleteAccount(_ *truncationCheck, value string) bool {
	return payment.IsValidIBAN(payment.NormalizeAccountID(value))
}

// isCompleteNewAccount refuses only the beginning of an IBAN, because opening an account moves no money.
func isCompleteNewAccount(c *truncationCheck, value string) bool {
	return isCompleteAccount(c, value) || !ibanStartPattern.MatchString(value)
}

// isCompleteDate refuses an empty value, and a last number of one digit, as in 2027-01-1. A shortened year is no valid date.
func isCompleteDate(_ *truncationCheck, value string) bool {
	return value != "" && !lastDigitPattern.MatchString(value)
}

var (
	groupStartPattern = regexp.MustCompile(`^[^\d.,]*[1-9]\d{0,2}$`)
	uuidPattern       = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)
	ibanStartPattern  = regexp.MustCompile(`^[A-Za-z]{2}\d\d[A-Za-z\d ]*$`)
	lastDigitPattern  = regexp.MustCompile(`[-/.]\d$`)
)

func (c *truncationCheck) isShorter(value string) bool {
	form := c.column.kind.appendForm(nil, value)
	switch {
	case bytes.HasPrefix(form, c.commonForm):
		return false
	case c.column.kind == kindNumber:
		// The form may also differ, as that of 1,25 from that of 1,250.00.
		return true
	}
	return bytes.HasPrefix(c.commonForm, form) && !payment.IsValidIBAN(payment.NormalizeAccountID(value))
}
