package incomingindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
)

// checkpointRetryDelay separates the searches for a checkpoint.
const checkpointRetryDelay = 5 * time.Second

// backlog describes the time since the index last caught up.
type backlog struct {
	// isRebuilding means that the index has been empty or damaged.
	isRebuilding bool
	// isHistoryMissing means that the latest step has failed without reading a block.
	isHistoryMissing bool
	searchTime       time.Time
	// overtakenTime is when a checkpoint was first found to be ahead of the index.
	overtakenTime time.Time
	// waitStartTime is when a gap of the statement index first ended a step.
	waitStartTime time.Time
}

// decodeState is the inverse of encodeState. The empty state of a new store is valid.
func (x *Index) decodeState(state []byte) (cursor protocol.Sequence, isValid bool) {
	if len(state) < 8 {
		return 0, len(state) == 0
	}
	cursor = protocol.Sequence(binary.BigEndian.Uint64(state[len(state)-8:]))
	if x.isUndated {
		cursor += x.retirement
	}
	// The cursor 0 of a gateway with a later retirement is negative.
	return protocol.Sequence(max(int64(cursor), 0)), bytes.Equal(state, x.encodeState(cursor))
}

// TakeSnapshot returns the durable part of the index, which the caller must release, or nil if it is unusable.
func (x *Index) TakeSnapshot() (*recordstore.Snapshot, protocol.Sequence) {
	x.mutex.Lock()
	store := x.store
	if x.mutex.Unlock(); store == nil {
		return nil, 0
	}
	snapshot, err := store.TakeSnapshot()
	if err != nil {
		return nil, 0
	}
	cursor, _ := x.decodeState(snapshot.GetState())
	return snapshot, cursor
}

// restoreCheckpoint replaces an index that is being rebuilt, or that history has not brought up to the checkpoint
// within stepTimeout. A restore downloads most runs again, so a short backlog does not justify one.
func (x *Index) restoreCheckpoint(ctx context.Context) error {
	if x.FindSnapshot == nil || !x.backlog.isRebuilding && x.failure == nil || time.Since(x.backlog.searchTime) < checkpointRetryDelay {
		return nil
	}
	searchContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	snapshot := x.FindSnapshot(searchContext, func(candidate *recordstore.Snapshot) bool {
		// The ledger has no digest that could prove an unsigned index.
		if candidate.IsUnsigned || candidate.IsLastResort && !x.backlog.isHistoryMissing {
			return false
		}
		if cursor, isValid := x.decodeState(candidate.GetState()); !isValid || cursor <= x.cursor {
			return false
		}
		if x.backlog.overtakenTime.IsZero() {
			x.backlog.overtakenTime = time.Now()
		}
		return x.backlog.isRebuilding || time.Since(x.backlog.overtakenTime) >= stepTimeout
	})
	if x.backlog.searchTime = time.Now(); snapshot == nil {
		return nil
	}
	x.closeStore()
	x.backlog = backlog{}
	if err := recordstore.Restore(x.Directory, x.getOptions(), snapshot); err != nil {
		return err
	}
	return x.openStore(ctx)
}
