package paymentfile

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"mirova.example/viewsync/payment"
)

// ParseMemberNumber accepts "3.0", as a data frame writes an integer column with empty cells.
func ParseMemberNumber(text string) (int, error) {
	member, err := strconv.ParseUint(strings.TrimSuffix(text, ".0"), 10, 16)
	return int(member), err
}

// SetCreditorMember leaves transfer unchanged if text is empty. An error is a *payment.FieldError.
func SetCreditorMember(transfer *payment.Transfer, text string) error {
	if text == "" {
		return nil
	}
	member, err := ParseMemberNumber(text)
	if err != nil {
		return &payment.FieldError{Field: "creditor_member", Problem: "is not a member number"}
	}
	transfer.CreditorMember, transfer.HasCreditorMember = member, true
	return nil
}

// FormatMember returns the number of member, or an empty string for payment.NoMember.
func FormatMember(member int) string {
	if member == payment.NoMember {
		return ""
	}
	return strconv.Itoa(member)
}

// FormatTime returns the RFC 3339 form of value in UTC, or an empty string for the zero time.
func FormatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339Nano)
}

// NormalizeSpaces trims text, and replaces each run of white space in it with one space.
func NormalizeSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

// CheckNewID returns the Payment.RepeatOnlyError of the value of field.
func CheckNewID(paymentID string, line int, field string) error {
	if fieldError, isInvalid := errors.AsType[*payment.FieldError](payment.ValidateNewPaymentID(paymentID)); isInvalid {
		return NewError(line, field, "%+q %s", paymentID, fieldError.Problem)
	}
	return nil
}

// ParseRequiresAcceptance reads true or false in any case, or empty text for false. Its error is a *payment.FieldError.
func ParseRequiresAcceptance(text string) (bool, error) {
	isRequired := strings.EqualFold(text, "true")
	if !isRequired && text != "" && !strings.EqualFold(text, "false") {
		return false, &payment.FieldError{Field: "requires_acceptance", Problem: "is not true, false or empty"}
	}
	return isRequired, nil
}

// FormatRequiresAcceptance is the inverse of ParseRequiresAcceptance.
func FormatRequiresAcceptance(isRequired bool) string {
	if isRequired {
		return "true"
	}
	return ""
}
