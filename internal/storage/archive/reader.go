package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// UnverifiedReader reads the files that an archive held when it was opened, for an audit. It detects
// accidental damage, not forgery. Its errors are those of storage.Store. It is safe for concurrent use.
type UnverifiedReader struct {
	// Ranges holds the sequences of all files.
	Ranges storage.Ranges

	objects   ObjectStore
	clusterID protocol.Hash
	// names ascends in First and in Last.
	names  []FileRange
	files  cache[FileRange, *file]
	blocks blockCache
}

// OpenUnverified lists an archive, without the oldest files if they are in cold storage.
func OpenUnverified(ctx context.Context, objects ObjectStore, clusterID protocol.Hash) (*UnverifiedReader, error) {
	names, ranges, err := ListFiles(ctx, objects)
	if err != nil {
		return nil, err
	}
	var last protocol.Sequence
	names = slices.DeleteFunc(names, func(name FileRange) bool {
		isRedundant := name.Last <= last
		last = max(last, name.Last)
		return isRedundant
	})
	reader := &UnverifiedReader{ranges, objects, clusterID, names, newCache[FileRange, *file](cachedFileCount), newBlockCache()}
	reader.blocks.groups.entries.Resize(cachedGroupCount + runtime.GOMAXPROCS(0)) // An audit reads on every core.
	return reader, reader.dropColdFiles(ctx)
}

func (r *UnverifiedReader) dropColdFiles(ctx context.Context) (stall error) {
	// Any other error recurs when the audit reads the file.
	isOnline := func(index int) bool {
		if stall != nil {
			return true
		}
		_, err := r.openFile(ctx, r.names[index])
		if errors.Is(err, ErrStalled) {
			stall = wrapFileError(r.names[index], err)
		}
		return !errors.Is(err, ErrColdStorage)
	}
	if len(r.names) == 0 || isOnline(0) {
		return stall
	}
	r.names, r.Ranges = r.names[sort.Search(len(r.names), isOnline):], nil
	for _, name := range r.names {
		r.Ranges = r.Ranges.Union(name.ToRanges())
	}
	return stall
}

func (r *UnverifiedReader) openFile(ctx context.Context, name FileRange) (*file, error) {
	return r.files.getOrLoad(ctx, name, func() (*file, error) { return openFile(ctx, r.objects, r.clusterID, name) })
}

// ReadBlock returns the block at sequence. The caller must not modify it.
func (r *UnverifiedReader) ReadBlock(ctx context.Context, sequence protocol.Sequence) (block *Block, err error) {
	if !r.Ranges.Contains(sequence) {
		return nil, fmt.Errorf("sequence %d is in no archive file: %w", sequence, storage.ErrNotFound)
	}
	name := r.names[sort.Search(len(r.names), func(index int) bool { return r.names[index].Last >= sequence })]
	opened, err := r.openFile(ctx, name)
	if err == nil {
		block, err = r.blocks.readBlock(ctx, opened, sequence)
	}
	return block, wrapFileError(name, err)
}

// ReadEpochProofs returns the proofs in the newest file: all that its writer knew, from genesis on.
func (r *UnverifiedReader) ReadEpochProofs(ctx context.Context) (proofs []*protocol.EpochProof, err error) {
	if len(r.names) == 0 {
		return nil, nil
	}
	name := r.names[len(r.names)-1]
	opened, err := r.openFile(ctx, name)
	if err == nil {
		proofs, err = opened.readEpochProofs(ctx)
	}
	return proofs, wrapFileError(name, err)
}
