package storage

import (
	"errors"
	"io"
	"slices"
	"syscall"
)

const (
	// diskBlockSize is the unit in which a file system fails a read with EIO.
	diskBlockSize = 4096
	// unreadableByte replaces each byte of an unreadable disk block. It is not zero, so the block is
	// never taken for unwritten space.
	unreadableByte = 0xFF
)

// readSalvaging fills buffer from file at offset, with unreadableByte for each disk block that returns
// EIO. It leaves the part of buffer beyond the end of the file unchanged.
func readSalvaging(file File, buffer []byte, offset int64) (unreadableCount int, err error) {
	if _, err := file.ReadAt(buffer, offset); !errors.Is(err, syscall.EIO) {
		return 0, ignoreDataLoss(err)
	}
	for len(buffer) > 0 {
		piece := buffer[:min(int64(len(buffer)), diskBlockSize-offset%diskBlockSize)]
		switch _, err := file.ReadAt(piece, offset); {
		case errors.Is(err, syscall.EIO):
			unreadableCount++
			copy(piece, slices.Repeat([]byte{unreadableByte}, len(piece)))
		case err != nil && !errors.Is(err, io.EOF):
			return unreadableCount, err
		}
		buffer, offset = buffer[len(piece):], offset+int64(len(piece))
	}
	return unreadableCount, nil
}

// overwriteRange writes data at offset, even into an unreadable disk block. The kernel must read a block
// to change a part of it, so such a block is replaced as a whole, which may extend the file with zeros.
func overwriteRange(file File, data []byte, offset int64) error {
	_, writeErr := file.WriteAt(data, offset)
	if !errors.Is(writeErr, syscall.EIO) {
		return writeErr
	}
	start := offset - offset%diskBlockSize
	blocks := make([]byte, (offset-start+int64(len(data))+diskBlockSize-1)/diskBlockSize*diskBlockSize)
	if unreadableCount, err := readSalvaging(file, blocks, start); err != nil || unreadableCount == 0 {
		return writeErr
	}
	copy(blocks[offset-start:], data)
	_, err := file.WriteAt(blocks, start)
	return err
}
