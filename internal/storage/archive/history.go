package archive

import (
	"context"
	"errors"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// History is everything that a replica may attest: its log, and its verified archive where the log lacks a
// block. It is safe for concurrent use.
type History struct {
	Log     *storage.Store
	Archive *Archive
}

// NeedsArchive reports whether the archive has a better answer than the log's logErr.
func (h History) NeedsArchive(sequence protocol.Sequence, logErr error) bool {
	return logErr != nil && (errors.Is(logErr, storage.ErrPruned) || h.Archive.ListVerifiedRanges().Contains(sequence))
}

// ReadExecutedBlock returns the block at sequence with its results.
func (h History) ReadExecutedBlock(ctx context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	block, err := ReadLogBlock(h.Log, sequence)
	if h.NeedsArchive(sequence, err) {
		return h.Archive.ReadExecutedBlock(ctx, sequence)
	}
	return block, err
}

// ReadLogBlock returns the block at sequence of log with its results.
func ReadLogBlock(log *storage.Store, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	results, err := log.ReadResults(sequence)
	if err != nil {
		return protocol.ExecutedBlock{}, err
	}
	block, err := log.ReadBlock(sequence)
	if err != nil {
		return protocol.ExecutedBlock{}, err
	}
	return protocol.ExecutedBlock{FullBlock: *block, Results: results}, nil
}

// ReadMemberBlock returns what member executed at sequence.
func (h History) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	block, err := h.ReadLogMemberBlock(member, sequence)
	if h.NeedsArchive(sequence, err) {
		return h.Archive.ReadMemberBlock(ctx, member, sequence)
	}
	return block, err
}

// ReadLogMemberBlock is ReadMemberBlock without the archive.
func (h History) ReadLogMemberBlock(member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	results, err := h.Log.ReadResults(sequence)
	if err != nil {
		return nil, err
	}
	header, err := h.Log.ReadHeader(sequence)
	if err != nil {
		return nil, err
	}
	batches, err := h.Log.ReadBatches(sequence)
	if err != nil {
		return nil, err
	}
	return protocol.SelectMemberBlock(member, header, batches, results)
}
