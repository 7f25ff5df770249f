package incomingindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/payment"
)

// An index that release 7ebecb2 signed may lack keys, and only checksums protected its records until it signed them.
// So it is rebuilt from history, and supplies only the payments of the days whose blocks the replicas do not supply.

// importPageSize is the number of entries from which an import appends them.
const importPageSize = 4096

var errInvalidSignature = fmt.Errorf("%w: the gateway key has not signed them for this member", recordstore.ErrDamaged)

// missingHistoryError means that the replicas have described day, but have not supplied one of its blocks up to last.
type missingHistoryError struct {
	error
	day  payment.Date
	last protocol.Sequence
}

func (e *missingHistoryError) Unwrap() error { return e.error }

func (x *Index) getUnprovedPath() string { return x.Directory + ".unproved" }

func (x *Index) hasUnprovedIndex() bool {
	_, err := os.Stat(x.getUnprovedPath())
	return err == nil
}

// moveUnprovedIndex renames the closed store, and locks an empty directory in its place.
func (x *Index) moveUnprovedIndex() error {
	if err := os.Rename(x.Directory, x.getUnprovedPath()); err != nil {
		return err
	}
	movedLock := x.directoryLock
	x.directoryLock = nil
	return errors.Join(movedLock.Close(), x.lockDirectory())
}

func (x *Index) openUnprovedIndex(ctx context.Context) (*recordstore.Store, protocol.Sequence, error) {
	store, err := recordstore.Open(ctx, x.getUnprovedPath(), x.getOptions())
	if err != nil {
		return nil, 0, err
	}
	cursor, isValid := x.decodeState(store.GetState())
	if !isValid || !store.HasUnprovedSignature() {
		return nil, 0, errors.Join(errInvalidSignature, store.Close())
	}
	return store, cursor, nil
}

// importUnprovedDay appends the missing blocks that the unproved index covers, and computes their keys again.
func (x *Index) importUnprovedDay(ctx context.Context, missing *missingHistoryError) error {
	unproved, cursor, err := x.openUnprovedIndex(ctx)
	if err != nil {
		return err
	}
	defer unproved.Close()
	next, last := page{day: missing.day}, min(missing.last, cursor)
	if last <= x.cursor {
		return fmt.Errorf("it ends at block %d", cursor)
	}
	if err := unproved.ScanPartition(ctx, recordstore.Partition(missing.day), func(scanned recordstore.Record) error {
		var stored record
		// The entry refers to the encoding, which the scan overwrites.
		if err := protocol.Decode(bytes.Clone(scanned.Value), &stored); err != nil || stored.entry.Sequence <= x.cursor || stored.entry.Sequence > last {
			return err
		}
		if len(next.entries) >= importPageSize && stored.entry.Sequence > next.last {
			if err := x.appendPage(next); err != nil {
				return err
			}
			next.entries = nil
		}
		next.entries, next.last = append(next.entries, stored.entry), stored.entry.Sequence
		return nil
	}); err != nil {
		return err
	}
	next.last = last
	return x.appendPage(next)
}

// removeUnprovedIndex follows a step that has reached its target. It keeps an unproved index that covers further blocks.
func (x *Index) removeUnprovedIndex(ctx context.Context) error {
	// The pages that a restored store has yet to download may be damaged.
	if x.store.GetStatistics().UnverifiedSize > 0 {
		return nil
	}
	unproved, cursor, err := x.openUnprovedIndex(ctx)
	if err == nil {
		err = unproved.Close()
	}
	if err != nil && !errors.Is(err, recordstore.ErrDamaged) || cursor > x.cursor {
		return x.describeUnprovedFailure(err)
	}
	if err := x.store.Sync(); err != nil {
		return err
	}
	return os.RemoveAll(x.getUnprovedPath())
}

// describeUnprovedFailure does not wrap err, since Run would take damage of the unproved index for that of its own store.
func (x *Index) describeUnprovedFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %s: %s", x.getUnprovedPath(), err.Error())
}
