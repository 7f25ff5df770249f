package ledger

import (
	"testing"
	"testing/synctest"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestKeyIndexFindsOnlyItsAccounts(t *testing.T) {
	for _, accountCount := range []int{1, 2, 3, 7, 30_000} {
		l := newExecutorLedger(2 * accountCount)
		require.NoError(t, l.LoadGenesis())
		records := l.ledger.table.records
		x := newKeyIndex(records, accountCount)
		for account := range 2 * accountCount {
			key, _ := payment.NewIBANKey(records.getRecord(account).getID())
			var actual, expected lookup
			if account < accountCount {
				expected = lookup{account: account, owner: records.getRecord(account).getOwner(), isKeyed: true}
			}
			require.Equal(t, x.findAccount(key, x.getFirstBucket(key), &actual), expected.isKeyed)
			require.Equal(t, actual, expected)
		}
	}
}

func TestKeyIndexIsBuiltUnderHeavyLoadAndEndsWithItsAccounts(t *testing.T) {
	const accountCount = 31_000
	requests := generateRequests(4000, accountCount, false, true)
	synctest.Test(t, func(t *testing.T) {
		driver := newBlockDriver(t, accountCount)
		executeBlocks := func(blockCount, paymentCount int) (hasIndex bool) {
			for range blockCount {
				driver.executeBlock(requests[:paymentCount/benchmarkRequestSize])
			}
			synctest.Wait()
			return driver.ledger.table.keyIndexer.getIndex() != nil
		}
		require.Equal(t, executeBlocks(20, 400), false)
		require.Equal(t, executeBlocks(1, 4000), true)

		require.NoError(t, driver.ledger.Restore(peekChunks(driver.ledger)))
		require.Equal(t, executeBlocks(0, 0), true)
		smaller := newBlockDriver(t, accountCount-1)
		require.NoError(t, driver.ledger.Restore(peekChunks(smaller.ledger)))
		require.Equal(t, executeBlocks(0, 0), false)
	})
}
