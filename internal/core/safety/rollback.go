package safety

import (
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// UndoRollback returns a replica that has lost its votes to them, if an earlier segment of its log holds later votes
// than any in recovery, and no peer has reported a higher counter than theirs. The caller must then open the store
// again. Peers still check the counter of those votes.
func UndoRollback(store *storage.Store, recovery *storage.Recovery) (isUndone bool, err error) {
	current, err := loadVotes(recovery)
	if err != nil || !current.isLost || !recovery.Intact {
		return false, err
	}
	// A second restore leaves the same pattern of segments, but may have replaced the one with the latest votes.
	var reported protocol.Counter
	if _, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterReportedCounter, &reported); err != nil {
		return false, err
	}
	return store.UndoRollback(func(candidate *storage.Recovery) bool {
		found, err := loadVotes(candidate)
		return err == nil && !found.isLost && found.counter.Compare(current.counter) > 0 && found.counter.Compare(reported) >= 0 &&
			found.lastPrepared.Compare(current.lastPrepared) >= 0
	})
}

func loadVotes(recovery *storage.Recovery) (stored votes, err error) {
	_, err = groupcommit.LoadRegister(recovery, groupcommit.RegisterVotes, &groupcommit.EpochValue{Value: &stored})
	return stored, err
}
