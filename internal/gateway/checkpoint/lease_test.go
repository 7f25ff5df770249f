package checkpoint

import (
	"testing"

	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// A store that requires Content-Length refuses an empty object, and would then accept no checkpoint.
func TestLeaseIsNotEmpty(t *testing.T) {
	publisher := newPublisher(memoryfs.New(), &memoryLedger{})
	require.NoError(t, publisher.renewLease(t.Context()))
	require.NoError(t, publisher.Objects.ReadAt(t.Context(), publisher.lease.name, make([]byte, 1), 0))
}
