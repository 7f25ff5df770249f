package ledger

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestLookupThatCollidesWithAnAccountDoesNotFindIt(t *testing.T) {
	const longIBAN = "MT84MALT011000012345MTLCAST001S"
	ids := []string{getGeneratedID(0), longIBAN, "cash", "DE00370400440532013000"}
	table := newTable()
	for owner, id := range ids {
		table.appendAccount([]byte(id), owner, 0)
		require.Equal(t, table.getKeyEntry(owner).getKey().isHashed(), owner > 0)
	}
	for account, id := range ids {
		other := []byte(payment.NewIBAN("DE", "370400440532013001"))
		lookups := []lookup{newLookup([]byte(id)), newLookup(other)}
		lookups[1].hash = lookups[0].hash
		if lookups[0].key.isHashed() {
			lookups[1].key = lookups[0].key
		}
		table.prefetchAccounts(lookups, nil)
		require.Equal(t, table.resolveAccount([]byte(id), &lookups[0]), true)
		require.Equal(t, lookups[0].account, account)
		require.Equal(t, lookups[0].owner, account)
		require.Equal(t, table.resolveAccount(other, &lookups[1]), false)
	}
}
