// Package incomingindex finds the payments that a member received within the duplicate window. Its index is a
// cache of history: if it is lost or damaged, it is restored from a checkpoint or rebuilt.
package incomingindex

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	followInterval = time.Second
	readTimeout    = 10 * time.Second
	// stepTimeout interrupts a long backlog, to search for a checkpoint.
	stepTimeout = 30 * time.Second
)

// Config describes the index of the member of Identity.
type Config struct {
	// Opener opens the envelopes of the payments that a lookup finds.
	Opener         payment.Opener
	Directory      string
	Identity       outgoingindex.Identity
	Reader         *query.Reader
	StatementIndex statement.Index
	MaxOpenFiles   int
	// GetKey returns the gateway key.
	GetKey func() ed25519.PrivateKey
	// ProvesAfterKeyChange is that of recordstore.Options.
	ProvesAfterKeyChange bool
	// IsDeferred keeps Run from creating the index before the first lookup.
	IsDeferred bool
	// Source, FindSnapshot and IsLoadingPaused connect the index to checkpoints. They may be nil.
	Source          pagefile.Source
	FindSnapshot    recordstore.SnapshotFinder
	IsLoadingPaused func() bool
	// FileSystem, unless it is nil, holds the records and their index in place of Directory.
	FileSystem storage.FileSystem
	// ConnectCheckpoints, unless it is nil, may set Source and FindSnapshot of the two new indexes of a former member.
	ConnectCheckpoints func(window, undated *Index) Publisher
	// retirement is the last block of a former member, or 0. The index of a former member also holds what it sent.
	retirement protocol.Sequence
	// decisions is shared by both indexes of a former member.
	decisions *decisionSearch
	// isUndated selects the former member's index of undated payments.
	isUndated bool
}

// Index is safe for concurrent use. It answers only while Run is running.
type Index struct {
	Config
	// demands signals that target has increased, or that a lookup has found store unusable.
	demands     chan struct{}
	lookupSlots *semaphore.Weighted
	// retirementDay is the business day of block retirement, or nil until Run has read that.
	retirementDay atomic.Pointer[payment.Date]
	// undated is the former member's other index, unless this is that one, which has window instead.
	undated, window *Index
	creationTime    time.Time
	// publisher, unless it is nil, publishes this index and undated.
	publisher Publisher
	// isEmpty means that an index of undated payments has nothing to read.
	isEmpty atomic.Bool
	// isQueryUnsupported means that replicas of v0.5.0 have answered the latest query for the last undated record.
	isQueryUnsupported atomic.Bool
	// These fields are used only by Run.
	readErrorTimeout time.Duration
	encoder          recordEncoder
	backlog          backlog
	directoryLock    io.Closer

	mutex sync.Mutex
	// store holds every payment of the window in the blocks up to cursor. It is nil until Run has opened it.
	store          *recordstore.Store
	cursor, target protocol.Sequence
	// advanced is closed and replaced when cursor changes.
	advanced chan struct{}
	failure  error
}

// New returns an index that has not opened its directory yet.
func New(config Config) *Index {
	return &Index{
		Config: config, demands: make(chan struct{}, 1), advanced: make(chan struct{}), lookupSlots: semaphore.NewWeighted(maxDetachedLookups),
		readErrorTimeout: recordstore.DefaultReadErrorTimeout,
		creationTime:     time.Now(),
		encoder:          recordEncoder{member: config.Identity.Member, includesSent: config.retirement != 0},
	}
}

func (x *Index) waitForBlock(ctx context.Context, last protocol.Sequence) (*recordstore.Store, error) {
	for {
		x.mutex.Lock()
		x.target = max(x.target, last)
		store, cursor, advanced := x.store, x.cursor, x.advanced
		x.mutex.Unlock()
		if cursor >= last || store != nil && x.isWaived() {
			return store, nil
		}
		wait.Notify(x.demands)
		select {
		case <-advanced:
		case <-ctx.Done():
			x.mutex.Lock()
			failure := x.failure
			x.mutex.Unlock()
			return nil, errors.Join(x.newProgressError(cursor, last), failure)
		}
	}
}

func (x *Index) newProgressError(cursor, last protocol.Sequence) error {
	if x.isUndated {
		return fmt.Errorf("the index of the undated payments of former member %d lacks the blocks up to %d; retry later", x.Identity.Member, last-cursor)
	}
	if x.retirement != 0 {
		return fmt.Errorf("the index of the payments of former member %d has reached block %d of %d; retry later", x.Identity.Member, cursor, last)
	}
	return fmt.Errorf("the index of incoming payments has reached block %d of %d; retry later, or name the original by sequence and index", cursor, last)
}

func (x *Index) publishStore(store *recordstore.Store, cursor protocol.Sequence) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	close(x.advanced)
	x.store, x.cursor, x.advanced = store, cursor, make(chan struct{})
}

// Run follows history until ctx ends. reportFailure receives the error of each step, or nil.
func (x *Index) Run(ctx context.Context, reportFailure func(error)) {
	defer func() {
		if x.closeStore(); x.directoryLock != nil {
			_ = x.directoryLock.Close() // The end of the process releases it too.
		}
	}()
	for {
		select {
		case <-x.demands:
		case <-time.After(x.getStepInterval()):
		case <-ctx.Done():
			return
		}
		x.mutex.Lock()
		target := x.target
		x.mutex.Unlock()
		if _, err := os.Stat(x.Directory); x.IsDeferred && target == 0 && errors.Is(err, os.ErrNotExist) {
			continue
		}
		err := x.runStep(ctx, target)
		if errors.Is(err, recordstore.ErrUnusable) {
			err = errors.Join(err, x.discardDamage(err))
		}
		x.mutex.Lock()
		x.failure = err
		x.mutex.Unlock()
		if errors.Is(err, errStatementIndexGap) {
			err = nil
		}
		reportFailure(err)
	}
}

func (x *Index) lockDirectory() (err error) {
	if x.directoryLock != nil {
		return nil
	}
	fileSystem := storage.NewDirectory(x.Directory)
	if err = fileSystem.MakeDirectory("."); err == nil {
		x.directoryLock, err = fileSystem.Lock()
	}
	return err
}

func (x *Index) runStep(ctx context.Context, target protocol.Sequence) error {
	err := x.lockDirectory()
	// Opening a discarded index deletes files that a checkpoint could reuse.
	if err == nil && x.store == nil && !x.backlog.isRebuilding {
		err = x.openStore(ctx)
	}
	if err == nil {
		err = x.restoreCheckpoint(ctx)
	}
	if err != nil {
		return err
	}
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	cursor := x.cursor
	if err = x.advanceTo(stepContext, target); x.hasUnprovedIndex() {
		if missing, isMissing := errors.AsType[*missingHistoryError](err); isMissing {
			err = errors.Join(err, x.describeUnprovedFailure(x.importUnprovedDay(ctx, missing)))
		} else if err == nil {
			err = x.removeUnprovedIndex(ctx)
		}
	}
	if err == nil || errors.Is(err, errStatementIndexGap) && x.cursor > cursor {
		x.backlog = backlog{}
		return nil
	}
	if x.backlog.isHistoryMissing = x.cursor == cursor; stepContext.Err() != nil {
		if x.isUndated {
			return x.newProgressError(x.cursor, x.retirement)
		}
		return fmt.Errorf("the index is catching up, and has reached block %d", x.cursor)
	}
	return err
}

// discardDamage closes the store, and discards as little of it as failure requires.
func (x *Index) discardDamage(failure error) error {
	switch x.closeStore(); {
	case errors.Is(failure, recordstore.ErrDamaged):
		x.backlog = backlog{isRebuilding: true}
		return recordstore.DiscardRecords(x.Directory, x.getOptions())
	case errors.Is(failure, recordstore.ErrIndexDamaged):
		x.backlog = backlog{isRebuilding: true}
		return recordstore.DiscardIndex(x.Directory, x.getOptions())
	}
	return nil
}

func (x *Index) getOptions() recordstore.Options {
	options := recordstore.NewOptions(listKeys, x.MaxOpenFiles)
	options.GetKey, options.Purpose, options.Source, options.IsLoadingPaused = x.GetKey, "incoming", x.Source, x.IsLoadingPaused
	options.FileSystem, options.ReadErrorTimeout = x.FileSystem, x.readErrorTimeout
	options.IsReadRarely = true
	options.ProvesAfterKeyChange = x.ProvesAfterKeyChange
	return options
}

// getStepInterval is long for the complete index of a former member, which only drops expired days.
func (x *Index) getStepInterval() time.Duration {
	if x.retirement != 0 && x.cursor >= x.retirement {
		return time.Minute
	}
	if x.store != nil && x.failure == nil && !x.isQueryUnsupported.Load() {
		return idleInterval/2 + rand.N(idleInterval)
	}
	return followInterval
}

func (x *Index) closeStore() {
	if store := x.store; store != nil {
		x.publishStore(nil, 0)
		_ = store.Close() // What it loses is read again.
	}
}

// encodeState returns the format, the identity and then the cursor.
func (x *Index) encodeState(cursor protocol.Sequence) []byte {
	format := "incoming 2"
	if x.isUndated {
		// The ledger names a later retirement of a participant after each decision on one of its reservations. The difference
		// from retirement is the same for every gateway and process.
		format, cursor = "undated 2", cursor-x.retirement
	} else if x.retirement != 0 {
		format = "former member 1"
	}
	return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "%s %s %d ", format, x.Identity.Cluster, x.Identity.Member), uint64(cursor))
}

func (x *Index) openStore(ctx context.Context) error {
	store, err := recordstore.Open(ctx, x.Directory, x.getOptions())
	if err != nil {
		return err
	}
	if store.HasUnprovedSignature() && !x.hasUnprovedIndex() {
		_ = store.Close() // It has no new records.
		if err := x.moveUnprovedIndex(); err != nil {
			return err
		}
		return x.openStore(ctx)
	}
	if x.isUndated && !store.IsTrusted() {
		if isReplaced, err := x.replaceByProvedStore(ctx, store); isReplaced {
			return err
		}
	}
	// The ledger has no digest of incoming payments that could prove them.
	if !store.IsTrusted() {
		return errors.Join(store.MarkDamaged(errors.New("the gateway key has not signed them")), store.Close())
	}
	cursor, isValid := x.decodeState(store.GetState())
	if !isValid {
		return errors.Join(store.MarkDamaged(errors.New("they belong to another cluster, member or format")), store.Close())
	}
	// The store may lack records that were counted.
	x.encoder.keyCounts, x.backlog.isRebuilding = keyCounter{}, cursor == 0
	x.publishStore(store, cursor)
	return nil
}

// advanceTo reads the blocks up to target or, if it has those, up to the last one that a replica reports.
func (x *Index) advanceTo(ctx context.Context, target protocol.Sequence) (err error) {
	if x.store == nil {
		if err := x.openStore(ctx); err != nil {
			return err
		}
	}
	if err := x.store.GetFailure(); errors.Is(err, recordstore.ErrUnusable) {
		return err
	}
	if x.isUndated {
		return x.readUndatedRecords(ctx)
	}
	queryContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if x.retirement != 0 {
		target = x.retirement
	} else if target <= x.cursor {
		// The report may be false, and lookups wait meanwhile.
		queryContext, cancel = context.WithTimeout(ctx, followInterval)
		defer cancel()
		if _, target, err = x.Reader.QueryApplication(queryContext, payment.AppendFindDay(nil, 0)); err != nil || target <= x.cursor {
			return err
		}
	}
	found, err := dayreport.FindDay(queryContext, x.Reader, target)
	if err != nil {
		return err
	}
	if x.retirement != 0 {
		x.retirementDay.Store(&found.Partition)
	}
	if found.Partition == 0 {
		return x.appendPage(page{last: target})
	}
	next, err := dayreport.FindDay(queryContext, x.Reader, x.cursor+1)
	// A payment.Date would overflow after the last date.
	for date := int(max(next.Partition, found.Cutoff)); err == nil && date <= int(found.Partition); date++ {
		err = x.readDay(ctx, payment.Date(date), found.Partition, target)
	}
	if err == nil && found.Partition < found.Cutoff {
		err = x.appendPage(page{last: target})
	}
	return cmp.Or(err, x.store.DropPartitionsBefore(recordstore.Partition(found.Cutoff), x.encodeState(x.cursor)))
}

// readDay reads the unread blocks of date up to target, whose business day is targetDate.
func (x *Index) readDay(ctx context.Context, date, targetDate payment.Date, target protocol.Sequence) error {
	queryContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	day, err := dayreport.QueryDay(queryContext, x.Reader, date, targetDate)
	if err != nil || day.Date != date {
		return err
	}
	first, last := max(x.cursor+1, protocol.Sequence(day.FirstSequence)), target
	if day.IsClosed {
		last = min(last, protocol.Sequence(day.LastSequence))
	}
	lastRead := x.limitToStatementIndex(first, last)
	if lastRead < min(first, last) {
		return errStatementIndexGap
	}
	source := statement.Source{Reader: x.Reader, Index: x.StatementIndex, Timeout: readTimeout, IncludesRefusals: x.encoder.includesSent}
	var appendErr error
	reader := source.NewPaymentReader(!x.encoder.includesSent)
	if err := reader.ScanEntries(ctx, first, lastRead, func(entries []query.Entry) error {
		if len(entries) == 0 {
			return nil
		}
		appendErr = x.appendPage(page{entries: entries, day: date, last: entries[len(entries)-1].Sequence})
		return appendErr
	}); err != nil {
		if appendErr == nil && ctx.Err() == nil {
			return &missingHistoryError{err, date, last}
		}
		return err
	}
	if err := x.appendPage(page{last: lastRead}); err != nil || lastRead == last {
		return err
	}
	return errStatementIndexGap
}

// page holds the entries of the blocks up to last, which executed on day.
type page struct {
	entries []query.Entry
	day     payment.Date
	last    protocol.Sequence
}

func (x *Index) appendPage(next page) error {
	if next.last <= x.cursor {
		return nil
	}
	records := x.encoder.encodeEntries(next.entries, next.day)
	if err := x.store.Append(records, x.encodeState(next.last)); err != nil {
		// The counts include records, so they are no longer lower bounds.
		x.encoder.keyCounts = keyCounter{}
		return err
	}
	x.publishStore(x.store, next.last)
	return nil
}
