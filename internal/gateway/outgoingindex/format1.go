package outgoingindex

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/durablefile"
)

// An outbox of format 1 is a Pebble database with these keys and values:
//
//	'i'                       the byte 1, cluster ID, client key ID
//	'p' commit number (8 B)   format1Progress; exactly one exists
//	'r' payment ID            format1Record
const (
	format1DirectoryName = "outbox"
	// obsoleteDirectoryName is its name while it is being deleted.
	obsoleteDirectoryName = "obsolete"

	identityPrefix = 'i'
	progressPrefix = 'p'
	recordPrefix   = 'r'

	maxFormat1ValueSize = 1 << 20
	migrationBatchSize  = 8192
)

var errFormat1Damaged = errors.New("the outbox of format 1 is damaged")

type format1Record Record

// Code implements protocol.Codable.
func (r *format1Record) Code(c *protocol.Codec) {
	protocol.Uint64(c, &r.Sequence)
	protocol.Uint32(c, &r.Index)
	c.Bytes(&r.Instruction, maxFormat1ValueSize)
	c.Bytes(&r.Result, maxFormat1ValueSize)
}

// format1Progress covers the payments of the member's gateway key.
type format1Progress Progress

// Code implements protocol.Codable.
func (p *format1Progress) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.Cursor)
	protocol.List(c, &p.Gaps, maxGapCount)
}

// migrateFormat1 commits the records of the old database, then its progress, and deletes it once both
// are durable. Commit skips the records that it holds, so an interrupted migration is simply repeated.
func (o *Outbox) migrateFormat1(ctx context.Context) error {
	path := o.getFormat1Path()
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	o.logger.Info("migrating the outbox of format 1; the gateway pays once that is done", "path", path)
	// Nothing could prove these records, so the imported ones would later be discarded with them.
	if !o.IsTrusted() && len(o.GetProgress().Version1Signature) == 0 {
		_ = o.MarkDamaged(errors.New("no signature covers its payments of protocol version 1"))
		if err := o.Reset(ctx); err != nil {
			return err
		}
	}
	startTime, reader := time.Now(), &format1Reader{outbox: o}
	err := reader.readDatabase(ctx, path)
	switch {
	case errors.Is(err, errFormat1Damaged):
		o.logger.Warn("the gateway reads the remaining payments from history", "cause", err)
		// The error may be transient, so the database stays until history has supplied them.
		return o.store.Load().Sync()
	case errors.Is(err, ErrUnusable):
		return errors.Join(err, o.Reset(ctx))
	case err == nil && len(o.GetProgress().Version1Signature) == 0 && len(o.ListSummaries()) == 0:
		err = o.Commit(nil, mergeProgress(o.GetProgress(), reader.progress))
	}
	if err != nil {
		return err
	}
	o.logger.Info("migrated the outbox", "payments", reader.recordCount, "duration", time.Since(startTime))
	return o.RemoveFormat1()
}

func (o *Outbox) getFormat1Path() string {
	return filepath.Join(filepath.Dir(o.path), format1DirectoryName)
}

// RemoveFormat1 makes every commit durable, and then deletes any outbox of format 1, so that a crash leaves all or
// none of it. The outbox must hold its payments.
func (o *Outbox) RemoveFormat1() error {
	path, directory := o.getFormat1Path(), filepath.Dir(o.path)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := o.store.Load().Sync(); err != nil {
		return err
	}
	obsoletePath := filepath.Join(directory, obsoleteDirectoryName)
	if err := cmp.Or(os.Rename(path, obsoletePath), durablefile.Sync(directory)); err != nil {
		return err
	}
	return os.RemoveAll(obsoletePath)
}

type format1Reader struct {
	outbox        *Outbox
	hasIdentity   bool
	progress      Progress
	progressCount int
	batch         []*Record
	recordCount   int
}

// classifyFormat1Error separates bad content from a failure of the environment, such as a lack of file
// descriptors. Pebble does not mark every error that bad content causes as corruption.
func classifyFormat1Error(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return fmt.Errorf("%w: %w", errFormat1Damaged, err)
}

func (r *format1Reader) readDatabase(ctx context.Context, path string) (err error) {
	// The table format of these databases has no checksum in its footer, and Pebble panics on some bad ones.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errFormat1Damaged, cause)
		}
	}()
	database, err := pebble.Open(path, &pebble.Options{
		ReadOnly: true, MaxOpenFiles: r.outbox.options.MaxOpenFiles / 2, DisableTableStats: true, Logger: pebbleLogger{r.outbox.logger},
		// The default listener ends the process.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	})
	if err != nil {
		return classifyFormat1Error(err)
	}
	defer database.Close()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return classifyFormat1Error(err)
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if err := cmp.Or(ctx.Err(), r.addValue(iterator.Key(), bytes.Clone(iterator.Value()))); err != nil {
			return err
		}
	}
	// Each commit deleted its predecessor's progress key, so a second key reveals missing commits, as in
	// a copy that was taken while the gateway ran.
	if err = iterator.Error(); err == nil && r.progressCount != 1 {
		err = fmt.Errorf("it has %d progress keys, expected 1", r.progressCount)
	}
	return cmp.Or(r.commitBatch(), classifyFormat1Error(err))
}

func (r *format1Reader) addValue(key, value []byte) error {
	switch {
	case key[0] == identityPrefix:
		identity := r.outbox.identity
		if !bytes.Equal(value, binary.BigEndian.AppendUint16(append([]byte{1}, identity.Cluster[:]...), uint16(identity.LegacyKey))) {
			return errForeign
		}
		r.hasIdentity = true
		return nil
	case key[0] == progressPrefix && r.hasIdentity:
		r.progressCount++
		return classifyFormat1Error(protocol.Decode(value, (*format1Progress)(&r.progress)))
	case key[0] != recordPrefix || !r.hasIdentity:
		return fmt.Errorf("%w: a key with prefix %q is unknown or precedes the identity", errFormat1Damaged, key[0])
	}
	record := new(Record)
	if err := protocol.Decode(value, (*format1Record)(record)); err != nil {
		return classifyFormat1Error(err)
	}
	if r.batch = append(r.batch, record); len(r.batch) < migrationBatchSize {
		return nil
	}
	return r.commitBatch()
}

func (r *format1Reader) commitBatch() error {
	batch := r.batch
	r.batch, r.recordCount = r.batch[:0], r.recordCount+len(batch)
	return r.outbox.Commit(batch, r.outbox.GetProgress())
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("outbox of format 1: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("outbox of format 1: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. readDatabase recovers the panic.
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
