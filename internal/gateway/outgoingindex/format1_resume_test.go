package outgoingindex

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func withTestKey() Option {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return WithKey(func() ed25519.PrivateKey { return key })
}

func TestImportClosesTheGapOfAnEarlierStart(t *testing.T) {
	for name, firstKey := range map[string]Option{"signed": withTestKey(), "unsigned": WithKey(nil)} {
		t.Run(name, func(t *testing.T) {
			const lastSequence = 1_000_000
			directory := unpackFixture(t, t.TempDir())
			o, err := openFixture(t.Context(), directory, firstKey, WithFormat1Import(false))
			require.NoError(t, err)
			require.NoError(t, errors.Join(o.Commit(nil, Progress{Cursor: lastSequence, Gaps: []Gap{{Last: lastSequence - 1}}}), o.Close()))
			direct, err := openFixture(t.Context(), unpackFixture(t, t.TempDir()))
			require.NoError(t, err)
			defer direct.Close()
			o, err = openFixture(t.Context(), directory)
			require.NoError(t, err)
			expected := direct.GetProgress()
			if name == "signed" {
				expected = Progress{Cursor: lastSequence, Gaps: []Gap{{After: expected.Cursor, Last: lastSequence - 1}}}
			}
			require.Equal(t, fmt.Sprint(o.GetProgress()), fmt.Sprint(expected))
			require.Equal(t, o.IsTrusted(), true)
			require.NoError(t, o.Close())
			require.Equal(t, countCoveredPayments(t, directory), fixturePaymentCount)
		})
	}
}

func TestFormat1OutboxOutlastsAFailureToReadIt(t *testing.T) {
	directory := unpackFixture(t, t.TempDir())
	path, movedPath := filepath.Join(directory, format1DirectoryName, "000005.sst"), filepath.Join(directory, "moved")
	require.NoError(t, os.Rename(path, movedPath))
	require.Equal(t, countCoveredPayments(t, directory), 0)
	require.NoError(t, os.Rename(movedPath, path))
	require.Equal(t, countCoveredPayments(t, directory), fixturePaymentCount)
}

func TestNoFailedCallOrPowerLossDuringTheImportLosesAPayment(t *testing.T) {
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		directory, fileSystem := unpackFixture(t, t.TempDir()), memoryfs.New()
		o, err := openFixture(t.Context(), directory, withFileSystem(faultfs.Wrap(fileSystem, fault.FailCall)))
		survivor := fileSystem.Clone()
		if err == nil {
			_ = o.Close()
		}
		survivor.Crash(uint64(fault.CallIndex))
		require.Equal(t, countCoveredPayments(t, directory, withFileSystem(survivor)), fixturePaymentCount)
	})
}
