package submit

import (
	"crypto/sha256"
	"errors"
	"io"
)

const pinnedBlockSize = 1 << 20

var errChanged = errors.New("the file has changed since it was validated; only validated rows were sent, and their outcomes are printed")

// pinnedReader gives every pass over a file the bytes of the first pass, or errChanged. It releases a block only
// after it has compared the block's hash.
type pinnedReader struct {
	input io.Reader
	// hashes is shared by the passes. The first one fills it. Its last block is shorter than pinnedBlockSize.
	hashes     *[][sha256.Size]byte
	blockIndex int
	block      [pinnedBlockSize]byte
	pending    []byte
	err        error
}

func (r *pinnedReader) Read(buffer []byte) (int, error) {
	if len(r.pending) == 0 && r.err == nil {
		r.pending, r.err = r.readBlock()
	}
	if len(r.pending) == 0 {
		return 0, r.err
	}
	size := copy(buffer, r.pending)
	r.pending = r.pending[size:]
	return size, nil
}

// readBlock returns io.EOF with the last block.
func (r *pinnedReader) readBlock() ([]byte, error) {
	size, err := io.ReadFull(r.input, r.block[:])
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	hash := sha256.Sum256(r.block[:size])
	if r.blockIndex == len(*r.hashes) {
		*r.hashes = append(*r.hashes, hash)
	}
	if hash != (*r.hashes)[r.blockIndex] {
		return nil, errChanged
	}
	r.blockIndex++
	return r.block[:size], err
}
