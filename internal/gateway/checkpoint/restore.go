package checkpoint

import (
	"context"
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// firstRestoreDelay is how long history comes first after the restore of a checkpoint. It doubles with each repetition.
	firstRestoreDelay = 5 * time.Second
	maxDoublings      = 10
)

// restoreHistory describes the restores of one part by this process. A further one means that they have failed.
type restoreHistory struct {
	// hash names the latest manifest, which has been restored repeatCount times before.
	hash        protocol.Hash
	repeatCount int
	retryTime   time.Time
	// hasUnsigned means that one of the checkpoints was unsigned.
	hasUnsigned bool
}

func (s *Service) isLastResort(part Part, hash protocol.Hash, isUnsigned bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, now := s.restores[part], time.Now()
	return now.Before(s.historyTurnEnd) || previous.hash == hash && now.Before(previous.retryTime) || previous.hasUnsigned && isUnsigned
}

func (s *Service) recordRestore(part Part, hash protocol.Hash, isUnsigned bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := restoreHistory{hash: hash, hasUnsigned: isUnsigned || s.restores[part].hasUnsigned}
	if s.restores[part].hash == hash {
		next.repeatCount = s.restores[part].repeatCount + 1
	}
	next.retryTime = time.Now().Add(firstRestoreDelay << min(next.repeatCount, maxDoublings))
	if s.restores[part] = next; s.hasTimedOut && part == PartOutbox {
		s.hasTimedOut, s.timeoutCount = false, s.timeoutCount+1
		clear(s.outages)
	}
}

// FindSnapshot returns a part of the member's checkpoint if isUseful accepts it and the store lists all its
// objects, and otherwise nil. The caller must restore it.
func (s *Service) FindSnapshot(ctx context.Context, part Part, isUseful func(*recordstore.Snapshot) bool) *recordstore.Snapshot {
	for {
		snapshot, isSuperseded, err := s.findSnapshotOnce(ctx, part, isUseful)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errors.ErrUnsupported) {
			s.logSearchFailure(err)
		}
		if !isSuperseded || wait.Sleep(ctx, downloadRetryDelay) != nil {
			return snapshot
		}
	}
}

func (s *Service) logSearchFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.searchFailure != err.Error() {
		s.searchFailure = err.Error()
		s.Logger.Warn("gateway cannot restore a checkpoint, and reads history meanwhile", "error", err)
	}
}

func (s *Service) findSnapshotOnce(ctx context.Context, part Part, isUseful func(*recordstore.Snapshot) bool) (_ *recordstore.Snapshot, isSuperseded bool, _ error) {
	hash, err := s.Ledger.QueryHash(ctx)
	if err != nil {
		return nil, false, err
	}
	found, err := s.readManifest(ctx, hash)
	if err != nil || found.parts[part] == nil {
		return nil, false, err
	}
	snapshot := found.parts[part].Snapshot
	if snapshot.IsUnsigned, snapshot.IsLastResort = !found.isSigned, s.isLastResort(part, hash, !found.isSigned); !isUseful(snapshot) {
		return nil, false, nil
	}
	stored, err := s.listObjects(ctx)
	if err != nil {
		return nil, false, err
	}
	// An object that has had wrong content may be intact by now.
	isListed := !slices.ContainsFunc(snapshot.ListExtents(), func(extent recordstore.Extent) bool {
		_, exists := stored[formatExtentName(extent.Hash)]
		return !exists
	})
	if err := found.dropIncompleteParts(stored); found.parts[part] == nil {
		if snapshot.IsLastResort = true; !isListed || !isUseful(snapshot) {
			return nil, false, err
		}
	}
	// The query may have been answered from before a suspension. An ordered instruction is not.
	if isCurrent, err := s.Ledger.SwapHash(ctx, hash, hash); !isCurrent {
		return nil, err == nil, err
	}
	s.recordRestore(part, hash, snapshot.IsUnsigned)
	return snapshot, false, nil
}
