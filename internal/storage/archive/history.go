package archive

import (
	"errors"
	"fmt"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Source is committed history: a storage.Store, a Reader or a History.
type Source interface {
	ReadBlock(protocol.Sequence) (*protocol.FullBlock, error)
	ReadResults(protocol.Sequence) (protocol.BlockResults, error)
	ReadCertificate(protocol.Sequence) (*protocol.Certificate, error)
}

// History reads from a log, and from the archive what the log has pruned. Pruning checks the archive
// against the log's hash chains first. An error matches storage.ErrPruned if the archive lacks a
// pruned sequence. It is safe for concurrent use.
type History struct {
	log        Source
	fileSystem storage.FileSystem
	clusterID  protocol.Hash
	reader     atomic.Pointer[Reader]
}

// NewHistory combines log with the archive in fileSystem. It notices files that are added later.
func NewHistory(log Source, fileSystem storage.FileSystem, clusterID protocol.Hash) *History {
	return &History{log: log, fileSystem: fileSystem, clusterID: clusterID}
}

// ReadBlock implements Source.
func (h *History) ReadBlock(sequence protocol.Sequence) (*protocol.FullBlock, error) {
	return readHistory(h, sequence, Source.ReadBlock)
}

// ReadResults implements Source.
func (h *History) ReadResults(sequence protocol.Sequence) (protocol.BlockResults, error) {
	return readHistory(h, sequence, Source.ReadResults)
}

// ReadCertificate implements Source.
func (h *History) ReadCertificate(sequence protocol.Sequence) (*protocol.Certificate, error) {
	return readHistory(h, sequence, Source.ReadCertificate)
}

func readHistory[T any](h *History, sequence protocol.Sequence, read func(Source, protocol.Sequence) (T, error)) (T, error) {
	value, logErr := read(h.log, sequence)
	if !errors.Is(logErr, storage.ErrPruned) {
		return value, logErr
	}
	reader := h.reader.Load()
	if reader == nil || !reader.hasSequence(sequence) {
		var err error
		if reader, err = Open(h.fileSystem, h.clusterID); err != nil {
			return value, err
		}
		h.reader.Store(reader)
	}
	if !reader.hasSequence(sequence) {
		return value, fmt.Errorf("%w, and the archive directory has no file with it", logErr)
	}
	return read(reader, sequence)
}
