package listener

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

func fillInputPool(t *testing.T, pool *inputPool, connections ...*fakeConnection) (entries []*Entry) {
	for _, connection := range connections {
		entries = append(entries, pool.acquireEntry(t.Context(), connection))
		time.Sleep(time.Millisecond)
	}
	return entries
}

func TestAddressesWithOneEntryEachDoNotDisplaceACallerWithSeveral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newInputPool(func() int { return 8 }, inputGracePeriod)
		for host := range byte(8) {
			fillInputPool(t, pool, &fakeConnection{host: host})
		}
		time.Sleep(inputGracePeriod)
		startTime := time.Now()
		entries := fillInputPool(t, pool, &fakeConnection{host: 100}, &fakeConnection{host: 100}, &fakeConnection{host: 100})
		for host := range byte(5) {
			fillInputPool(t, pool, &fakeConnection{host: host})
		}
		require.Equal(t, time.Since(startTime), 8*time.Millisecond)

		ctx, cancel := context.WithTimeout(t.Context(), inputGracePeriod/2)
		defer cancel()
		require.Equal(t, pool.acquireEntry(ctx, &fakeConnection{host: 5}) == nil, true)
		for _, entry := range entries {
			require.Equal(t, entry.isRemoved, false)
		}
		fillInputPool(t, pool, &fakeConnection{host: 5})
		require.Equal(t, entries[0].isRemoved, true)
	})
}

func TestAddressWithMostOfAnInputPoolDisplacesOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newInputPool(func() int { return 4 }, inputGracePeriod)
		slow := fillInputPool(t, pool, &fakeConnection{host: 1})[0]
		for range 20 {
			fillInputPool(t, pool, &fakeConnection{host: 2})
		}
		require.Equal(t, slow.isRemoved, false)
	})
}

func TestFullListenerDoesNotEvictAConnectionRightAfterItsWait(t *testing.T) {
	f := newInputFixture(t)
	pair := f.openPair()
	connection := pair.accepted.(*queuedConnection)
	connection.entry.host.connectedAt = time.Now().Add(-2 * unknownHostTimeout)
	require.NoError(t, pair.transfer(smallInputSize))
	require.Equal(t, f.listener.approveEviction(connection.entry), true)

	synctest.Test(t, func(t *testing.T) {
		connection.entry.host.connectedAt = time.Now()
		connection.input.pools.medium = newInputPool(func() int { return 1 }, inputGracePeriod)
		fillInputPool(t, connection.input.pools.medium, &fakeConnection{})
		connection.input.waitContext = t.Context()
		_, err := connection.input.prepareRead(1)
		require.NoError(t, err)
		time.Sleep(inputGracePeriod / 2)
		require.Equal(t, f.listener.approveEviction(connection.entry), false)
		time.Sleep(inputGracePeriod)
		require.Equal(t, f.listener.approveEviction(connection.entry), true)
	})
}

func TestWaitExemptsNoAddressWithSeveralConnectionsAndNoCredential(t *testing.T) {
	f := newInputFixture(t)
	connection := f.openPair().accepted.(*queuedConnection)
	f.openPair()
	connection.input.isWaiting.Store(true)
	connection.entry.host.connectedAt = time.Now().Add(-2 * unknownHostTimeout)
	require.Equal(t, f.listener.approveEviction(connection.entry), true)
	connection.entry.host.wasProtected = true
	connection.entry.addedAt = time.Now().Add(-2 * authenticationTimeout)
	require.Equal(t, f.listener.approveEviction(connection.entry), false)
}

func TestFloodFromManyAddressesDoesNotDisplaceASlowCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 8
		pool := newInputPool(func() int { return limit }, inputGracePeriod)
		slow := fillInputPool(t, pool, &fakeConnection{host: 100})[0]
		for host := range byte(limit - 1) {
			fillInputPool(t, pool, &fakeConnection{host: host})
		}
		require.Equal(t, slow.isRemoved, false)
		fillInputPool(t, pool, &fakeConnection{host: limit})
		knownbug.ExpectFailure(t, "H3202", func(t testing.TB) { require.Equal(t, slow.isRemoved, false) })
	})
}
