package paymentfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// BufferSize also bounds the lines of a CSV file up to its header.
const BufferSize = 64 << 10

// ErrLimitExceeded is the error of a BoundedReader.
var ErrLimitExceeded = errors.New("size limit exceeded")

// NewTextReader reads UTF-8, or the Unicode encoding that a byte-order mark names. Every line ends in LF.
func NewTextReader(input io.Reader) *bufio.Reader {
	decoder := transform.Chain(unicode.BOMOverride(transform.Nop), lineEndTransformer{})
	return bufio.NewReaderSize(transform.NewReader(input, decoder), BufferSize)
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

// BoundedReader keeps one record or token of a file from growing without limit.
type BoundedReader struct {
	Input io.Reader
	// Limit is the value of Size above which Read returns ErrLimitExceeded.
	Limit int64
	// Size counts the bytes read so far, of which lastByte is the last.
	Size     int64
	lastByte byte
}

func (r *BoundedReader) Read(buffer []byte) (int, error) {
	if r.Size > r.Limit {
		return 0, ErrLimitExceeded
	}
	count, err := r.Input.Read(buffer)
	if count > 0 {
		r.Size += int64(count)
		r.lastByte = buffer[count-1]
	}
	return count, err
}

// EndsWithinLine reports whether the record that ends at offset has no line terminator.
func (r *BoundedReader) EndsWithinLine(offset int64) bool {
	return offset == r.Size && r.lastByte != '\n'
}
