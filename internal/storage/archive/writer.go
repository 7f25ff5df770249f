package archive

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Writer appends consecutive blocks to one archive file.
type Writer struct {
	output  *bufio.Writer
	written FileRange
	size    int64
	offsets []byte
	buffer  []byte
}

// WriteFile atomically and durably creates the file that holds the blocks that fill appends. The
// caller holds the lock of fileSystem.
func WriteFile(fileSystem storage.FileSystem, clusterID protocol.Hash, fill func(*Writer) error) (FileRange, error) {
	writer := &Writer{}
	err := storage.CreateAtomically(fileSystem, "temporary", func(file storage.File) (string, error) {
		writer.output = bufio.NewWriterSize(&pacedWriter{file: file}, storage.WriteBackSize)
		header := newFileHeader(clusterID)
		if err := writer.writeValue(0, &header); err != nil {
			return "", err
		}
		if err := fill(writer); err != nil {
			return "", err
		}
		if writer.written.Last == 0 {
			return "", errors.New("archive file has no block")
		}
		if _, err := writer.output.Write(writer.offsets); err != nil {
			return "", err
		}
		return writer.written.GetFileName(), writer.output.Flush()
	})
	return writer.written, err
}

// Size returns the number of bytes appended so far.
func (w *Writer) Size() int64 { return w.size }

// AppendBlock appends the successor of the previous block. certificate may be nil.
func (w *Writer) AppendBlock(block *protocol.FullBlock, results protocol.BlockResults, certificate *protocol.Certificate) error {
	sequence := block.Block.Sequence
	if w.written.Last == 0 {
		w.written.First = sequence
	} else if sequence != w.written.Last+1 {
		return fmt.Errorf("archive block has sequence %d, expected %d", sequence, w.written.Last+1)
	}
	w.written.Last = sequence
	for kind, value := range [partCount]protocol.Codable{block, &results, &optionalCertificate{certificate}} {
		if err := w.writeValue(getPartSeed(sequence, part(kind)), value); err != nil {
			return err
		}
	}
	return nil
}

// writeValue writes value and records its end, which is the offset of the next part.
func (w *Writer) writeValue(seed uint32, value protocol.Codable) error {
	w.buffer = storage.AppendChecksum(seed, protocol.Append(w.buffer[:0], value))
	w.size += int64(len(w.buffer))
	w.offsets = binary.BigEndian.AppendUint64(w.offsets, uint64(w.size))
	_, err := w.output.Write(w.buffer)
	return err
}

// pacedWriter appends to a file without delaying the log of a replica on the same disk.
type pacedWriter struct {
	file   storage.File
	offset int64
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	if err := storage.WritePaced(w.file, data, w.offset); err != nil {
		return 0, err
	}
	w.offset += int64(len(data))
	return len(data), nil
}
