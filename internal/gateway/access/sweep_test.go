package access_test

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/syscallfault"
)

var payScopes = []access.Scope{"pay"}

func newStoreAt(path string) access.Store {
	return access.Store{Directory: &config.Directory{Path: path}}
}

// createStoreAt creates a member with the token "treasury".
func createStoreAt(t *testing.T, path string) (treasury *access.Definition) {
	require.NoError(t, config.CreateMember(path, "first", config.NewAddresses(config.LoopbackHost, config.DefaultBasePort)))
	_, err := newStoreAt(path).CreateToken("treasury", payScopes)
	require.NoError(t, err)
	treasury, err = newStoreAt(path).ReadToken("treasury")
	require.NoError(t, err)
	return treasury
}

// sweepTokenChange calls check with the hashes of the token "treasury" around each run. after is zero if it is revoked.
func sweepTokenChange(t *testing.T, change func(access.Store) error, check func(before, after config.Hex32, hasSucceeded bool)) {
	var before *access.Definition
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(path string) { before = createStoreAt(t, path) },
		Run:     func(path string) error { return change(newStoreAt(path)) },
		Check: func(path string, hasSucceeded bool) {
			after, err := newStoreAt(path).ReadToken("treasury")
			if err != nil {
				require.ErrorIs(t, err, os.ErrNotExist)
				after = &access.Definition{}
			}
			check(before.Hash, after.Hash, hasSucceeded)
		},
	})
}

func TestNoFailedCallOfACreationReplacesAToken(t *testing.T) {
	sweepTokenChange(t, func(store access.Store) error {
		_, _ = store.CreateToken("treasury", payScopes)
		_, err := store.CreateToken("other", payScopes)
		return err
	}, func(before, after config.Hex32, _ bool) { require.Equal(t, after, before) })
}

func TestNoFailedCallOfARotationLosesAToken(t *testing.T) {
	sweepTokenChange(t, func(store access.Store) error {
		_, err := store.RotateToken("treasury", 0)
		return err
	}, func(before, after config.Hex32, hasSucceeded bool) {
		require.Equal(t, after == config.Hex32{} || hasSucceeded && after == before, false)
	})
}

func TestNoFailedCallOfARevocationIsIgnored(t *testing.T) {
	sweepTokenChange(t, func(store access.Store) error { return store.RevokeToken("treasury") },
		func(_, after config.Hex32, hasSucceeded bool) {
			require.Equal(t, hasSucceeded && after != config.Hex32{}, false)
		})
}

func TestConcurrentTokenChangesTakeEffectOneAtATime(t *testing.T) {
	store := newStoreAt(t.TempDir())
	createStoreAt(t, store.Directory.Path)
	for range 20 {
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = store.RotateToken("treasury", 0) })
		calls.Go(func() { _ = store.RevokeToken("treasury") })
		calls.Wait()
		_, err := store.ReadToken("treasury")
		require.ErrorIs(t, err, os.ErrNotExist)
		var createdCount atomic.Int64
		for range 4 {
			calls.Go(func() {
				if _, err := store.CreateToken("treasury", payScopes); err == nil {
					createdCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.Equal(t, createdCount.Load(), 1)
	}
}
