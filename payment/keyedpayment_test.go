package payment

import (
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// findKeyedIBAN returns the valid IBAN whose key is key, as an index of all IBANs would.
func findKeyedIBAN(key IBANKey) (iban string, exists bool) {
	text, _ := cutPackedAccount(appendNumber(appendNumber(nil, key.Low-1, 8), key.High, 8), new(identifierBuffer))
	actual, exists := NewIBANKey(text)
	return string(text), exists && actual == key
}

// requireKeyedEqualsDecoded reports whether keyed, which may have decoded other data before, takes data.
func requireKeyedEqualsDecoded(t *testing.T, keyed *KeyedPayment, data []byte) (isKeyed bool) {
	var expected Instruction
	err := expected.Decode(data)
	isDecoded := keyed.Decode(data)
	debtor, hasDebtor := findKeyedIBAN(keyed.Debtor)
	creditor, hasCreditor := findKeyedIBAN(keyed.Creditor)
	if !isDecoded || !hasDebtor || !hasCreditor {
		_, hasDebtor = NewIBANKey(expected.Account)
		_, hasCreditor = NewIBANKey(expected.Creditor)
		require.Equal(t, err == nil && PeekIsCompactPayment(data) && hasDebtor && hasCreditor && expected.DebtorSpelling == nil, false)
		return false
	}
	require.NoError(t, err)
	require.Equal(t, [2]string{debtor, creditor}, [2]string{string(expected.Account), string(expected.Creditor)})
	listTerms := func(i *Instruction) [9]any {
		return [...]any{
			i.Purpose, i.Amount, i.Date, i.ExpiresAt, i.RequiresAcceptance, i.Envelope, i.DebtorSpelling == nil,
			i.HasCreditorMember, i.HasCreditorMember && i.CreditorMember != expected.CreditorMember,
		}
	}
	require.Equal(t, listTerms(keyed.GetTerms()), listTerms(&expected))
	return true
}

func generateKeyedPayments(tb testing.TB, count int) (payments [][]byte) {
	random := rand.New(rand.NewPCG(1, 5))
	for len(payments) < count {
		transfer := generateCompactTransfer(random)
		if random.IntN(4) > 0 {
			transfer.Debtor, transfer.Creditor = generateIBAN(random), generateIBAN(random)
		}
		transfer.HasCreditorMember = random.IntN(3) == 0
		transfer.RequiresAcceptance = transfer.ExpiresAt != 0 && random.IntN(2) == 0
		if data, err := appendCompactTransfer(nil, transfer); err == nil {
			payments = append(payments, data, sealWithNullCipher(tb, data))
		}
	}
	return payments
}

func TestKeyedPaymentHasTheTermsOfTheDecodedOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 6))
	var keyed KeyedPayment
	keyedCount := 0
	for _, data := range generateKeyedPayments(t, 20_000) {
		if requireKeyedEqualsDecoded(t, &keyed, data) {
			keyedCount++
		}
		requireKeyedEqualsDecoded(t, &keyed, data[:random.IntN(len(data))])
		data[random.IntN(min(len(data), 50))] = byte(random.Uint32())
		requireKeyedEqualsDecoded(t, &keyed, data)
	}
	require.Equal(t, keyedCount > 2000, true)
}

func FuzzKeyedPayment(f *testing.F) {
	payments := generateKeyedPayments(f, 40)
	for index := range payments[1:] {
		f.Add(payments[index], payments[index+1])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var keyed KeyedPayment
		requireKeyedEqualsDecoded(t, &keyed, first)
		requireKeyedEqualsDecoded(t, &keyed, second)
	})
}
