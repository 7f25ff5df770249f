package payment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestIBANKeyIsThePackedAccount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	ibans := map[IBANKey]string{}
	for range 20_000 {
		iban := generateIBAN(random)
		packed := appendPackedAccount(nil, []byte(iban))
		key := NewIBANKey([]byte(iban))
		require.Equal(t, key.IsZero(), len(packed) > MaxIBANKeySize)
		actual, size := cutIBANKey(append(packed, bytes.Repeat([]byte{0xff}, random.IntN(20))...))
		require.Equal(t, actual, key)
		if key.IsZero() {
			continue
		}
		require.Equal(t, size, len(packed))
		if other, exists := ibans[key]; exists {
			require.Equal(t, other, iban)
		}
		ibans[key] = iban
	}
}

func TestOnlyAValidIBANIsPacked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	for range 100_000 {
		id := []byte(generateIBAN(random))
		id[2+random.IntN(len(id)-2)] = byte(random.IntN(256))
		_, isPacked := appendPackedIBAN(nil, id)
		require.Equal(t, isPacked, IsValidIBAN(string(id)))
	}
}

// requireEqualWithoutAccounts checks that MayOmitAccounts changes neither the validity nor the meaning of data.
func requireEqualWithoutAccounts(t *testing.T, data []byte) (hasKeys bool) {
	var expected Instruction
	actual := Instruction{MayOmitAccounts: true}
	err := expected.Decode(data)
	require.Equal(t, actual.Decode(data), err)
	if err != nil || actual.DebtorKey.IsZero() {
		return false
	}
	require.Equal(t, actual.DebtorKey, NewIBANKey(expected.Account))
	require.Equal(t, actual.CreditorKey, NewIBANKey(expected.Creditor))
	actual.Account = expected.Account
	actual.Creditor = expected.Creditor
	require.Equal(t, actual.CopyTransfer(), expected.CopyTransfer())
	require.Equal(t, actual.Envelope, expected.Envelope)
	return true
}

func TestOmittedAccountsChangeNoTransfer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	keyedCount := 0
	for range 20_000 {
		var instruction Instruction
		data, err := AppendTransfer(nil, generateCompactTransfer(random))
		if err != nil || instruction.Decode(data) != nil {
			continue
		}
		data = instruction.AppendCompact(nil)
		if requireEqualWithoutAccounts(t, data) {
			keyedCount++
		}
		data[random.IntN(len(data))] = byte(random.IntN(256))
		requireEqualWithoutAccounts(t, data)
		requireEqualWithoutAccounts(t, data[:random.IntN(len(data))])
	}
	require.Equal(t, keyedCount > 500, true)
}
