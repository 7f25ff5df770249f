package incomingindex

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestEncodedKeysEqualThoseOfARebuildAndOmitAFrequentIdentifier(t *testing.T) {
	var encoder recordEncoder
	frequentCount := 0
	for range 3 {
		next := newPage(t, 1, MaxPaymentsPerIdentifier, "frequent")
		records := encoder.encodeEntries(next.entries, next.day)
		require.Equal(t, len(records), MaxPaymentsPerIdentifier)
		for _, encoded := range records {
			expected, err := listKeys(encoded.Value)
			require.NoError(t, err)
			require.Equal(t, slices.Equal(encoded.Keys, expected), true)
			if slices.Contains(encoded.Keys, "frequent") {
				frequentCount++
			}
		}
	}
	// Another key can displace the first occurrences from the cache.
	if frequentCount <= MaxPaymentsPerIdentifier || frequentCount > MaxPaymentsPerIdentifier+10 {
		t.Errorf("%d records have the key, expected a few more than %d", frequentCount, MaxPaymentsPerIdentifier)
	}
}
