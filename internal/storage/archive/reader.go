package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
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
	reader := &UnverifiedReader{ranges, objects, clusterID, nil, newCache[FileRange, *file](cachedFileCount), newBlockCache()}
	if err := reader.selectFiles(ctx, names); err != nil {
		return nil, err
	}
	reader.blocks.groups.entries.Resize(cachedGroupCount + runtime.GOMAXPROCS(0)) // An audit reads on every core.
	return reader, reader.dropColdFiles(ctx)
}

// selectFiles sets r.names. It leaves out a file that adds no block, and an unreadable one whose blocks others hold.
func (r *UnverifiedReader) selectFiles(ctx context.Context, names []FileRange) error {
	var last protocol.Sequence
	for index, name := range names {
		if name.Last <= last {
			continue
		}
		if isCovered(FileRange{max(name.First, last+1), name.Last}, names[index+1:]) {
			switch err := wrapFileError(name, r.checkFile(ctx, name)); {
			case IsInvalid(err) || IsOffline(err):
				continue
			case errors.Is(err, ErrStalled): // Any other error recurs when the audit reads the file.
				return err
			}
		}
		r.names, last = append(r.names, name), name.Last
	}
	return nil
}

// isCovered reports whether names, which ascend in First, hold every sequence of needed.
func isCovered(needed FileRange, names []FileRange) bool {
	for index := 0; index < len(names) && names[index].First <= needed.First && needed.First <= needed.Last; index++ {
		needed.First = max(needed.First, names[index].Last+1)
	}
	return needed.First > needed.Last
}

func (r *UnverifiedReader) checkFile(ctx context.Context, name FileRange) error {
	opened, err := r.openFile(ctx, name)
	for index := 0; err == nil && index < len(opened.table.groups); index++ {
		_, _, err = opened.readGroup(ctx, &opened.table.groups[index])
	}
	return err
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
	return r.files.getOrLoad(ctx, name, func() (*file, error) {
		opened, err := openFile(ctx, r.objects, r.clusterID, name)
		if err == nil {
			_, err = opened.readEpochProofs(ctx) // A replica refuses a file whose proofs are damaged.
		}
		return opened, err
	})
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
