// Package outbox is a gateway's persistent map from payment ID to outcome.
//
// The outbox is an index of the cluster's history, not the only copy of anything. Records are
// committed atomically with the Progress that describes them, so every earlier state of the outbox,
// the empty one included, knows what it lacks. Hence a commit does not wait for fsync, and a damaged
// outbox is discarded and rebuilt. See journal/gateway-outbox.md.
package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// syncDelay bounds the history that a gateway reads again after a crash.
	syncDelay = time.Second
	// minLookupsPerCore is the least work for which starting a goroutine and an iterator pays.
	minLookupsPerCore = 128
)

// ErrUnusable means that the outbox is damaged or closed. Reset makes a damaged one usable.
var ErrUnusable = errors.New("the outbox is damaged or closed")

var errForeign = errors.New("it belongs to another cluster, gateway key or format version")

// Outbox is an open outbox. Get is safe for concurrent use with every method; the other methods must
// be called one at a time.
type Outbox struct {
	path          string
	identity      []byte
	logger        *slog.Logger
	directoryLock *pebble.Lock

	// mutex is held exclusively to replace or close database.
	mutex        sync.RWMutex
	database     *pebble.DB
	isDamaged    atomic.Bool
	isSyncQueued atomic.Bool

	commitNumber uint64
	progress     Progress
}

// Open opens or creates the outbox of one client key in directory. A damaged outbox opens empty.
func Open(directory string, cluster protocol.Hash, key protocol.KeyID, logger *slog.Logger) (*Outbox, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	directoryLock, err := pebble.LockDirectory(directory, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("lock %s, which only one gateway may use: %w", directory, err)
	}
	o := &Outbox{
		path: filepath.Join(directory, "outbox"), identity: encodeIdentity(cluster, key),
		logger: logger, directoryLock: directoryLock,
	}
	if err = o.load(); isDamage(err) {
		logger.Warn("cannot load the outbox", "error", err)
		err = o.Reset()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open outbox %s: %w", o.path, err), o.Close())
	}
	return o, nil
}

// isDamage separates bad content from a failure of the environment, such as a full disk. Pebble does
// not mark every error that bad content causes as corruption.
func isDamage(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return err != nil && !errors.Is(err, errForeign) && (!isSystemError || errno == syscall.ENOENT)
}

func (o *Outbox) load() (err error) {
	if o.database, err = pebble.Open(o.path, newOptions(o.logger, func() { o.isDamaged.Store(true) })); err != nil {
		return err
	}
	hasIdentity, err := o.checkIdentity()
	if err != nil {
		return err
	}
	progressCount, err := o.loadProgress()
	switch {
	case err != nil:
		return err
	case hasIdentity && progressCount == 1:
		return nil
	case hasIdentity || progressCount > 0:
		return fmt.Errorf("commits are missing: %d progress keys, identity present: %t", progressCount, hasIdentity)
	}
	batch := o.database.NewBatch()
	defer batch.Close()
	return errors.Join(
		batch.Set([]byte{identityPrefix}, o.identity, nil),
		batch.Set(encodeProgressKey(0), protocol.Encode(&Progress{}), nil),
		batch.Commit(pebble.Sync))
}

// loadProgress returns the number of progress keys. Each commit deletes its predecessor's key, so a
// second key reveals missing commits, as in a copy that was taken while the gateway ran.
func (o *Outbox) loadProgress() (keyCount int, err error) {
	o.commitNumber, o.progress = 0, Progress{}
	iterator, err := o.database.NewIter(&pebble.IterOptions{
		LowerBound: []byte{progressPrefix}, UpperBound: []byte{progressPrefix + 1},
	})
	if err != nil {
		return 0, err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		keyCount++
		if o.commitNumber, err = decodeProgressKey(iterator.Key()); err == nil {
			err = protocol.Decode(iterator.Value(), &o.progress)
		}
	}
	return keyCount, errors.Join(err, iterator.Close())
}

func (o *Outbox) checkIdentity() (found bool, err error) {
	identity, closer, err := o.database.Get([]byte{identityPrefix})
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer closer.Close()
	if !bytes.Equal(identity, o.identity) {
		return true, errForeign
	}
	return true, nil
}

// Get returns the record of each payment ID, or nil where there is none.
func (o *Outbox) Get(paymentIDs ...string) ([]*Record, error) {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if o.database == nil || o.isDamaged.Load() {
		return nil, ErrUnusable
	}
	records, err := o.readRecords(paymentIDs)
	if isDamage(err) {
		o.isDamaged.Store(true)
		return nil, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return records, err
}

// readRecords divides the sorted IDs among the cores, because a lookup mostly waits for the cache
// misses of the memtable's skip list.
func (o *Outbox) readRecords(paymentIDs []string) ([]*Record, error) {
	order := make([]int, len(paymentIDs))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(paymentIDs[a], paymentIDs[b]) })
	records := make([]*Record, len(paymentIDs))
	shareSize := max(minLookupsPerCore, len(order)/runtime.GOMAXPROCS(0)+1)
	ownShare := order[:min(shareSize, len(order))]
	var group errgroup.Group
	for share := range slices.Chunk(order[len(ownShare):], shareSize) {
		group.Go(func() error { return o.seekRecords(paymentIDs, share, records) })
	}
	err := o.seekRecords(paymentIDs, ownShare, records)
	return records, errors.Join(err, group.Wait())
}

// seekRecords fills records at each index of order. It seeks one iterator in ascending order, which
// reuses its open tables. Unlike DB.Get, it consults the filters of the lowest level, where most records are.
func (o *Outbox) seekRecords(paymentIDs []string, order []int, records []*Record) error {
	iterator, err := o.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for _, index := range order {
		if iterator.SeekPrefixGE(encodeRecordKey(paymentIDs[index])) {
			records[index] = new(Record)
			err = protocol.Decode(bytes.Clone(iterator.Value()), records[index])
		}
		if err != nil || iterator.Error() != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

// GetProgress returns the progress of the latest commit. The caller must not modify its gaps.
func (o *Outbox) GetProgress() Progress { return o.progress }

// Commit atomically stores entries and progress. They become durable within syncDelay.
func (o *Outbox) Commit(entries []Entry, progress Progress) error {
	if o.database == nil || o.isDamaged.Load() {
		return ErrUnusable
	}
	batch := o.database.NewBatch()
	defer batch.Close()
	var value []byte
	for _, entry := range entries {
		value = protocol.Append(value[:0], entry.Record)
		if err := batch.Set(encodeRecordKey(entry.PaymentID), value, nil); err != nil {
			return err
		}
	}
	if err := errors.Join(
		batch.SingleDelete(encodeProgressKey(o.commitNumber), nil),
		batch.Set(encodeProgressKey(o.commitNumber+1), protocol.Encode(&progress), nil),
		batch.Commit(pebble.NoSync)); err != nil {
		return fmt.Errorf("write outbox %s: %w", o.path, err)
	}
	o.commitNumber++
	o.progress = progress
	if !o.isSyncQueued.Swap(true) {
		time.AfterFunc(syncDelay, o.syncLog)
	}
	return nil
}

func (o *Outbox) syncLog() {
	o.isSyncQueued.Store(false)
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	if o.database == nil {
		return
	}
	if err := o.database.LogData(nil, pebble.Sync); err != nil {
		o.logger.Error("cannot sync the outbox", "error", err)
	}
}

// Reset discards the content.
func (o *Outbox) Reset() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.logger.Warn("discarding the damaged outbox; the gateway rebuilds it from history", "path", o.path)
	if err := o.closeDatabase(); err != nil {
		o.logger.Warn("cannot close the damaged outbox", "error", err)
	}
	if err := os.RemoveAll(o.path); err != nil {
		return err
	}
	o.isDamaged.Store(false)
	err := o.load()
	if err != nil {
		o.isDamaged.Store(true)
	}
	return err
}

func (o *Outbox) closeDatabase() error {
	database := o.database
	if database == nil {
		return nil
	}
	o.database = nil
	return database.Close()
}

// Close makes every commit durable and releases the directory.
func (o *Outbox) Close() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return errors.Join(o.closeDatabase(), o.directoryLock.Close())
}
