package paymentfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// bufferSize also bounds the lines of a CSV file up to its header.
const bufferSize = 64 << 10

var errLimitExceeded = errors.New("size limit exceeded")

// newTextReader reads UTF-8, or the Unicode encoding that a byte-order mark names. Every line ends in LF.
func newTextReader(input io.Reader) *bufio.Reader {
	decoder := transform.Chain(unicode.BOMOverride(transform.Nop), lineEndTransformer{})
	return bufio.NewReaderSize(transform.NewReader(input, decoder), bufferSize)
}

// lineEndTransformer replaces each CR that is not followed by LF with LF.
type lineEndTransformer struct{ transform.NopResetter }

func (lineEndTransformer) Transform(destination, source []byte, isAtEOF bool) (writtenSize, readSize int, err error) {
	size := copy(destination, source)
	switch {
	case size < len(source):
		err = transform.ErrShortDst
	case !isAtEOF && bytes.HasSuffix(source, []byte{'\r'}):
		size, err = size-1, transform.ErrShortSrc
	}
	for next := 0; ; {
		offset := bytes.IndexByte(source[next:size], '\r')
		if offset < 0 {
			return size, size, err
		}
		if next += offset + 1; next == len(source) || source[next] != '\n' {
			destination[next-1] = '\n'
		}
	}
}

// tailReader remembers how the bytes read so far end, and fails once their size exceeds limit.
type tailReader struct {
	reader   io.Reader
	limit    int64
	size     int64
	lastByte byte
}

func (t *tailReader) Read(buffer []byte) (int, error) {
	if t.size > t.limit {
		return 0, errLimitExceeded
	}
	count, err := t.reader.Read(buffer)
	if count > 0 {
		t.size, t.lastByte = t.size+int64(count), buffer[count-1]
	}
	return count, err
}

// endsWithinLine reports whether the record that ends at offset has no line terminator.
func (t *tailReader) endsWithinLine(offset int64) bool { return offset == t.size && t.lastByte != '\n' }
