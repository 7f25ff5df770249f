package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Reader reads the files that an archive directory held when it was opened. It checks checksums, not
// hash chains or signatures. Its errors are those of storage.Store. It is safe for concurrent use.
type Reader struct {
	fileSystem storage.FileSystem
	clusterID  protocol.Hash
	// files ascends in First and in Last. Neighbors overlap if different members wrote them.
	files []FileRange
}

// Open lists an archive directory. A missing directory is an empty archive.
func Open(fileSystem storage.FileSystem, clusterID protocol.Hash) (*Reader, error) {
	names, err := fileSystem.List(".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	reader := &Reader{fileSystem: fileSystem, clusterID: clusterID}
	for _, name := range names {
		if file, isValid := parseFileName(name); isValid && file.Last > reader.LastSequence() {
			reader.files = append(reader.files, file)
		}
	}
	return reader, nil
}

// FirstSequence returns the lowest archived sequence, or 0.
func (r *Reader) FirstSequence() protocol.Sequence {
	if len(r.files) == 0 {
		return 0
	}
	return r.files[0].First
}

// LastSequence returns the highest archived sequence, or 0.
func (r *Reader) LastSequence() protocol.Sequence {
	if len(r.files) == 0 {
		return 0
	}
	return r.files[len(r.files)-1].Last
}

// FindRunStart returns the lowest sequence from which every sequence up to through is archived. That
// is through+1 if through is not archived.
func (r *Reader) FindRunStart(through protocol.Sequence) protocol.Sequence {
	start := through + 1
	for _, file := range slices.Backward(r.files) {
		if file.First < start && file.Last >= start-1 {
			start = file.First
		}
	}
	return start
}

// ReadBlock returns the block at sequence.
func (r *Reader) ReadBlock(sequence protocol.Sequence) (*protocol.FullBlock, error) {
	block := &protocol.FullBlock{}
	if err := r.readPart(sequence, partBlock, block); err != nil {
		return nil, err
	}
	return block, nil
}

// ReadResults returns the results of the block at sequence.
func (r *Reader) ReadResults(sequence protocol.Sequence) (results protocol.BlockResults, err error) {
	err = r.readPart(sequence, partResults, &results)
	return results, err
}

// ReadCertificate returns the commit certificate of the block at sequence, or storage.ErrNotFound.
func (r *Reader) ReadCertificate(sequence protocol.Sequence) (*protocol.Certificate, error) {
	var stored optionalCertificate
	if err := r.readPart(sequence, partCertificate, &stored); err != nil {
		return nil, err
	}
	if stored.certificate == nil {
		return nil, fmt.Errorf("certificate of sequence %d: %w", sequence, storage.ErrNotFound)
	}
	return stored.certificate, nil
}

func (r *Reader) findFile(sequence protocol.Sequence) (index int, found bool) {
	index = sort.Search(len(r.files), func(index int) bool { return r.files[index].Last >= sequence })
	return index, index < len(r.files) && r.files[index].First <= sequence
}

func (r *Reader) hasSequence(sequence protocol.Sequence) bool {
	_, found := r.findFile(sequence)
	return found
}

func (r *Reader) readPart(sequence protocol.Sequence, kind part, value protocol.Codable) error {
	index, found := r.findFile(sequence)
	if !found {
		return fmt.Errorf("sequence %d is in no archive file: %w", sequence, storage.ErrNotFound)
	}
	name := r.files[index].GetFileName()
	file, err := r.fileSystem.OpenReader(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = r.checkHeader(file); err == nil {
		err = readFilePart(file, r.files[index], sequence, kind, value)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, protocol.ErrMalformed) {
		err = fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	if err != nil {
		return fmt.Errorf("archive file %s, sequence %d: %w", name, sequence, err)
	}
	return nil
}

func (r *Reader) checkHeader(file storage.File) error {
	var header fileHeader
	if err := readValue(file, 0, uint64(fileHeaderSize), 0, &header); err != nil {
		return err
	}
	if header != newFileHeader(r.clusterID) {
		return fmt.Errorf("file has version %d and cluster %s, expected version %d and cluster %s",
			header.version, header.clusterID, formatVersion, r.clusterID)
	}
	return nil
}

func readFilePart(file storage.File, held FileRange, sequence protocol.Sequence, kind part, value protocol.Codable) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	// The offsets are located from the end of the file.
	laterBlockCount := min(uint64(held.Last-sequence), uint64(size))
	position := size - (int64(laterBlockCount+1)*int64(partCount)-int64(kind)+1)*offsetSize
	if position < 0 {
		return io.EOF
	}
	var offsets [2 * offsetSize]byte
	if _, err := file.ReadAt(offsets[:], position); err != nil {
		return err
	}
	start, end := binary.BigEndian.Uint64(offsets[:]), binary.BigEndian.Uint64(offsets[offsetSize:])
	if start > end || end > uint64(size) || end-start > maxPartSize {
		return fmt.Errorf("%w: part has offsets %d..%d in a file of %d bytes", storage.ErrDamaged, start, end, size)
	}
	return readValue(file, start, end, getPartSeed(sequence, kind), value)
}

func readValue(file storage.File, start, end uint64, seed uint32, value protocol.Codable) error {
	data := make([]byte, end-start)
	if _, err := file.ReadAt(data, int64(start)); err != nil {
		return err
	}
	content, isValid := storage.CutChecksum(seed, data)
	if !isValid {
		return fmt.Errorf("%w: invalid checksum at offset %d", storage.ErrDamaged, start)
	}
	return protocol.Decode(content, value)
}
