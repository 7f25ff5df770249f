package archive

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// IsAvailable reports whether the store answered the last Probe. It does no I/O.
func (a *Archive) IsAvailable() bool { return a.isAvailable.Load() }

// IsClaimant reports whether this replica claims the archive as its copy of history. It does no I/O.
func (a *Archive) IsClaimant() bool { return a.isClaimant.Load() }

// Probe reads the oldest, the newest and one random block. It makes this replica the claimant if it is the voter
// with the lowest ID that keeps its catalog in the archive, so that a shared archive counts as one copy and a
// failing one as none. If the signed catalog is lost, the next SynchronizeCatalogs writes it again. It does not
// need the lock.
func (a *Archive) Probe(ctx context.Context, random *rand.Rand) (hasUnreadableFile bool, err error) {
	readable := a.ListRanges()
	if len(readable) == 0 {
		return false, nil
	}
	isClaimant, err := a.checkClaimant(ctx)
	sampled := readable.Min() + protocol.Sequence(random.Uint64N(uint64(readable.Max()-readable.Min())+1))
	for _, sequence := range []protocol.Sequence{readable.Min(), readable.Max(), readable.Intersect(storage.NewRange(sampled, readable.Max())).Min()} {
		if err != nil {
			break
		}
		if err = a.CheckFile(ctx, sequence, sequence); errors.Is(err, ErrUnreadable) {
			hasUnreadableFile, err = true, nil
		}
	}
	a.isAvailable.Store(err == nil)
	a.isClaimant.Store(isClaimant && err == nil)
	return hasUnreadableFile, err
}

func (a *Archive) checkClaimant(ctx context.Context) (isClaimant bool, err error) {
	var stored storage.Ranges
	if err := a.signed.readValue(ctx, rangesName, &stored); err != nil {
		return false, err
	}
	a.probedSignedRanges.Store(&stored)
	for _, voter := range a.config.GetEpochs().Latest().ListVoters() {
		if voter >= a.config.Self {
			break
		}
		if _, err := a.config.Objects.GetSize(ctx, getCatalogPrefix(voter)+rangesName); !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return len(stored) > 0, nil
}
