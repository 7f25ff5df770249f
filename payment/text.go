package payment

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unicode/utf8"
)

// Limits of the text fields. All text is UTF-8 without control characters.
const (
	// MaxAccountIDSize is in bytes, so 34 ASCII characters fit.
	MaxAccountIDSize = 34
	// MaxPaymentIDLength is in characters.
	MaxPaymentIDLength = 36
	// MaxReferenceLength is in characters.
	MaxReferenceLength = 140
)

// FieldError describes an invalid field. It does not contain the field's value.
type FieldError struct {
	// Field is the name in JSON and CSV, such as "id", "debtor", "uetr" or "end_to_end_id".
	Field string
	// Problem completes a sentence that begins with the field's name.
	Problem string
}

func (err *FieldError) Error() string { return err.Field + " " + err.Problem }

// ValidateAccountID returns a *FieldError if accountID cannot name an account.
func ValidateAccountID(accountID string) error {
	return accountIDRule.validate("account", accountID)
}

// ValidatePaymentID returns a *FieldError if paymentID cannot name a payment.
func ValidatePaymentID(paymentID string) error {
	return paymentIDRule.validate("id", paymentID)
}

type textRule struct {
	minLength, maxLength int
	countsBytes          bool
}

var (
	accountIDRule = textRule{minLength: 1, maxLength: MaxAccountIDSize, countsBytes: true}
	paymentIDRule = textRule{minLength: 1, maxLength: MaxPaymentIDLength}
	referenceRule = textRule{maxLength: MaxReferenceLength}
)

func (rule textRule) validate(field, text string) error {
	if problem := rule.findProblem([]byte(text)); problem != "" {
		return &FieldError{Field: field, Problem: problem}
	}
	return nil
}

// accepts skips the scan of text if the caller knows that it is printable ASCII.
func (rule textRule) accepts(text []byte, isASCII bool) bool {
	if isASCII {
		return len(text) >= rule.minLength && len(text) <= rule.maxLength
	}
	return len(text) >= rule.minLength && len(text) <= rule.maxLength && isLatinText(text) || rule.findProblem(text) == ""
}

// isLatinText reports whether text has only printable ASCII and U+00C0 to U+07FF, whose encodings have two bytes.
func isLatinText(text []byte) bool {
	for index := 0; index < len(text); index++ {
		for index+8 < len(text) {
			printableCount := bits.TrailingZeros64(findUnprintable(text[index:])) / 8
			if index += printableCount; printableCount < 8 {
				break
			}
		}
		if value := text[index]; value-0x20 >= 0x5f {
			if index++; value < 0xc3 || value > 0xdf || index == len(text) || text[index]&0xc0 != 0x80 {
				return false
			}
		}
	}
	return true
}

func (rule textRule) findProblem(text []byte) string {
	length, unit := len(text), "characters"
	if length < rule.minLength {
		return "is empty"
	}
	if !isPrintableASCII(text) {
		if !utf8.Valid(text) {
			return "is not valid UTF-8"
		}
		// The ranges are literal: a Unicode table could differ between replicas' builds.
		for _, character := range string(text) {
			if character < 0x20 || character >= 0x7f && character < 0xa0 {
				return fmt.Sprintf("contains the control character %U", character)
			}
		}
		if rule.countsBytes {
			unit = "bytes in UTF-8"
		} else {
			length = utf8.RuneCount(text)
		}
	}
	if length > rule.maxLength {
		return fmt.Sprintf("has %d %s, expected at most %d", length, unit, rule.maxLength)
	}
	return ""
}

// lowBits has the lowest bit of each byte set.
const lowBits = 0x0101010101010101

// isPrintableASCII reports whether every byte is in 0x20..0x7e. It tests eight
// bytes at a time: subtracting 0x20 or adding 1 sets the high bit of any other byte.
func isPrintableASCII(text []byte) bool {
	var flags uint64
	if len(text) < 8 {
		for _, value := range text {
			flags |= uint64((value - 0x20) | (value + 1))
		}
		return flags&0x80 == 0
	}
	for ; len(text) > 40; text = text[8:] {
		flags |= findUnprintable(text)
	}
	// Five overlapping words cover the rest without a branch on its size.
	last := uint(len(text) - 8)
	return flags|findUnprintable(text)|findUnprintable(text[last/4:])|findUnprintable(text[last/2:])|
		findUnprintable(text[3*last/4:])|findUnprintable(text[last:]) == 0
}

// findUnprintable sets the high bit of the first of eight bytes that is not printable ASCII, and of none before it.
func findUnprintable(text []byte) uint64 {
	word := binary.LittleEndian.Uint64(text)
	return ((word - 0x20*lowBits) | (word + lowBits)) & (0x80 * lowBits)
}
