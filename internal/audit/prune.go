package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// PruneReport is the outcome of PruneLog.
type PruneReport struct {
	// PrunedThrough is the highest pruned sequence, which may be from an earlier run.
	PrunedThrough protocol.Sequence
	// SegmentCount counts the log segments deleted.
	SegmentCount int
	// KeepReason says why the block after PrunedThrough stays.
	KeepReason string
}

// PruneLog deletes archived history from the log, apart from the newest keepBytes of payload and the
// blocks that a restart needs. It first reads that history from the archive and checks that its hash
// chains lead to the first block that stays, so another member's files need no trust. The replica may
// be running.
func (r *Replica) PruneLog(ctx context.Context, keepBytes uint64) (PruneReport, error) {
	store, recovery, err := r.openStore()
	if err != nil {
		return PruneReport{}, err
	}
	archived, unlock, err := r.lockArchive()
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; only archived history can be pruned", err)
	}
	if err != nil {
		return PruneReport{}, err
	}
	defer unlock()
	tip, err := store.ReadHeader(recovery.LastCommitted)
	if err != nil {
		return PruneReport{}, fmt.Errorf("read the last committed block: %w", err)
	}
	pruned := store.PrunedThrough()
	limit := min(archived.LastSequence(), store.PruneLimit(), recovery.LastCommitted-1)
	if start := archived.FindRunStart(limit); limit > pruned && start > pruned+1 {
		return PruneReport{}, fmt.Errorf("the archive lacks block %d; restore its file or copy it from another member", start-1)
	}
	through, err := findLastPrunable(archived, pruned, limit, tip.TotalBytes, keepBytes)
	if err != nil {
		return PruneReport{}, err
	}
	through = extendOverGap(store, through, limit)
	if through > pruned {
		if err := r.verifyArchivedPrefix(ctx, archived, store, through); err != nil {
			return PruneReport{}, fmt.Errorf("nothing was pruned: %w", err)
		}
	}
	segmentCount, err := store.Prune(through)
	report := PruneReport{PrunedThrough: store.PrunedThrough(), SegmentCount: segmentCount}
	switch {
	case through < limit:
		report.KeepReason = "it is within the newest payload to keep"
	case through >= archived.LastSequence():
		report.KeepReason = "it is not archived yet"
	default:
		report.KeepReason = "a restart may need it"
	}
	return report, err
}

// findLastPrunable returns the highest sequence above pruned and up to limit after which at least
// keepBytes of payload remain, or pruned.
func findLastPrunable(archived *archive.Reader, pruned, limit protocol.Sequence, totalBytes, keepBytes uint64) (protocol.Sequence, error) {
	for pruned < limit {
		middle := pruned + (limit-pruned+1)/2
		block, err := archived.ReadBlock(middle)
		if err != nil {
			return 0, err
		}
		if totalBytes-block.Block.TotalBytes >= keepBytes {
			pruned = middle
		} else {
			limit = middle - 1
		}
	}
	return pruned, nil
}

// extendOverGap returns the end of the gap that follows through, if there is one and it ends by limit.
// Pruning it costs nothing, and completes the history of a replica whose peers have all pruned it.
func extendOverGap(store *storage.Store, through, limit protocol.Sequence) protocol.Sequence {
	for first, last, found := store.FindGap(limit + 1); found && last > through; first, last, found = store.FindGap(first - 1) {
		if first <= through+1 && last <= limit {
			return last
		}
	}
	return through
}

func (r *Replica) verifyArchivedPrefix(ctx context.Context, archived *archive.Reader, store *storage.Store, through protocol.Sequence) error {
	successor, err := (&chainReader{source: store}).loadEntry(through + 1)
	if err == nil {
		err = successor.resultsErr
	}
	if err != nil {
		return fmt.Errorf("the log must hold the block after the last pruned one: %w", err)
	}
	chain := &chainReader{source: archived, committee: r.Committee, checksSignatures: true}
	err = chain.readRange(ctx, store.PrunedThrough()+1, through, func(next *entry) error {
		if errors.Is(next.certificateErr, storage.ErrDamaged) {
			return next.certificateErr
		}
		r.reportProgress(next, through)
		return nil
	})
	if err != nil {
		return err
	}
	if err := chain.linkEntry(successor); err != nil {
		return fmt.Errorf("the archive does not match the log: %w", err)
	}
	return nil
}
