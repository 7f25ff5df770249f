package audit

import (
	"context"
	"errors"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// maxRestoredSize bounds the results that one call of RestoreResults holds in memory, in bytes.
	maxRestoredSize = 1 << 30
	// restoredOverhead is the memory that the results of one block take besides their data.
	restoredOverhead = 64
)

// RestoreResults is like VerifyReplica, but accepts blocks with missing or damaged results below the last stored results.
// If the audit passes, it stores the results that executing them gave, which the later ones have confirmed.
func (r *Replica) RestoreResults(ctx context.Context, app application.Application) (report *Report, err error) {
	store, recovery, err := storage.Open(r.Store, storage.Identity{ClusterID: r.Committee.ClusterID, Replica: r.Self}, storage.Options{})
	if errors.Is(err, storage.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the replica first", err)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	var sequences []protocol.Sequence
	var restored []protocol.BlockResults
	size := 0
	restoring := *r
	restoring.allowsMissingResults = true
	restoring.OnExecuted = func(block *protocol.FullBlock, results protocol.BlockResults) error {
		// The audit has read the results by now, which turns damaged ones into a gap.
		if sequence := block.Block.Sequence; store.ListGaps(sequence).Contains(sequence) && store.ListBlockRanges().Contains(sequence) && size < maxRestoredSize {
			sequences, restored, size = append(sequences, sequence), append(restored, results), size+restoredOverhead+len(results.Data)
		}
		return nil
	}
	if recovery.Intact {
		recovery.Damage = nil // Open has turned it into gaps, and the audit fails on any but those of results.
	}
	if report, err = restoring.verifyStore(ctx, app, store, recovery); err != nil {
		return nil, err
	}
	gaps := store.ListGaps(store.ListStoredRanges().Max()).Intersect(store.ListBlockRanges())
	for index, sequence := range sequences {
		if !gaps.Contains(sequence) {
			break
		}
		report.RestoredResultCount++
		store.AppendResults(sequence, restored[index])
		if err := store.Flush(); err != nil {
			return nil, err
		}
	}
	report.MissingResultCount = gaps.Count() - report.RestoredResultCount
	return report, nil
}
