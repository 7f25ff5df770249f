package audit

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// ExportArchive appends the history that is not archived yet, up to sequence through, to the archive.
// It ends at a block with a commit certificate, and starts a new file after about fileSize bytes. The
// replica may be running. onFile is called for each file once it is durable.
func (r *Replica) ExportArchive(ctx context.Context, through protocol.Sequence, fileSize int64, onFile func(archive.FileRange)) error {
	store, recovery, err := r.openStore()
	if err != nil {
		return err
	}
	if !recovery.Intact && recovery.LastCommitted == 0 {
		return errors.New("the data directory holds no history")
	}
	if err := r.Archive.MakeDirectory("."); err != nil {
		return err
	}
	archived, unlock, err := r.lockArchive()
	if err != nil {
		return err
	}
	defer unlock()
	first := max(archived.LastSequence(), store.PrunedThrough()) + 1
	last, err := findLastExportable(store, first, min(through, recovery.LastCommitted))
	if err != nil {
		return err
	}
	chain := &chainReader{source: store, committee: r.Committee}
	if first > 1 && first-1 == archived.LastSequence() {
		// The new files must extend the existing ones.
		if chain.previous, err = (&chainReader{source: archived, committee: r.Committee}).loadEntry(first - 1); err != nil {
			return err
		}
	}
	for first <= last {
		written, err := archive.WriteFile(r.Archive, r.Committee.ClusterID, func(writer *archive.Writer) error {
			return chain.readRange(ctx, first, last, func(next *entry) error {
				if next.resultsErr != nil {
					return next.resultsErr
				}
				if err := writer.AppendBlock(next.block, next.results, next.certificate); err != nil {
					return err
				}
				if r.reportProgress(next, last); writer.Size() >= fileSize {
					return errStopReading
				}
				return nil
			})
		})
		if err != nil {
			return err
		}
		onFile(written)
		first = written.Last + 1
	}
	return nil
}

// lockArchive excludes other exports and prunes until unlock is called.
func (r *Replica) lockArchive() (archived *archive.Reader, unlock func(), err error) {
	lock, err := r.Archive.Lock()
	if err != nil {
		return nil, nil, fmt.Errorf("archive directory: %w", err)
	}
	unlock = func() { _ = lock.Close() } // The lock has no data to lose.
	if archived, err = archive.Open(r.Archive, r.Committee.ClusterID); err != nil {
		unlock()
	}
	return archived, unlock, err
}

// findLastExportable returns the highest sequence up to through that has results and a certificate,
// or first-1. A gap before it is an error.
func findLastExportable(store *storage.Store, first, through protocol.Sequence) (protocol.Sequence, error) {
	for last := through; last >= first; last-- {
		gapFirst, gapLast, hasGap := store.FindGap(last)
		if hasGap && gapLast == last {
			last = gapFirst // The replica has not executed these blocks yet.
			continue
		}
		_, err := store.ReadCertificate(last)
		if errors.Is(err, storage.ErrNotFound) || errors.Is(err, storage.ErrDamaged) {
			continue
		}
		if hasGap && gapLast >= first {
			return 0, fmt.Errorf("the log lacks blocks %d to %d; wait until history_complete is true, or copy another member's archive files",
				max(gapFirst, first), gapLast)
		}
		return last, err
	}
	return first - 1, nil
}
