package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	magic = "VSHIST\x00\x01"
	// windowSize is the zstd window. A merge holds one per input file.
	windowSize = 256 << 10
)

// Writer appends records to a file. It is safe for concurrent use.
type Writer struct {
	mutex   sync.Mutex
	file    *os.File
	encoder *zstd.Encoder
	buffer  []byte
	err     error
}

// Create creates or truncates the history file at path.
func Create(path string, clusterID [32]byte) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if _, err := file.Write(append([]byte(magic), clusterID[:]...)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// On a busy machine, one compressing goroutine cannot follow a load near the peak and blocks Append.
	encoder, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(windowSize), zstd.WithConcurrentBlocks(true))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{file: file, encoder: encoder}, nil
}

// Append writes one record and does not retain it. Close reports the first write error.
func (w *Writer) Append(record *Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return
	}
	var prefix [binary.MaxVarintLen64]byte
	w.buffer = appendRecord(append(w.buffer[:0], prefix[:]...), record)
	prefixSize := binary.PutUvarint(prefix[:], uint64(len(w.buffer)-len(prefix)))
	frame := w.buffer[len(prefix)-prefixSize:]
	copy(frame, prefix[:prefixSize])
	_, w.err = w.encoder.Write(frame)
}

// Close completes the file. A file that was not closed reads as truncated.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.encoder.Close(), w.file.Close())
}

// Reader streams the records of one file.
type Reader struct {
	ClusterID [32]byte

	file    *os.File
	decoder *zstd.Decoder
	input   *bufio.Reader
}

// Open opens the history file at path.
func Open(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &Reader{file: file}
	header := make([]byte, len(magic)+len(r.ClusterID))
	if _, err := io.ReadFull(file, header); err != nil || string(header[:len(magic)]) != magic {
		return nil, errors.Join(fmt.Errorf("%s is not a history file of version %d", path, magic[len(magic)-1]), file.Close())
	}
	copy(r.ClusterID[:], header[len(magic):])
	if r.decoder, err = zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r.input = bufio.NewReader(r.decoder)
	return r, nil
}

// ReadRecord returns the next record, which the caller owns, or io.EOF after the last one.
func (r *Reader) ReadRecord() (*Record, error) {
	if _, err := r.input.Peek(1); err == io.EOF {
		return nil, io.EOF
	}
	record, err := r.readNextRecord()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", r.file.Name(), err)
	}
	return record, nil
}

func (r *Reader) readNextRecord() (*Record, error) {
	size, err := binary.ReadUvarint(r.input)
	if err != nil {
		return nil, err
	}
	if size > maxRecordSize {
		return nil, fmt.Errorf("record has %d bytes, expected at most %d", size, maxRecordSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r.input, data); err != nil {
		return nil, err
	}
	return decodeRecord(data)
}

// Close releases the file.
func (r *Reader) Close() error {
	r.decoder.Close()
	return r.file.Close()
}
