package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestAddAccountsReturnsTheIndexOfARepeatedAccount(t *testing.T) {
	const repeatedIndex = 2*insertGroupSize + 3
	for _, firstIndex := range []int{0, repeatedIndex - 1} {
		var accounts []payment.Account
		for index := range 4 * insertGroupSize {
			accounts = append(accounts, payment.GenerateAccount(index, 2))
		}
		accounts[repeatedIndex] = accounts[firstIndex]
		addedCount, err := NewGenesisBuilder(2).AddAccounts(accounts)
		if require.ErrorContains(t, err, "account is listed twice"); addedCount != repeatedIndex {
			t.Errorf("added %d accounts, expected %d", addedCount, repeatedIndex)
		}
	}
}
