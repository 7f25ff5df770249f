package dispatch

import (
	"testing"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// A new payment reads and compares each longer early ID with its key, so the IDs of a series must not share one.
func TestMisreadKeySeparatesTheIDsOfASeries(t *testing.T) {
	getKey := func(paymentID string) misreadKey { return newMisreadKey(paymentID, payment.PurposePayment, "a", 100) }
	require.Equal(t, getKey("MÃ„RZ-1"), getKey("MÄRZ-1"))
	require.Equal(t, getKey("Überweisung-10") != getKey("Überweisung-2"), true)
	knownbug.ExpectFailure(t, "H3931", func(t testing.TB) { require.Equal(t, getKey("工资-王小明") != getKey("工资-张三"), true) })
}
