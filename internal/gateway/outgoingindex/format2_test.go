package outgoingindex

import (
	"archive/zip"
	"crypto/ed25519"
	"os"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// testdata/format-2.zip holds the records below in two runs, as commit a4ee3aa wrote them.
func TestFormat2OutboxKeepsEveryPaymentAndIsTrustedOnlyAfterAProof(t *testing.T) {
	directory, key := t.TempDir(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	archive, err := zip.OpenReader("testdata/format-2.zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	for openCount := range 3 {
		o, err := Open(t.Context(), directory, testIdentity, 1000, testLogger, WithKey(func() ed25519.PrivateKey { return key }))
		require.NoError(t, err)
		require.Equal(t, o.IsTrusted(), openCount == 2)
		if openCount == 1 {
			require.NoError(t, verifyOutbox(t, o))
			o.MarkTrusted()
		}
		for number := range 600 {
			sequence, paymentID := protocol.Sequence(number+1), strconv.Itoa(number)
			expected := newRecord(t, sequence, payment.Transfer{ID: paymentID, Date: payment.Date(number % 3 * 100)})
			if number < 10 {
				expected = newVersion1Record(sequence, paymentID)
			}
			requireRecord(t, o.Get, paymentID, expected)
		}
		require.NoError(t, o.Close())
	}
}
