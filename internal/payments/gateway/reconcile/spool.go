package reconcile

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

const chunkEntryCount = 16 << 10

// spool reverses a list of entries that may not fit in memory: history is linked from the newest block
// to the oldest, but digests run from the oldest payment to the newest.
type spool struct {
	directory string
	// file is nil until the first chunk is full. It has no name, so nothing remains of it after a crash.
	file *os.File
	// offsets holds the start of each chunk in file, and size the end of the last.
	offsets []int64
	size    int64
	// tail holds the entries that were added last.
	tail chunk
}

type chunk []query.Entry

func (c *chunk) Code(codec *protocol.Codec) {
	protocol.List(codec, (*[]query.Entry)(c), chunkEntryCount)
}

func (s *spool) addEntry(entry query.Entry) (err error) {
	if s.tail = append(s.tail, entry); len(s.tail) < chunkEntryCount {
		return nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.directory, "spool-"); err != nil {
			return err
		}
		err = os.Remove(s.file.Name())
	}
	size, writeError := s.file.Write(protocol.Encode(&s.tail))
	s.offsets, s.size, s.tail = append(s.offsets, s.size), s.size+int64(size), s.tail[:0]
	return errors.Join(err, writeError)
}

// visitReversed passes every entry to visit, the last added first.
func (s *spool) visitReversed(ctx context.Context, visit func([]query.Entry) error) error {
	entries, end := slices.Clone(s.tail), s.size
	for index := len(s.offsets) - 1; ; index-- {
		slices.Reverse(entries)
		if err := cmp.Or(visit(entries), ctx.Err()); err != nil || index < 0 {
			return err
		}
		encoded := make([]byte, end-s.offsets[index])
		entries, end = nil, s.offsets[index]
		if _, err := s.file.ReadAt(encoded, end); err != nil {
			return err
		}
		if err := protocol.Decode(encoded, &entries); err != nil {
			return err
		}
	}
}

func (s *spool) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // Its content is no longer needed.
	}
}
