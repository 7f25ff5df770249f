package checkpoint

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var (
	testLogger = slog.New(slog.DiscardHandler)
	getTestKey = sync.OnceValue(func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) })
)

type memoryLedger struct {
	mutex sync.Mutex
	hash  protocol.Hash
	// staleHash, if it is set, is the answer to queries.
	staleHash *protocol.Hash
}

func (l *memoryLedger) QueryHash(context.Context) (protocol.Hash, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return *cmp.Or(l.staleHash, &l.hash), nil
}

func (l *memoryLedger) SwapHash(_ context.Context, previous, next protocol.Hash) (bool, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSwapped := l.hash == previous
	if isSwapped {
		l.hash = next
	}
	return isSwapped, nil
}

func newPublisher(objects storage.FileSystem, ledger Ledger) *Publisher {
	return &Publisher{Interval: time.Hour, Service: New(Config{Objects: archive.NewMutableDirectory(objects, "test"), Ledger: ledger, GetKey: getTestKey, Logger: testLogger})}
}

// testIndex holds the numbers below recordCount, which is also its cursor.
type testIndex struct {
	*recordstore.Store
	recordCount int
}

func newIndexOptions() recordstore.Options {
	options := recordstore.NewOptions(func(value []byte) ([]string, error) { return []string{strings.TrimSpace(string(value))}, nil }, 100)
	options.FileSystem, options.GetKey, options.SyncInterval = memoryfs.New(), getTestKey, time.Hour
	return options
}

func newTestIndex(t *testing.T) *testIndex {
	store, err := recordstore.Open(t.Context(), "", newIndexOptions())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return &testIndex{Store: store}
}

func (x *testIndex) addRecords(t *testing.T, count int) *testIndex {
	records := make([]recordstore.Record, count)
	for index := range records {
		records[index].Value = fmt.Appendf(nil, "%100d", x.recordCount+index)
	}
	x.recordCount += count
	require.NoError(t, errors.Join(x.Append(records, []byte(strconv.Itoa(x.recordCount))), x.Sync()))
	return x
}

func (p *Publisher) publishIndex(t *testing.T, index *testIndex, isPaying bool) error {
	snapshot, err := index.TakeSnapshot()
	require.NoError(t, err)
	defer snapshot.Release()
	_, err = p.PublishRound(t.Context(), [partCount]*Snapshot{{snapshot, protocol.Sequence(index.recordCount)}}, isPaying)
	return err
}

func acceptSnapshot(*recordstore.Snapshot) bool { return true }

// countRestoredRecords restores a signed checkpoint in a new process, and requires every record that its state counts.
func countRestoredRecords(t *testing.T, objects storage.FileSystem, ledger Ledger) int {
	t.Helper()
	service, options := newPublisher(objects, ledger).Service, newIndexOptions()
	snapshot := service.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot)
	if options.Source = service; snapshot == nil || snapshot.IsUnsigned {
		return 0
	}
	require.NoError(t, recordstore.Restore("", options, snapshot))
	store, err := recordstore.Open(t.Context(), "", options)
	require.NoError(t, err)
	defer store.Close()
	count, err := strconv.Atoi(string(store.GetState()))
	require.NoError(t, err)
	for number := range count {
		values, err := store.Find([]string{strconv.Itoa(number)})
		require.NoError(t, err)
		require.Equal(t, len(values[0]), 1)
	}
	return count
}

func TestCostOfACheckpointDoesNotGrowWithTheIndex(t *testing.T) {
	const roundCount, addedCount = 10, 100
	var costs []int
	for _, heldCount := range []int{10_000, 100_000} {
		objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t)
		publisher := newPublisher(objects, ledger)
		require.NoError(t, publisher.publishIndex(t, index.addRecords(t, heldCount), true))
		var roundCosts []int
		for range roundCount {
			initialBytes := objects.GetTransferredBytes()
			require.NoError(t, publisher.publishIndex(t, index.addRecords(t, addedCount), true))
			roundCosts = append(roundCosts, objects.GetTransferredBytes()-initialBytes)
		}
		// The median leaves out a round that joins extents, whose cost is amortized.
		slices.Sort(roundCosts)
		costs = append(costs, roundCosts[roundCount/2])
		require.Equal(t, countRestoredRecords(t, objects, ledger), index.recordCount)
	}
	if costs[1] > 2*costs[0] {
		t.Errorf("a round transfers %d bytes, and %d with ten times the records, expected at most twice as many", costs[0], costs[1])
	}
}

func TestReplacedObjectsAreDeletedOnlyAfterTheRetention(t *testing.T) {
	objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t)
	publisher := newPublisher(objects, ledger)
	require.NoError(t, errors.Join(publisher.Objects.Replace(t.Context(), "README", nil), publisher.publishIndex(t, index.addRecords(t, 10), true)))
	replaced := &memoryLedger{hash: ledger.hash}
	index.addRecords(t, 10)
	for range retentionRounds + 1 {
		require.Equal(t, countRestoredRecords(t, objects, replaced), 10)
		require.NoError(t, publisher.publishIndex(t, index, true))
	}
	require.Equal(t, countRestoredRecords(t, objects, ledger), 20)
	// README, the manifest, its signature, the log and one run remain.
	require.Equal(t, len(objects.ListAll()), 5)
}

func TestLostObjectIsReportedAndUploadedAgain(t *testing.T) {
	objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t)
	publisher := newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, index.addRecords(t, 10), true))
	for _, name := range objects.ListAll() {
		require.NoError(t, objects.Remove(name))
		require.Equal(t, countRestoredRecords(t, objects, ledger), 0)
		require.ErrorIs(t, publisher.publishIndex(t, index, false), errInvalid)
		require.Equal(t, countRestoredRecords(t, objects, ledger), 10)
	}
}

func TestOtherGatewayPublishesOnlyOnceThePublisherHasStopped(t *testing.T) {
	objects, ledger, firstIndex, secondIndex := memoryfs.New(), &memoryLedger{}, newTestIndex(t), newTestIndex(t)
	first, second := newPublisher(objects, ledger), newPublisher(objects, ledger)
	for round := range 2 * takeoverRounds {
		require.NoError(t, errors.Join(first.publishIndex(t, firstIndex.addRecords(t, 1), round == 0), second.publishIndex(t, secondIndex.addRecords(t, 2), round > 0)))
		require.Equal(t, countRestoredRecords(t, objects, ledger), firstIndex.recordCount)
	}
	for range takeoverRounds {
		require.NoError(t, second.publishIndex(t, secondIndex, true))
	}
	// An index that is behind never replaces the checkpoint.
	for range 2 * takeoverRounds {
		require.NoError(t, first.publishIndex(t, firstIndex, true))
	}
	require.Equal(t, countRestoredRecords(t, objects, ledger), secondIndex.recordCount)
}

func TestCommittedCheckpointSurvivesEveryFailedCallAndPowerLoss(t *testing.T) {
	original, originalLedger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t)
	require.NoError(t, newPublisher(original, originalLedger).publishIndex(t, index.addRecords(t, 10), true))
	index.addRecords(t, 10)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		objects, ledger, failedCount := original.Clone(), &memoryLedger{hash: originalLedger.hash}, 0
		publisher := newPublisher(faultfs.Wrap(objects, fault.CountFailures(&failedCount)), ledger)
		for range takeoverRounds + retentionRounds + 2 {
			_ = publisher.publishIndex(t, index, true)
		}
		objects.Crash(uint64(fault.CallIndex))
		if count := countRestoredRecords(t, objects, ledger); count < 10 || failedCount <= 1 && count < 20 {
			t.Fatalf("after %d failed calls the checkpoint has %d records", failedCount, count)
		}
	})
}

func TestStaleQueryCannotReviveADroppedCheckpoint(t *testing.T) {
	objects, ledger := memoryfs.New(), &memoryLedger{}
	publisher := newPublisher(objects, ledger)
	require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 10), true))
	ledger.staleHash, ledger.hash = new(ledger.hash), protocol.Hash{}
	snapshot, isSuperseded, err := publisher.findSnapshotOnce(t.Context(), PartOutbox, acceptSnapshot)
	require.NoError(t, err)
	require.Equal(t, snapshot == nil && isSuperseded, true)
}

func TestOutageCountsAsDamageOnlyOnceARebuildWouldHaveFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newPublisher(faultfs.Wrap(memoryfs.New(), func(faultfs.Operation, string) error { return syscall.EIO }), nil).Service
		service.rebuildDuration = time.Hour
		startTime := time.Now()
		for time.Since(startTime) < 2*time.Hour && !errors.Is(service.ReadExtent(t.Context(), protocol.Hash{}, make([]byte, 1), 0), pagefile.ErrDamaged) {
			time.Sleep(10 * time.Second)
		}
		require.Equal(t, time.Since(startTime).Truncate(time.Minute), time.Hour)
	})
}

func TestSlowRecoveryIsAProblemUntilACheckpointIsOnAnotherVolume(t *testing.T) {
	opened, err := outgoingindex.Open(t.Context(), t.TempDir(), outgoingindex.Identity{}, 100, testLogger)
	require.NoError(t, err)
	defer opened.Close()
	// With one payment in each block, these take a little more than maxRecoveryDuration to read.
	const batchCount, batchSize = 62, 10_000
	for batch := range batchCount {
		records := make([]*outgoingindex.Record, batchSize)
		for index := range records {
			sequence := 1 + batch*batchSize + index
			instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: strconv.Itoa(sequence), Debtor: "a", Creditor: "b", Amount: 1})
			require.NoError(t, err)
			records[index] = &outgoingindex.Record{Sequence: protocol.Sequence(sequence), Time: 1, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})}
		}
		require.NoError(t, opened.Commit(records, outgoingindex.Progress{Cursor: records[batchSize-1].Sequence}))
	}
	var isSeparate, hasStandby atomic.Bool
	monitor := &Monitor{
		Publisher: *newPublisher(memoryfs.New(), &memoryLedger{}), Health: health.NewRegistry(testLogger), TakeIncomingSnapshot: func() *Snapshot { return nil },
		DescribeGateway: func() Gateway {
			return Gateway{Outbox: opened, IsCaughtUp: true, IsPaying: true, HasCaughtUpPeer: hasStandby.Load()}
		},
		CheckLocation: func(context.Context) (bool, error) {
			if isSeparate.Load() {
				return true, nil
			}
			return false, errors.New("the volume is shared")
		},
	}
	monitor.Interval = 20 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { monitor.Run(ctx) })
	require.WaitUntil(t, time.Minute, "the problem appears", func() bool { return len(monitor.Health.ListProblems()) == 1 })
	require.ErrorContains(t, monitor.checkDiskLoss(), "for about 2m6s: it has no standby, and would recover from history\nthe volume is shared")
	hasStandby.Store(true)
	require.NoError(t, monitor.checkDiskLoss())
	hasStandby.Store(false)
	isSeparate.Store(true)
	require.WaitUntil(t, time.Minute, "the problem ends", func() bool { return len(monitor.Health.ListProblems()) == 0 })
	require.Equal(t, monitor.EstimateDiskLoss().RecoverySource, SourceCheckpoint)
}

func TestFullStoreLosesReplacedObjectsAndAcceptsCheckpointsAgain(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		objects, ledger, index, maxObjectCount := memoryfs.New(), &memoryLedger{}, newTestIndex(t), 100
		limited := faultfs.Wrap(objects, func(operation faultfs.Operation, _ string) error {
			if operation == faultfs.Write && len(objects.ListAll()) > maxObjectCount {
				return syscall.ENOSPC
			}
			return nil
		})
		publisher := newPublisher(limited, ledger)
		for range 5 {
			require.NoError(t, publisher.publishIndex(t, index.addRecords(t, 10), true))
		}
		if maxObjectCount = len(objects.ListAll()); isRestarted {
			publisher = newPublisher(limited, ledger)
		}
		index.addRecords(t, 10)
		for round := range takeoverRounds + retentionRounds + 2 {
			if err := publisher.publishIndex(t, index, true); round == takeoverRounds {
				require.ErrorIs(t, err, syscall.ENOSPC)
				// Remove waits for the single writer, where a canceled upload may still hold its temporary file.
				require.NoError(t, publisher.Objects.Remove(t.Context(), "missing"))
				require.Equal(t, len(objects.ListAll()), maxObjectCount)
			}
			require.Equal(t, countRestoredRecords(t, objects, ledger) >= 50, true)
		}
		require.Equal(t, countRestoredRecords(t, objects, ledger), 60)
	}
}

func TestPublisherWithoutAnOutboxKeepsTheUploadsOfItsSuccessor(t *testing.T) {
	objects, index := memoryfs.New(), newTestIndex(t).addRecords(t, 10)
	publisher, uploaded := newPublisher(objects, &memoryLedger{}), formatExtentName(protocol.Hash{1})
	require.NoError(t, errors.Join(publisher.publishIndex(t, index, true), publisher.Objects.Replace(t.Context(), uploaded, nil)))
	for range retentionRounds + 1 {
		_, err := publisher.PublishRound(t.Context(), [partCount]*Snapshot{}, false)
		require.NoError(t, err)
	}
	for range retentionRounds + 1 {
		require.Equal(t, slices.Contains(objects.ListAll(), uploaded), true)
		require.NoError(t, publisher.publishIndex(t, index, true))
	}
	require.Equal(t, slices.Contains(objects.ListAll(), uploaded), false)
}
