package reconcile

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage"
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
	fileSystem storage.FileSystem
	// chunks lists this spool's files in order of addition, and abandoned those of earlier downloads.
	chunks    []chunkFile
	abandoned map[position]bool
	// tail holds the entries that were added after the one at tailStart. last is that of the latest entry.
	tail            chunk
	tailStart, last position
	encodedTail     []byte
}

func openSpool(fileSystem storage.FileSystem) *spool {
	s := &spool{fileSystem: fileSystem, abandoned: make(map[position]bool)}
	names, _ := fileSystem.List(".") // What it does not list is downloaded again.
	for _, name := range names {
		var start position
		if _, err := fmt.Sscanf(name, chunkNameFormat, &start.sequence, &start.index); err == nil {
			s.abandoned[start] = true
		}
	}
	delete(s.abandoned, position{})
	return s
}

func formatChunkName(start position) string {
	return fmt.Sprintf(chunkNameFormat, start.sequence, start.index)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (s *spool) writeFile(name string, content []byte) error {
	if err := errors.Join(s.fileSystem.MakeDirectory("."), ignoreMissing(s.fileSystem.Remove(name))); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenWriter(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Close())
}

func (s *spool) readFile(name string) ([]byte, error) {
	file, err := s.fileSystem.OpenReader(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	content := make([]byte, size)
	if err == nil {
		_, err = file.ReadAt(content, 0)
	}
	return content, err
}

// addEntry returns errMismatch unless entry precedes the latest one, so that no two chunks have one name.
func (s *spool) addEntry(entry query.Entry) error {
	if isFirst := len(s.chunks)+len(s.tail) == 0; !isFirst && compareEntries(entry, query.Entry{Sequence: s.last.sequence, Index: s.last.index}) >= 0 {
		return fmt.Errorf("%w: the one at sequence %d, index %d is repeated or out of order", errMismatch, entry.Sequence, entry.Index)
	}
	if s.tail, s.last = append(s.tail, entry), (position{entry.Sequence, entry.Index}); len(s.tail) < chunkEntryCount && !s.hasAbandonedChunk() {
		return nil
	}
	s.encodedTail = protocol.Append(s.encodedTail[:0], &s.tail)
	err := s.writeFile(formatChunkName(s.tailStart), s.encodedTail)
	s.chunks, s.tail, s.tailStart = append(s.chunks, chunkFile{s.tailStart, sha256.Sum256(s.encodedTail)}), s.tail[:0], s.last
	return err
}

func (s *spool) readChunk(start position) (entries chunk, hash protocol.Hash, _ error) {
	encoded, err := s.readFile(formatChunkName(start))
	if err == nil {
		err = protocol.Decode(encoded, &entries)
	}
	return entries, sha256.Sum256(encoded), err
}

func (s *spool) rereadChunk(file chunkFile, deletesFile bool) (chunk, error) {
	entries, hash, err := s.readChunk(file.start)
	if err == nil && hash != file.hash {
		return nil, errors.Join(fmt.Errorf("downloaded chunk %s has changed since it was written", formatChunkName(file.start)), s.fileSystem.Remove(formatChunkName(file.start)))
	}
	if err == nil && deletesFile {
		err = s.fileSystem.Remove(formatChunkName(file.start))
	}
	return entries, err
}

func (s *spool) hasAbandonedChunk() bool { return s.abandoned[s.last] }

// reuseChunk adds and returns the abandoned chunk that follows the latest entry, if isNeeded accepts it.
func (s *spool) reuseChunk(isNeeded func([]query.Entry) bool) chunk {
	delete(s.abandoned, s.last)
	entries, hash, err := s.readChunk(s.last)
	if err != nil || len(entries) == 0 || !isNeeded(entries) {
		return nil
	}
	oldest := position{entries[len(entries)-1].Sequence, entries[len(entries)-1].Index}
	s.chunks, s.tailStart, s.last = append(s.chunks, chunkFile{s.last, hash}), oldest, oldest
	return entries
}

// visitReversed passes every entry to visit, the last added first. If deletesFiles is set, it frees the
// space of each chunk that it has read.
func (s *spool) visitReversed(ctx context.Context, deletesFiles bool, visit func([]*outgoingindex.Record) error) error {
	return pipeline.Map(ctx, readAheadChunks, func(_ context.Context, emit func(int) error) (err error) {
		for index := len(s.chunks); index >= 0 && err == nil; index-- {
			err = emit(index)
		}
		return err
	}, func(index int) (records []*outgoingindex.Record, err error) {
		entries := s.tail
		if index < len(s.chunks) {
			entries, err = s.rereadChunk(s.chunks[index], deletesFiles)
		}
		records = convertEntries(entries)
		slices.Reverse(records)
		return records, err
	}, visit)
}

func (s *spool) removeFiles() error {
	names, err := s.fileSystem.List(".")
	for _, name := range append(names, ".") {
		if err == nil {
			err = s.fileSystem.Remove(name)
		}
	}
	return ignoreMissing(err)
}
