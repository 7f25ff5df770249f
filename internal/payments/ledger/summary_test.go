package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newMixedTable has several pages of IBANs with few and with many accounts under a code, other spellings, and other IDs.
func newMixedTable(seed uint64, otherIDInterval int) *table {
	t, random := new(newTable()), rand.New(rand.NewPCG(seed, 1))
	digits := func(count int, values string) string {
		text := make([]byte, count)
		for index := range text {
			text[index] = values[random.IntN(len(values))]
		}
		return string(text)
	}
	for t.accountCount < 3*recordsPerPage+5 {
		// The bank codes have 2, 9, 5 after a letter, 8 and 4 characters.
		country := []string{"EE", "RU", "IT", "DE", "QQ"}[random.IntN(5)]
		id := payment.NewIBAN(country, digits(2, "01A")+digits(7, "012")+digits(9, "0123456789"))
		owner := int(id[6]) % 3
		switch random.IntN(otherIDInterval) {
		case 0:
			id = strings.ToLower(id[:4]) + " " + id[4:]
		case 1:
			id = id[:2] + "00" + id[4:]
		case 2:
			id = "account-" + id
		}
		if random.IntN(5000) == 0 {
			owner = 3
		}
		if _, exists := t.findAccount([]byte(id), t.index.hashID([]byte(id))); !exists {
			t.appendAccount([]byte(id), owner, 0)
		}
	}
	return t
}

func TestScansEqualTheirDefinitions(t *testing.T) {
	for seed, otherIDInterval := range []int{20, 20_000, 1 << 40} {
		accounts := newMixedTable(uint64(seed), otherIDInterval)
		source := directorySource{firstOpenedAccount: recordsPerPage, accountScan: accounts.scanAccounts(nil)}
		source.addMembers(4)
		source.members[1].Owner = 0
		owners := accountOwners{accounts, &directory{directorySource: source}}

		expectedScan, expectedCodes := accountScan{bankCodeOwners: map[string]int{}}, bankCodeTable{}
		for account := range accounts.accountCount {
			r, id := accounts.records.getRecord(account), accounts.getNormalizedID(uint32(account))
			if id != string(r.getID()) {
				expectedScan.unnormalized = append(expectedScan.unnormalized, account)
			}
			if expectedCodes.countAccount(id, account, owners); payment.IsValidIBAN(id) {
				expectedScan.addOwner(payment.GetBankCode(id), r.getOwner())
			} else if account < source.firstOpenedAccount {
				expectedCodes.hasOtherIDs = true
			}
		}
		require.Equal(t, maps.Equal(source.bankCodeOwners, expectedScan.bankCodeOwners), true)
		require.Equal(t, slices.Equal(source.unnormalized, expectedScan.unnormalized), true)
		codes := owners.scanBankCodes()
		require.Equal(t, slices.Equal(codes.appendEncoding(nil), expectedCodes.appendEncoding(nil)), true)
	}
}

func TestSummaryIncludesAccountsThatWereAddedAfterAnEarlierOne(t *testing.T) {
	accounts := new(newTable())
	require.Equal(t, len(accounts.scanAccounts(nil).bankCodeOwners), 0)
	accounts.appendAccount([]byte("DE89370400440532013000"), 2, 0)
	require.Equal(t, accounts.scanAccounts(nil).bankCodeOwners["DE37040044"], 2)
}

func TestWindowsIndexIBANLikeAccountsBeforeTheFirstQuery(t *testing.T) {
	accounts := newMixedTable(1, 20)
	unscanned := &Ledger{table: *accounts, state: &state{}}
	scanned := &Ledger{table: *accounts, state: &state{directory: &directory{}, bankCodes: bankCodeTable{mappedCount: 1}}}
	index := &scanned.state.ibanLikeAccounts
	for index.scannedCount < accounts.accountCount {
		previousCount := index.scannedCount
		scanned.startWindow(nil)()
		require.Equal(t, index.scannedCount > previousCount && index.scannedCount <= previousCount+scanCostPerWindow, true)
	}
	require.Equal(t, len(index.digests) > 1, true)
	for code := range index.digests {
		expected, err := scanned.queryIBANLikeAccounts(code)
		require.NoError(t, err)
		actual, err := unscanned.queryIBANLikeAccounts(code)
		require.NoError(t, err)
		require.Equal(t, slices.Equal(actual, expected), true)
	}
	require.Equal(t, len(unscanned.state.ibanLikeAccounts.digests), len(index.digests))
}

func TestQueryForIBANLikeAccountsScansABoundedPart(t *testing.T) {
	const accountCount, ibanLikeID = 3 * scanCostPerQuery / otherIDScanCost, "DE88370400440532013000"
	ledger := &Ledger{table: newTable(), state: &state{}}
	for index := range accountCount {
		ledger.table.appendAccount(fmt.Append(nil, "account-", index), 0, 0)
	}
	ledger.table.appendAccount([]byte(ibanLikeID), 0, 0)
	for queryCount := 1; queryCount <= 3; queryCount++ {
		_, err := ledger.queryIBANLikeAccounts("DE37040044")
		require.ErrorIs(t, err, errScanIncomplete)
		require.Equal(t, ledger.state.ibanLikeAccounts.scannedCount, queryCount*accountCount/3)
	}
	response, err := ledger.queryIBANLikeAccounts("DE37040044")
	require.NoError(t, err)
	require.DeepEqual(t, response, payment.EncodeIBANLikeAccounts([]payment.AccountDigest{payment.NewAccountDigest(ibanLikeID)}))
}

// Replicas have executed different numbers of windows since their starts, and must find the same bank codes.
func TestWindowsSummarizeTheAccountsBeforeTheActivationOfVersion5(t *testing.T) {
	accounts := newMixedTable(1, 20)
	source := directorySource{firstOpenedAccount: recordsPerPage}
	source.addMembers(4)
	source.members[1].Owner = 0
	activate := func(windowCount int) (summarizedCount int, encoding []byte) {
		ledger := &Ledger{table: *accounts, state: &state{version: versionAcceptance - 1, directory: &directory{directorySource: source}}}
		for range windowCount {
			ledger.startWindow(nil)()
		}
		summarizedCount = ledger.table.getSummaryBuilder().accountCount
		ledger.state.raiseVersion(versionAcceptance, &ledger.table)
		return summarizedCount, ledger.state.bankCodes.appendEncoding(nil)
	}
	_, expected := activate(0)
	for _, windowCount := range []int{1, 3, accounts.accountCount * otherIDScanCost / scanCostPerWindow} {
		summarizedCount, encoding := activate(windowCount)
		require.Equal(t, summarizedCount >= min(windowCount*scanCostPerWindow/otherIDScanCost, accounts.accountCount), true)
		require.Equal(t, summarizedCount <= windowCount*scanCostPerWindow, true)
		require.Equal(t, slices.Equal(encoding, expected), true)
	}
}
