package archive

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// maxRecheckCount limits the reads that one Probe repeats.
const maxRecheckCount = 8

// queueRecheck makes the next Probe read sequence, unless maxRecheckCount are queued. A query's deadline is usually
// shorter than stallTimeout, so its own read cannot prove that a file stalls.
func (a *Archive) queueRecheck(sequence protocol.Sequence) {
	select {
	case a.rechecks <- sequence:
	default:
	}
}

// takeRechecks removes and returns the queued sequences.
func (a *Archive) takeRechecks() (sequences []protocol.Sequence) {
	for range maxRecheckCount {
		select {
		case sequence := <-a.rechecks:
			sequences = append(sequences, sequence)
		default:
		}
	}
	return sequences
}

// IsAvailable reports whether the store answered the last Probe. It does no I/O.
func (a *Archive) IsAvailable() bool { return a.isAvailable.Load() }

// IsClaimant reports whether this replica claims the archive as its copy of history. It does no I/O.
func (a *Archive) IsClaimant() bool { return a.isClaimant.Load() }

// Probe reads the oldest, the newest and one random block, and those of queueRecheck.
// It makes this replica the claimant if it is the voter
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
	sequences := []protocol.Sequence{readable.Min(), readable.Max(), readable.Intersect(storage.NewRange(sampled, readable.Max())).Min()}
	if err == nil {
		sequences = append(a.takeRechecks(), sequences...)
	}
	for _, sequence := range sequences {
		if err != nil {
			break
		}
		if !a.ListRanges().Contains(sequence) {
			continue // An earlier read has found its file unreadable.
		}
		if err = a.probeBlock(ctx, sequence); errors.Is(err, ErrUnreadable) {
			hasUnreadableFile, err = true, nil
		}
	}
	a.isAvailable.Store(err == nil)
	a.isClaimant.Store(isClaimant && err == nil)
	return hasUnreadableFile, err
}

// probeBlock is CheckFile for one sequence. A stall makes the file unreadable if the store then answers another read.
// Other callers of CheckFile omit that read, which doubles the wait for a stalled store.
func (a *Archive) probeBlock(ctx context.Context, sequence protocol.Sequence) error {
	err := a.CheckFile(ctx, sequence, sequence)
	if !errors.Is(err, ErrStalled) || a.signed.readValue(ctx, rangesName, &storage.Ranges{}) != nil {
		return err
	}
	for verified, catalogError := range a.listRecords(ctx, sequence) {
		if catalogError == nil {
			a.markUnreadable(verified.toRanges(), verified.toRanges())
			return unreadableError{err}
		}
	}
	return err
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
