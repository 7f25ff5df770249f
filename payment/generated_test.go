package payment

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func TestRealisticAccountsHaveValidIBANsUnderTheirOwnersBankCodes(t *testing.T) {
	generator := AccountGenerator{MemberCount: 301, IsRealistic: true}
	owners, digest := make(map[string]int), sha256.New()
	var balances []int64
	for index := TrialAccountCount; index < 100_000_000; index += 1999 {
		id, owner := string(generator.AppendID(nil, index)), GetGeneratedOwner(index, generator.MemberCount)
		if actual, isGenerated := generator.FindIndex([]byte(id)); !isGenerated || actual != index || !IsValidIBAN(id) || len(id) != ibanFormats[id[:2]].size {
			t.Fatalf("account %d has ID %s, which is invalid or has index %d", index, id, actual)
		}
		if previous, exists := owners[GetBankCode(id)]; exists && previous != owner {
			t.Fatalf("members %d and %d share the bank code of %s", previous, owner, id)
		}
		owners[GetBankCode(id)], balances = owner, append(balances, generator.GetBalance(index))
		fmt.Fprintln(digest, id, generator.GetBalance(index))
	}
	slices.Sort(balances)
	median, upper := balances[len(balances)/2], balances[len(balances)*84/100]
	if median < 900_000 || median > 1_200_000 || upper < 3*median || upper > 5*median {
		t.Errorf("balances have median %d and 84th percentile %d, expected about 1 and 4 million", median, upper)
	}
	// The accounts are the genesis state of existing clusters, so they must never change.
	if actual, expected := fmt.Sprintf("%.8x", digest.Sum(nil)), "112c87b0435c037b"; actual != expected {
		t.Errorf("the accounts have digest %s, expected %s", actual, expected)
	}
}

func TestTrialAccountsAreTheSameInEveryCluster(t *testing.T) {
	for generator, index := range map[AccountGenerator]int{{4, true}: TrialAccountCount - 1, {4, false}: 3_000_000} {
		id, expected := generator.AppendID(nil, index), GenerateAccount(index, 4)
		if actual, isGenerated := generator.FindIndex(id); string(id) != expected.ID || generator.GetBalance(index) != expected.Balance || !isGenerated || actual != index {
			t.Errorf("%+v: account %d is %s with balance %d, expected %+v", generator, index, id, generator.GetBalance(index), expected)
		}
	}
}
