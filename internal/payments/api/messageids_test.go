package api

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func FuzzMessageIDs(f *testing.F) {
	f.Add("2:a,1:", "b,1:%ä +")
	f.Add("4:a", "")
	f.Add("-1:a,4:%", "2:a")
	f.Fuzz(func(t *testing.T, header, messageID string) {
		const paymentCount = 3
		if parsed, err := ParseMessageIDs(header, paymentCount); err == nil && header != "" {
			require.Equal(t, len(parsed), paymentCount)
		}
		messageID = messageID[:min(len(messageID), MaxMessageIDsSize/3)]
		expected := []string{messageID, messageID, "other"}
		batch, err := EncodeBatch(make([]Payment, paymentCount))
		require.NoError(t, err)
		batch.SetMessageIDs(expected)
		parsed, err := ParseMessageIDs(batch.header.Get(MessageIDsHeader), paymentCount)
		require.NoError(t, err)
		require.Equal(t, slices.Equal(parsed, expected), true)
	})
}
