package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mirova.example/viewsync/internal/payments/gateway/outbox/pagefile"
	"mirova.example/viewsync/internal/payments/gateway/outbox/recordstore"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// A download is attempted several times, because its failure ends the paying session.
	downloadAttemptCount = 3
	downloadRetryDelay   = 100 * time.Millisecond
	// minOutageTimeout is the least time for which a gateway waits for the store before it turns to history. It
	// also exceeds the longest time between two failed downloads of one outage.
	minOutageTimeout = time.Minute
)

// FindSnapshot returns a part of the member's checkpoint if isUseful accepts it and the store lists all its
// objects, and otherwise nil. The caller must restore it. It is not returned again, since that would mean
// that it has turned out to be wrong.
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
	s.mutex.Lock()
	wasRestored := s.restored[part] == hash
	if s.mutex.Unlock(); err != nil || wasRestored {
		return nil, false, err
	}
	found, err := s.readManifest(ctx, hash)
	if err != nil || found.parts[part] == nil || !isUseful(found.parts[part].Snapshot) {
		return nil, false, err
	}
	// The query may have been answered from before a suspension. An ordered instruction is not.
	if isCurrent, err := s.Ledger.SwapHash(ctx, hash, hash); !isCurrent {
		return nil, err == nil, err
	}
	stored, err := s.listObjects(ctx)
	if err != nil {
		return nil, false, err
	}
	if err := found.dropIncompleteParts(stored); found.parts[part] == nil {
		return nil, false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restored[part] = hash
	return found.parts[part].Snapshot, false, nil
}

// ReadExtent implements pagefile.Source.
func (s *Service) ReadExtent(ctx context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	err := s.Objects.ReadAt(ctx, formatExtentName(hash), buffer, offset)
	for attempt := 1; err != nil && attempt < downloadAttemptCount && wait.Sleep(ctx, downloadRetryDelay) == nil; attempt++ {
		err = s.Objects.ReadAt(ctx, formatExtentName(hash), buffer, offset)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	switch hasTimedOut := s.recordAvailability(err == nil || isLost(err)); {
	case err == nil:
		return nil
	case isLost(err):
		if errors.Is(err, io.EOF) {
			s.ReportDamage(hash)
		}
		return fmt.Errorf("%w, and no checkpoint has it: %w", pagefile.ErrDamaged, err)
	case hasTimedOut:
		return fmt.Errorf("%w, and the checkpoint store has failed for longer than a rebuild from history takes: %w", pagefile.ErrDamaged, err)
	}
	return fmt.Errorf("download from the checkpoint store: %w", err)
}

// recordAvailability reports whether the store has been unavailable for longer than a rebuild would have taken.
// Giving up then at most doubles the time without payments.
func (s *Service) recordAvailability(isAvailable bool) (hasTimedOut bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAvailable {
		s.outageEnd = time.Time{}
		return false
	}
	if time.Since(s.outageEnd) > minOutageTimeout {
		s.outageStart = time.Now()
	}
	s.outageEnd = time.Now()
	return time.Since(s.outageStart) > max(minOutageTimeout, s.rebuildDuration)
}

// ReportDamage implements pagefile.Source. No checkpoint with that extent is restored, unless this gateway
// has uploaded it again.
func (s *Service) ReportDamage(hash protocol.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damaged[formatExtentName(hash)] = true
}
