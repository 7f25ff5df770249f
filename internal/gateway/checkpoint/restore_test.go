package checkpoint

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// slowStore answers each read after the delay of its object.
type slowStore struct {
	archive.MutableStore
	getDelay func(name string) time.Duration
}

func (s slowStore) ReadAt(ctx context.Context, name string, _ []byte, _ int64) error {
	return wait.Sleep(ctx, s.getDelay(name))
}

// measureDownloads downloads pages of extentCount extents in turn, for ten minutes or until one counts as damaged.
func measureDownloads(t *testing.T, service *Service, extentCount int) time.Duration {
	startTime := time.Now()
	for index := 0; time.Since(startTime) < 10*time.Minute; index++ {
		if errors.Is(service.ReadExtent(t.Context(), protocol.Hash{1, byte(index % extentCount)}, make([]byte, pagefile.PageSize), 0), pagefile.ErrDamaged) {
			break
		}
	}
	return time.Since(startTime).Round(time.Minute)
}

func TestSlowStoreIsLeftAfterATimeoutThatDoubles(t *testing.T) {
	for name, test := range map[string]struct {
		firstDelay, otherDelay time.Duration
		extentCount            int
		expected               [2]time.Duration
	}{
		"stalled":          {time.Hour, time.Hour, 1, [...]time.Duration{time.Minute, 2 * time.Minute}},
		"slow":             {2 * time.Second, 2 * time.Second, 256, [...]time.Duration{time.Minute, 2 * time.Minute}},
		"one slow object":  {5 * time.Second, time.Millisecond, 2, [...]time.Duration{time.Minute, 2 * time.Minute}},
		"rare late answer": {5 * time.Second, time.Second / 2, 256, [...]time.Duration{10 * time.Minute, 10 * time.Minute}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service := New(Config{Objects: slowStore{getDelay: func(name string) time.Duration {
					if name == formatExtentName(protocol.Hash{1}) {
						return test.firstDelay
					}
					return test.otherDelay
				}}})
				for _, expected := range test.expected {
					service.recordRestore(PartOutbox, protocol.Hash{1}, false)
					require.Equal(t, measureDownloads(t, service, test.extentCount), expected)
					require.Equal(t, service.isLastResort(PartOutbox, protocol.Hash{2}, false), expected < 10*time.Minute)
				}
			})
		})
	}
}

func TestCheckpointIsOfferedAgainAfterAFailedRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher := newPublisher(memoryfs.New(), &memoryLedger{})
		require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 10), true))
		snapshot := publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot)
		require.Equal(t, snapshot.IsLastResort, false)
		require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsLastResort, true)
		time.Sleep(time.Minute)
		require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsLastResort, false)
		publisher.ReportDamage(snapshot.ListExtents()[0].Hash)
		time.Sleep(time.Minute)
		require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsLastResort, true)
	})
}

func TestCheckpointOfARetiredKeyIsReplacedAndNoneOfItsPartsIsSigned(t *testing.T) {
	publisher, index := newPublisher(memoryfs.New(), &memoryLedger{}), newTestIndex(t).addRecords(t, 10)
	snapshot, err := index.TakeSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	_, err = publisher.PublishRound(t.Context(), [partCount]*Snapshot{{snapshot, 1 << 40}, {snapshot, 1 << 40}}, true)
	require.NoError(t, err)
	publisher.GetKey = func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)) }
	require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsUnsigned, true)
	require.ErrorIs(t, publisher.publishIndex(t, index, true), errInvalid)
	require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsUnsigned, false)
	require.Equal(t, publisher.FindSnapshot(t.Context(), PartIncoming, acceptSnapshot), nil)
}
