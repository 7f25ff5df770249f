package reconcile

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"mirova.example/viewsync/internal/payments/gateway/outbox"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/pipeline"
)

const (
	spoolDirectoryName = "download"
	chunkEntryCount    = 16 << 10
	// chunkNameFormat takes the position of the entry that was added before the chunk, or zeros.
	chunkNameFormat = "1-%d-%d"
	readAheadChunks = 2
)

type position struct {
	sequence protocol.Sequence
	index    uint32
}

type chunkFile struct {
	start position
	hash  protocol.Hash
}

type chunk []query.Entry

func (c *chunk) Code(codec *protocol.Codec) {
	protocol.List(codec, (*[]query.Entry)(c), chunkEntryCount)
}

// spool reverses a list of entries that may not fit in memory: history is linked from the newest block
// to the oldest, but digests run from the oldest payment to the newest. Its files outlast an interrupted
// download. They are neither synced nor trusted, since the ledger's digests prove the result. Their hashes stay
// in memory, so the entries that are stored after the proof are those that passed it.
type spool struct {
	directory string
	// chunks lists this spool's files in order of addition, and abandoned those of earlier downloads.
	chunks    []chunkFile
	abandoned map[position]bool
	// tail holds the entries that were added after the one at tailStart. last is that of the latest entry.
	tail            chunk
	tailStart, last position
	encodedTail     []byte
}

func openSpool(directory string) *spool {
	s := &spool{directory: directory, abandoned: make(map[position]bool)}
	files, _ := os.ReadDir(directory) // What it does not list is downloaded again.
	for _, file := range files {
		var start position
		if _, err := fmt.Sscanf(file.Name(), chunkNameFormat, &start.sequence, &start.index); err == nil {
			s.abandoned[start] = true
		}
	}
	delete(s.abandoned, position{})
	return s
}

func (s *spool) getPath(start position) string {
	return filepath.Join(s.directory, fmt.Sprintf(chunkNameFormat, start.sequence, start.index))
}

func (s *spool) addEntry(entry query.Entry) error {
	if s.tail, s.last = append(s.tail, entry), (position{entry.Sequence, entry.Index}); len(s.tail) < chunkEntryCount && !s.hasAbandonedChunk() {
		return nil
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	s.encodedTail = protocol.Append(s.encodedTail[:0], &s.tail)
	err := os.WriteFile(s.getPath(s.tailStart), s.encodedTail, 0o600)
	s.chunks, s.tail, s.tailStart = append(s.chunks, chunkFile{s.tailStart, sha256.Sum256(s.encodedTail)}), s.tail[:0], s.last
	return err
}

func (s *spool) readChunk(start position) (entries chunk, hash protocol.Hash, _ error) {
	encoded, err := os.ReadFile(s.getPath(start))
	if err == nil {
		err = protocol.Decode(encoded, &entries)
	}
	return entries, sha256.Sum256(encoded), err
}

func (s *spool) rereadChunk(file chunkFile, deletesFile bool) (chunk, error) {
	entries, hash, err := s.readChunk(file.start)
	if err == nil && hash != file.hash {
		return nil, errors.Join(fmt.Errorf("%s has changed since it was written", s.getPath(file.start)), os.Remove(s.getPath(file.start)))
	}
	if err == nil && deletesFile {
		err = os.Remove(s.getPath(file.start))
	}
	return entries, err
}

func (s *spool) hasAbandonedChunk() bool { return s.abandoned[s.last] }

// reuseChunk adds the abandoned chunk that follows the latest entry, if isNeeded accepts it.
func (s *spool) reuseChunk(isNeeded func([]query.Entry) bool) (entryCount int) {
	delete(s.abandoned, s.last)
	entries, hash, err := s.readChunk(s.last)
	if err != nil || len(entries) == 0 || !isNeeded(entries) {
		return 0
	}
	oldest := position{entries[len(entries)-1].Sequence, entries[len(entries)-1].Index}
	s.chunks, s.tailStart, s.last = append(s.chunks, chunkFile{s.last, hash}), oldest, oldest
	return len(entries)
}

// visitReversed passes every entry to visit, the last added first. If deletesFiles is set, it frees the
// space of each chunk that it has read.
func (s *spool) visitReversed(ctx context.Context, deletesFiles bool, visit func([]*outbox.Record) error) error {
	return pipeline.Map(ctx, readAheadChunks, func(_ context.Context, emit func(int) error) (err error) {
		for index := len(s.chunks); index >= 0 && err == nil; index-- {
			err = emit(index)
		}
		return err
	}, func(index int) (records []*outbox.Record, err error) {
		entries := s.tail
		if index < len(s.chunks) {
			entries, err = s.rereadChunk(s.chunks[index], deletesFiles)
		}
		records = convertEntries(entries)
		slices.Reverse(records)
		return records, err
	}, visit)
}

func (s *spool) removeFiles() error { return os.RemoveAll(s.directory) }
