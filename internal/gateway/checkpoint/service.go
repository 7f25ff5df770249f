// Package checkpoint publishes a gateway's indexes to an object store, and restores them from there.
//
// The store is not trusted. Its objects are named after their hashes: the extents of the indexes' files, and a
// manifest that lists them. The ledger holds the hash of each member's latest manifest, and forgets it when the
// member is suspended. Any key of the member can commit a hash, so a checkpoint is trusted only with the signature of the
// current gateway key. See journal/gateway-checkpoints.md.
package checkpoint

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive"
)

// Ledger holds the hash of the member's checkpoint, which is zero if there is none.
type Ledger interface {
	// QueryHash returns a recent hash without adding a block. Its error is errors.ErrUnsupported before protocol version 3.
	QueryHash(ctx context.Context) (protocol.Hash, error)
	// SwapHash replaces the hash by next if it is previous, in the order of the ledger.
	SwapHash(ctx context.Context, previous, next protocol.Hash) (isSwapped bool, _ error)
}

// Config connects a Service to its store and its cluster.
type Config struct {
	// Objects holds only the checkpoints of Identity, and all its gateways share it.
	Objects  archive.MutableStore
	Ledger   Ledger
	Identity outgoingindex.Identity
	// GetKey returns the gateway key.
	GetKey func() ed25519.PrivateKey
	Logger *slog.Logger
}

// Service is safe for concurrent use. It implements pagefile.Source.
type Service struct {
	Config
	// lifetime ends with Monitor.Run, and ends all downloads.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex sync.Mutex
	// damaged holds the names of the objects that have had wrong content.
	damaged  map[string]bool
	restores [partCount]restoreHistory
	// resumeOffsets holds, by name, where the interrupted read-back of an object continues.
	resumeOffsets map[string]int64
	// searchFailure is the text of the last logged failure of FindSnapshot.
	searchFailure string
	// outages holds the current outage of each extent, and that of the whole store under the zero hash.
	outages map[protocol.Hash]outage
	// A download has timed out after timeoutCount earlier restores of the outbox, and after the latest one if hasTimedOut is set.
	hasTimedOut  bool
	timeoutCount int
	// historyTurnEnd is the time until which every checkpoint is a last resort.
	historyTurnEnd time.Time
	// rebuildDuration is the estimated time of a rebuild from history.
	rebuildDuration time.Duration
}

// New sends no request.
func New(config Config) *Service {
	s := &Service{Config: config, damaged: map[string]bool{}, resumeOffsets: map[string]int64{}, outages: map[protocol.Hash]outage{}}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s
}

// listObjects returns the name of each object, with false if it is known to be damaged.
func (s *Service) listObjects(ctx context.Context) (map[string]bool, error) {
	names, err := s.Objects.List(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored := make(map[string]bool, len(names))
	for _, name := range names {
		stored[name] = !s.damaged[name]
	}
	if err == nil {
		// Another gateway may upload a missing object again.
		maps.DeleteFunc(s.damaged, func(name string, _ bool) bool { _, isListed := stored[name]; return !isListed })
		maps.DeleteFunc(s.resumeOffsets, func(name string, _ int64) bool { _, isListed := stored[name]; return !isListed })
	}
	return stored, err
}

// dropIncompleteParts returns errInvalid if it has removed a part of m that lacks objects.
func (m *manifest) dropIncompleteParts(stored map[string]bool) (err error) {
	for part, snapshot := range m.parts {
		if snapshot == nil {
			continue
		}
		if missing := snapshot.listMissingExtents(stored); len(missing) > 0 {
			m.parts[part] = nil
			err = errors.Join(err, fmt.Errorf("%w: %d objects are missing or damaged, such as %s", errInvalid, len(missing), formatExtentName(missing[0].Hash)))
		}
	}
	return err
}
