package payment

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestPlaceholderIBANIsValidInEveryCountry(t *testing.T) {
	for _, country := range append(slices.Collect(maps.Keys(ibanFormats)), "ZZ") {
		code := country + strings.Repeat("7", getIBANFormat(country).bankCodeSize)
		if iban := newPlaceholderIBAN(code); !IsValidIBAN(iban) || GetBankCode(iban) != code {
			t.Errorf("newPlaceholderIBAN(%q) is %q, expected a valid IBAN under that code", code, iban)
		}
	}
}

func TestSavedReturnWithoutAnIBANIsRecognizedInBothForms(t *testing.T) {
	const bankCode, iban, zeros = "DE37040044", "DE89370400440532013000", "DE68370400440000000000"
	for _, account := range []string{bankCode, iban} {
		if !IsPlaceholderOf(bankCode, account) || !IsPlaceholderOf(zeros, account) {
			t.Errorf("%s or %s is no placeholder of %s", bankCode, zeros, account)
		}
		if IsPlaceholderOf(iban, account) || IsPlaceholderOf("DE37040045", account) {
			t.Errorf("a customer's IBAN or another bank code is a placeholder of %s", account)
		}
	}
}

func TestOnlyAReturnMayOmitTheIBANOfABankCode(t *testing.T) {
	for purpose, expected := range map[Purpose]EnvelopeState{PurposeReturn: EnvelopeAbsent, PurposePayment: EnvelopeUnreadable} {
		fields := Fields{Purpose: purpose, Account: []byte("SETTLEMENT"), Creditor: []byte("DE37040044")}
		fields.Envelope = Envelope{State: EnvelopeSealed, HidesCreditor: true}
		fields.SetPlaintext([]byte("reference\x00\x00"))
		if fields.Envelope.State != expected || string(fields.Creditor) != "DE37040044" {
			t.Errorf("purpose %v has envelope %q and creditor %q, expected %q and the bank code", purpose, fields.Envelope.State, fields.Creditor, expected)
		}
	}
}
