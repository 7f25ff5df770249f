package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// decoder writes no more than the capacity of its output. Its options are valid.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))

// ErrFileChanged means that a file is well-formed, but is not the one that was verified under its name.
var ErrFileChanged = fmt.Errorf("%w: the file has changed since it was verified", storage.ErrDamaged)

// file reads one archive file. What it returns matches the hashes in table, whatever the object holds by then.
type file struct {
	objects ObjectStore
	name    FileRange
	table   *table
	// lacksHashes is true if table is that of a format 1 file that has not been verified.
	lacksHashes bool
}

// openFile takes the table from the file itself, so the result deserves no trust.
func openFile(ctx context.Context, objects ObjectStore, clusterID protocol.Hash, name FileRange) (*file, error) {
	f := &file{objects: objects, name: name}
	size, err := getObjectSize(ctx, objects, name.GetFileName())
	if err != nil {
		return nil, err
	}
	if size < int64(fileHeaderSize) {
		return nil, fmt.Errorf("%w: file has %d bytes, expected at least %d", storage.ErrDamaged, size, fileHeaderSize)
	}
	var header fileHeader
	if err := f.readValue(ctx, 0, int64(fileHeaderSize), &header); err != nil {
		return nil, err
	}
	switch header {
	case newFileHeader(format1Version, clusterID):
		f.lacksHashes = true
		f.table, err = f.readFormat1Table(ctx, size)
	case newFileHeader(formatVersion, clusterID):
		f.table, err = f.readTable(ctx, size)
	default:
		err = fmt.Errorf("%w: file has version %d and cluster %s, expected at most version %d and cluster %s",
			storage.ErrDamaged, header.version, header.clusterID, formatVersion, clusterID)
	}
	return f, err
}

// checkTable checks that a new reader of the object would find f.table and the epoch proofs. The table of a
// format 1 file is in the catalog.
func (f *file) checkTable(ctx context.Context, clusterID protocol.Hash) error {
	current, err := openFile(ctx, f.objects, clusterID, f.name)
	if err != nil || f.table.version == format1Version && current.table.version == format1Version {
		return err
	}
	if !bytes.Equal(protocol.Encode(current.table), protocol.Encode(f.table)) {
		return ErrFileChanged
	}
	_, err = f.readEpochProofs(ctx)
	return err
}

func (f *file) readTable(ctx context.Context, fileSize int64) (*table, error) {
	var trailer [trailerSize]byte
	if err := f.objects.ReadAt(ctx, f.name.GetFileName(), trailer[:], max(0, fileSize-trailerSize)); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(trailer[:]))
	if size > min(maxTableSize, fileSize-trailerSize) {
		return nil, fmt.Errorf("%w: table has %d bytes in a file of %d bytes", storage.ErrDamaged, size, fileSize)
	}
	decoded := &table{}
	if err := f.readValue(ctx, fileSize-trailerSize-size, size, decoded); err != nil {
		return nil, err
	}
	if decoded.version != formatVersion {
		return nil, fmt.Errorf("%w: table has version %d, expected %d", storage.ErrDamaged, decoded.version, formatVersion)
	}
	return decoded, decoded.validate(f.name)
}

func (f *file) readValue(ctx context.Context, offset, size int64, value protocol.Codable) error {
	data := make([]byte, size)
	if err := f.objects.ReadAt(ctx, f.name.GetFileName(), data, offset); err != nil {
		return err
	}
	content, isValid := storage.CutChecksum(0, data)
	if !isValid {
		return fmt.Errorf("%w: invalid checksum at offset %d", storage.ErrDamaged, offset)
	}
	return protocol.Decode(content, value)
}

// readStoredFrames returns the frames of a group as the file holds them, with one read.
func (f *file) readStoredFrames(ctx context.Context, at *group) ([]rawFrame, error) {
	size := 0
	for _, next := range at.frames {
		size += int(next.size)
	}
	data := make([]byte, size)
	if err := f.objects.ReadAt(ctx, f.name.GetFileName(), data, at.offset); err != nil {
		return nil, err
	}
	frames := make([]rawFrame, len(at.frames))
	for index, next := range at.frames {
		content := data[:next.size]
		if data = data[next.size:]; !f.lacksHashes && sha256.Sum256(content) != next.hash {
			return nil, fmt.Errorf("%w: invalid hash in the group at offset %d", storage.ErrDamaged, at.offset)
		}
		frames[index] = rawFrame{next.member, content}
	}
	return frames, nil
}

// readFrames returns the decompressed frames of a group.
func (f *file) readFrames(ctx context.Context, at *group) ([]rawFrame, error) {
	frames, err := f.readStoredFrames(ctx, at)
	if err != nil || f.table.version == format1Version {
		return frames, err
	}
	for index, next := range at.frames {
		if frames[index].data, err = decoder.DecodeAll(frames[index].data, make([]byte, 0, next.rawSize)); err != nil {
			return nil, fmt.Errorf("%w: group at offset %d: %w", storage.ErrDamaged, at.offset, err)
		}
	}
	return frames, nil
}

// readGroup returns the blocks of a group, and the frames from which it decoded them.
func (f *file) readGroup(ctx context.Context, at *group) (blocks []*Block, frames []rawFrame, err error) {
	if frames, err = f.readFrames(ctx, at); err != nil {
		return nil, nil, err
	}
	if f.table.version == format1Version {
		blocks, err = decodeFormat1Group(frames[0].data, at)
	} else {
		blocks, err = decodeGroup(frames)
	}
	if err == nil && protocol.Sequence(len(blocks)) != at.last-at.first+1 {
		err = fmt.Errorf("%w: the group of blocks %d to %d holds %d blocks", storage.ErrDamaged, at.first, at.last, len(blocks))
	}
	return blocks, frames, err
}

// readMemberBlocks returns the blocks of a group in which member executed something. It needs format 2.
func (f *file) readMemberBlocks(ctx context.Context, at *group, member protocol.MemberID) (blocks []protocol.MemberBlock, err error) {
	offset := at.offset
	for index, next := range at.frames {
		if index > 0 && next.member == member {
			frames, err := f.readFrames(ctx, &group{offset: offset, frames: []frame{next}})
			if err == nil {
				err = protocol.Decode(frames[0].data, codeMemberBlocks(&blocks))
			}
			return blocks, err
		}
		offset += int64(next.size)
	}
	return nil, nil
}

func (f *file) readEpochProofs(ctx context.Context) (proofs []*protocol.EpochProof, err error) {
	if f.table.proofs == nil {
		return nil, nil
	}
	frames, err := f.readFrames(ctx, f.table.proofs)
	if err == nil {
		err = protocol.Decode(frames[0].data, codeProofs(&proofs))
	}
	return proofs, err
}

// wrapFileError names the file in err. A defect of the file's content then matches storage.ErrDamaged.
func wrapFileError(name FileRange, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, protocol.ErrMalformed) {
		err = fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	return fmt.Errorf("archive file %s: %w", name.GetFileName(), err)
}
