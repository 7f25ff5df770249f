// Package incoming finds the payments that a member received within the duplicate window. Its index is a
// cache of history: it exists from the first lookup on, and is rebuilt if it is lost or damaged.
package incoming

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/payments/dayreport"
	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/payments/gateway/outbox/recordstore"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	followInterval = time.Second
	readTimeout    = 10 * time.Second
)

// Payment is a payment that the member received.
type Payment struct {
	query.Entry
	// Day is the business day on which it executed, or 0 under protocol version 1.
	Day payment.Date
}

// Code implements protocol.Codable.
func (p *Payment) Code(c *protocol.Codec) {
	protocol.Uint16(c, &p.Day)
	p.Entry.Code(c)
}

// DecodeTransfer returns the transfer of a payment that satisfies IsReturnable.
func (p *Payment) DecodeTransfer() *payment.Transfer {
	instruction := outbox.InstructionPool.Get().(*payment.Instruction)
	defer outbox.InstructionPool.Put(instruction)
	_ = instruction.Decode(p.Instruction)
	return new(instruction.CopyTransfer())
}

// IsReturnable reports whether entry is a payment that settled into an account of member.
func IsReturnable(entry *query.Entry, member protocol.MemberID) bool {
	if result, err := payment.DecodeResult(entry.Result); err != nil || result.Reason != payment.ReasonNone || result.CreditorMember != int(member) {
		return false
	}
	instruction := outbox.InstructionPool.Get().(*payment.Instruction)
	defer outbox.InstructionPool.Put(instruction)
	return instruction.Decode(entry.Instruction) == nil && instruction.Kind == payment.KindTransfer && instruction.Purpose == payment.PurposePayment
}

func listKeys(value []byte) ([]string, error) {
	var received Payment
	if err := protocol.Decode(value, &received); err != nil {
		return nil, err
	}
	transfer := received.DecodeTransfer()
	keys := []string{outbox.GetPositionKey(uint64(received.Sequence), received.Index), transfer.ID}
	if transfer.UETR != "" && transfer.UETR != transfer.ID {
		keys = append(keys, transfer.UETR)
	}
	return keys, nil
}

// Config describes the index of the member of Identity.
type Config struct {
	Directory      string
	Identity       outbox.Identity
	Reader         *query.Reader
	StatementIndex statement.Index
	MaxOpenFiles   int
	// GetKey returns the gateway key.
	GetKey func() ed25519.PrivateKey
}

// Index is safe for concurrent use. It answers only while Run is running.
type Index struct {
	Config
	// demands signals that target has increased.
	demands chan struct{}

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
	return &Index{Config: config, demands: make(chan struct{}, 1), advanced: make(chan struct{})}
}

// FindPayments returns, for each selector, the payments with its position, or else its UETR, or else its ID. It
// first waits until the index covers block last, which must exist.
func (x *Index) FindPayments(ctx context.Context, selectors []*payment.Selector, last protocol.Sequence) ([][]Payment, error) {
	store, err := x.waitForBlock(ctx, last)
	if err != nil {
		return nil, err
	}
	keys := make([]string, len(selectors))
	for index, selector := range selectors {
		if keys[index] = cmp.Or(strings.ToLower(selector.UETR), selector.ID); selector.Sequence != 0 {
			keys[index] = outbox.GetPositionKey(selector.Sequence, selector.Index)
		}
	}
	values, err := store.Find(keys)
	found := make([][]Payment, len(values))
	for index := range values {
		found[index] = make([]Payment, len(values[index]))
		for offset, value := range values[index] {
			err = cmp.Or(err, protocol.Decode(value, &found[index][offset]))
		}
	}
	return found, err
}

func (x *Index) waitForBlock(ctx context.Context, last protocol.Sequence) (*recordstore.Store, error) {
	for {
		x.mutex.Lock()
		x.target = max(x.target, last)
		store, cursor, advanced, failure := x.store, x.cursor, x.advanced, x.failure
		x.mutex.Unlock()
		if cursor >= last {
			return store, nil
		}
		select {
		case x.demands <- struct{}{}:
		default:
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return nil, errors.Join(fmt.Errorf("the index of incoming payments has reached block %d of %d; "+
				"retry later, or name the original by sequence and index", cursor, last), failure)
		}
	}
}

func (x *Index) publishStore(store *recordstore.Store, cursor protocol.Sequence) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	close(x.advanced)
	x.store, x.cursor, x.advanced = store, cursor, make(chan struct{})
}

// Run follows history until ctx ends, if the index exists or a lookup needs it. reportFailure receives
// the error of each step, or nil.
func (x *Index) Run(ctx context.Context, reportFailure func(error)) {
	defer x.closeStore()
	for {
		select {
		case <-x.demands:
		case <-time.After(followInterval):
		case <-ctx.Done():
			return
		}
		x.mutex.Lock()
		target := x.target
		x.mutex.Unlock()
		if _, err := os.Stat(x.Directory); err != nil && target == 0 {
			continue
		}
		err := x.advanceTo(ctx, target)
		if errors.Is(err, recordstore.ErrUnusable) {
			err = errors.Join(err, x.discardDamage(err))
		}
		x.mutex.Lock()
		x.failure = err
		x.mutex.Unlock()
		reportFailure(err)
	}
}

// discardDamage closes the store, and discards as little of it as failure requires.
func (x *Index) discardDamage(failure error) error {
	switch x.closeStore(); {
	case errors.Is(failure, recordstore.ErrDamaged):
		return recordstore.DiscardRecords(x.Directory, x.getOptions())
	case errors.Is(failure, recordstore.ErrIndexDamaged):
		return recordstore.DiscardIndex(x.Directory, x.getOptions())
	}
	return nil
}

func (x *Index) getOptions() recordstore.Options {
	options := recordstore.NewOptions(listKeys, x.MaxOpenFiles)
	options.GetKey, options.Purpose = x.GetKey, "incoming"
	return options
}

func (x *Index) closeStore() {
	if store := x.store; store != nil {
		x.publishStore(nil, 0)
		_ = store.Close() // What it loses is read again.
	}
}

// encodeState returns the identity and then the cursor.
func (x *Index) encodeState(cursor protocol.Sequence) []byte {
	return binary.BigEndian.AppendUint64(fmt.Appendf(nil, "incoming 1 %s %d ", x.Identity.Cluster, x.Identity.Member), uint64(cursor))
}

func (x *Index) openStore(ctx context.Context) error {
	store, err := recordstore.Open(ctx, x.Directory, x.getOptions())
	if err != nil {
		return err
	}
	// The ledger has no digest of incoming payments that could prove them.
	if !store.IsTrusted() {
		return errors.Join(store.MarkDamaged(errors.New("the gateway key has not signed them")), store.Close())
	}
	var cursor protocol.Sequence
	if state := store.GetState(); len(state) >= 8 {
		if cursor = protocol.Sequence(binary.BigEndian.Uint64(state[len(state)-8:])); !bytes.Equal(state, x.encodeState(cursor)) {
			return errors.Join(store.MarkDamaged(errors.New("they belong to another cluster, member or format")), store.Close())
		}
	}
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
	queryContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if target <= x.cursor {
		// The report may be false, and lookups wait meanwhile.
		queryContext, cancel = context.WithTimeout(ctx, followInterval)
		defer cancel()
		if _, target, err = x.Reader.QueryApplication(queryContext, payment.AppendFindDay(nil, 0)); err != nil || target <= x.cursor {
			return err
		}
	}
	found, err := dayreport.FindDay(queryContext, x.Reader, target)
	if err != nil || found.Partition == 0 {
		return err
	}
	next, err := dayreport.FindDay(queryContext, x.Reader, x.cursor+1)
	for date := min(max(next.Partition, found.Cutoff), found.Partition); err == nil && date <= found.Partition; date++ {
		err = x.readDay(ctx, date, found.Partition, target)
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
	source := statement.Source{Reader: x.Reader, Index: x.StatementIndex, Timeout: readTimeout}
	if err := source.ScanEntries(ctx, first, last, func(entries []query.Entry) error {
		var converted page
		for index := range entries {
			if converted.last = entries[index].Sequence; IsReturnable(&entries[index], x.Identity.Member) {
				value := protocol.Encode(&Payment{entries[index], date})
				converted.records = append(converted.records, recordstore.Record{Partition: recordstore.Partition(date), Value: value})
			}
		}
		return x.appendPage(converted)
	}); err != nil {
		return err
	}
	return x.appendPage(page{last: last})
}

// page holds the payments of the blocks up to last.
type page struct {
	records []recordstore.Record
	last    protocol.Sequence
}

func (x *Index) appendPage(next page) error {
	if next.last <= x.cursor {
		return nil
	}
	err := x.store.Append(next.records, x.encodeState(next.last))
	if err == nil {
		x.publishStore(x.store, next.last)
	}
	return err
}
