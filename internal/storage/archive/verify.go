package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/pipeline"
)

// VerifyFile checks that the blocks of a file up to through lead to chain, the result chain after that
// block, which the caller has from its own history. That chain covers every header, batch and result before
// it. Those blocks can then be read. The error matches ErrUnreadable if the file is at fault. It needs
// the lock.
func (a *Archive) VerifyFile(ctx context.Context, name FileRange, through protocol.Sequence, chain protocol.Hash) error {
	verified := record{name: name, through: through}
	opened, err := openFile(ctx, a.config.Objects, a.clusterID, name)
	if err == nil {
		// A copied file may be only in the page cache. A read-only medium supports no sync, and permits no prune.
		if err := a.config.Objects.Sync(ctx, name.GetFileName()); err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return wrapFileError(name, err)
		}
		err = opened.checkTable(ctx, a.clusterID)
	}
	if err == nil {
		err = a.followChain(ctx, opened, &verified)
	}
	if err == nil && verified.chainAfter != chain {
		err = fmt.Errorf("%w: it does not match this replica's history at block %d", storage.ErrDamaged, through)
	}
	if errors.Is(err, ErrStalled) && a.listDamage().Contains(name.First) {
		return unreadableError{wrapFileError(name, err)} // See probeBlock. The caller continues with other files.
	}
	if err != nil {
		return a.classifyFileError(ctx, name, err)
	}
	verified.version, verified.tableHash = opened.table.version, sha256.Sum256(protocol.Encode(opened.table))
	if a.signedRanges != nil {
		*a.signedRanges = a.signedRanges.Subtract(verified.toRanges())
	}
	a.mutex.Lock()
	a.unsaved = append(a.unsaved, verifiedFile{verified, opened.table})
	a.verified, a.unreadable = a.verified.Union(verified.toRanges()), a.unreadable.Subtract(verified.toRanges())
	a.missing, a.cold = a.missing.Subtract(verified.toRanges()), a.cold.Subtract(verified.toRanges())
	a.damaged = a.damaged.Subtract(verified.toRanges())
	a.mutex.Unlock()
	if err := a.SaveCatalog(ctx); !storage.IsDiskFull(err) {
		return err
	}
	return nil // Pruning needs the record, and makes room for it.
}

// followChain sets the result chains of a record from the blocks between them.
func (a *Archive) followChain(ctx context.Context, f *file, verified *record) error {
	if _, err := f.readEpochProofs(ctx); err != nil {
		return err
	}
	return pipeline.Map(ctx, a.config.ReadAheadGroups, func(_ context.Context, emit func(*group) error) (err error) {
		for index := 0; err == nil && index < len(f.table.groups) && f.table.groups[index].first <= verified.through; index++ {
			err = emit(&f.table.groups[index])
		}
		return err
	}, func(at *group) ([]chainLink, error) {
		return a.verifyGroup(ctx, f, at, verified.through)
	}, func(links []chainLink) error {
		for _, link := range links {
			if link.sequence == f.name.First {
				verified.chainBefore = link.before
			} else if link.before != verified.chainAfter {
				return fmt.Errorf("%w: the result chain is broken before block %d", storage.ErrDamaged, link.sequence)
			}
			verified.chainAfter = link.after
		}
		return nil
	})
}

// chainLink is the result chain before and after one block.
type chainLink struct {
	sequence      protocol.Sequence
	before, after protocol.Hash
}

// verifyGroup checks what the result chain does not cover: certificates, and the derived fields of the
// members' frames. In a format 1 file it records the hash of the very bytes that it checked.
func (a *Archive) verifyGroup(ctx context.Context, f *file, at *group, through protocol.Sequence) ([]chainLink, error) {
	blocks, frames, err := f.readGroup(ctx, at)
	if err != nil {
		return nil, err
	}
	if f.lacksHashes {
		at.frames[0].hash = sha256.Sum256(frames[0].data)
	} else if expected, err := encodeGroup(blocks); err != nil {
		return nil, err
	} else if !slices.EqualFunc(frames, expected, func(a, b rawFrame) bool { return a.member == b.member && bytes.Equal(a.data, b.data) }) {
		return nil, fmt.Errorf("blocks %d to %d: %w", at.first, at.last, errFrameMismatch)
	}
	links := make([]chainLink, min(at.last, through)-at.first+1)
	for index := range links {
		block, sequence := blocks[index], at.first+protocol.Sequence(index)
		if err := VerifyCertificate(a.config.GetEpochs(), block.Block, block.Certificate); err != nil {
			return nil, fmt.Errorf("%w: %w", storage.ErrDamaged, err)
		}
		links[index] = chainLink{sequence, block.Results.PreviousChain, block.Results.Chain(block.Block.Hash)}
	}
	return links, nil
}

// VerifyCertificate checks that the epoch of header is known, and that certificate is nil or proves its commit.
func VerifyCertificate(epochs *protocol.Epochs, header *protocol.Block, certificate *protocol.Certificate) error {
	switch committee := epochs.GetCommittee(header.Epoch); {
	case committee == nil:
		return fmt.Errorf("block %d has epoch %d, but the epoch proofs end at epoch %d", header.Sequence, header.Epoch, epochs.Latest().Epoch)
	case certificate == nil:
		return nil
	case certificate.Phase != protocol.PhaseCommit || certificate.Block != header.ID():
		return fmt.Errorf("certificate stored at sequence %d is not a commit certificate of that block", header.Sequence)
	default:
		return committee.VerifyCertificate(certificate)
	}
}
