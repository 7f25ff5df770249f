package reconcile

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// checkpointRetryDelay separates the searches for a checkpoint during one reconciliation.
	checkpointRetryDelay = 5 * time.Second
	// A repair waits for the first search for as long as it would take itself, within these bounds.
	minSearchTimeout = 2 * time.Second
	maxSearchTimeout = 20 * time.Second
)

// ErrRestored means that a checkpoint has replaced the outbox. It may be newer than the State, so the caller
// must read that again.
var ErrRestored = errors.New("the outbox has been restored from a checkpoint")

// Reconcile returns nil once the outbox holds exactly the payments that state describes. It restores a
// checkpoint if that is faster than history, or if history has taken longer than the checkpoint would have.
func (r *Reconciler) Reconcile(ctx context.Context, state *State) error {
	cost, needsRepair := r.measureRemainingWork(state)
	if cost == 0 || r.FindSnapshot == nil {
		return r.reconcileFromHistory(ctx, state)
	}
	// Only its records can prove an unsigned checkpoint, and by then it has replaced the outbox.
	hasIntactRecords := !errors.Is(r.Outbox.GetFailure(), recordstore.ErrDamaged) && r.Outbox.GetStatistics().RecordSize > 0 &&
		len(r.Outbox.GetProgress().Version1Signature) > 0
	missingCount := state.countMissing(r.Outbox.GetProgress(), r.Outbox.ListSummaries())
	verifySnapshot := r.Outbox.NewSnapshotVerifier()
	findSnapshot := func(ctx context.Context) *recordstore.Snapshot {
		return r.FindSnapshot(ctx, func(candidate *recordstore.Snapshot) bool {
			remainingCount := state.countMissing(outgoingindex.DescribeSnapshot(candidate))
			if candidate.IsUnsigned && !r.canProveCheckpoint(state) {
				return false
			}
			if candidate.IsUnsigned && hasIntactRecords {
				return r.isHistoryMissing.Load() && remainingCount < missingCount
			}
			if remainingCount >= cost || r.isHistoryMissing.Load() {
				return remainingCount < cost
			}
			if candidate.IsLastResort || !hasIntactRecords {
				return !candidate.IsLastResort
			}
			// A restore overwrites the records, whose own history may be offline.
			err := verifySnapshot(ctx, candidate)
			if err != nil && ctx.Err() == nil {
				r.Logger.Warn("gateway keeps its outbox, because it cannot verify the records of the checkpoint", "error", err)
			}
			return err == nil
		})
	}
	// A repair deletes files that the checkpoint could reuse, so it does not run beside the first search.
	if needsRepair {
		searchContext, cancel := context.WithTimeout(ctx, min(max(outgoingindex.EstimateReplay(cost), minSearchTimeout), maxSearchTimeout))
		snapshot := findSnapshot(searchContext)
		if cancel(); snapshot != nil {
			return r.restoreSnapshot(ctx, snapshot)
		}
	}
	statistics := r.Outbox.GetStatistics()
	delay := checkpointRetryDelay + outgoingindex.EstimateFilterDownload(statistics)
	if statistics.RecordSize == 0 || outgoingindex.EstimateReplay(cost) > delay {
		delay = 0
	}
	raceContext, endRace := context.WithCancel(ctx)
	var search sync.WaitGroup
	var snapshot *recordstore.Snapshot
	search.Go(func() {
		defer endRace()
		for ; snapshot == nil && wait.Sleep(raceContext, delay) == nil; delay = checkpointRetryDelay {
			snapshot = findSnapshot(raceContext)
		}
	})
	err := r.reconcileFromHistory(raceContext, state)
	endRace()
	if search.Wait(); err != nil && snapshot != nil {
		return r.restoreSnapshot(ctx, snapshot)
	}
	return err
}

// measureRemainingWork returns the cost of reconcileFromHistory, in payments that are read from history.
func (r *Reconciler) measureRemainingWork(state *State) (cost uint64, needsRepair bool) {
	failure, totalCount := r.Outbox.GetFailure(), state.countMissing(outgoingindex.Progress{}, nil)
	missingCount := state.countMissing(r.Outbox.GetProgress(), r.Outbox.ListSummaries())
	switch {
	case errors.Is(failure, recordstore.ErrDamaged):
		return totalCount, true
	case errors.Is(failure, recordstore.ErrIndexDamaged) || !r.Outbox.IsTrusted() && !r.isVerified:
		// Indexing a stored payment takes about half as long.
		return (totalCount + missingCount + 1) / 2, true
	}
	return missingCount, false
}

// countMissing returns the number of payments that an outbox lacks. The ledger does not count those of version 1,
// whose pages are the slowest to read, so they outweigh all others.
func (s *State) countMissing(progress outgoingindex.Progress, summaries []*outgoingindex.Summary) uint64 {
	dated, undated := s.countMissingByKind(summaries)
	if len(progress.Version1Signature) == 0 && s.hasVersion1History() {
		undated += math.MaxUint32
	}
	return dated + undated
}

func (r *Reconciler) restoreSnapshot(ctx context.Context, snapshot *recordstore.Snapshot) error {
	r.isVerified = false
	r.isHistoryMissing.Store(false)
	if err := r.Outbox.Restore(ctx, snapshot); err != nil {
		return err
	}
	r.Logger.Info("gateway restored its outbox from a checkpoint", "sequence", r.Outbox.GetProgress().Cursor, "bytes", snapshot.GetStatistics().DiskSize, "signed", !snapshot.IsUnsigned)
	return ErrRestored
}
