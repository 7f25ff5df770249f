package archive

import (
	"context"
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// A file of format 1 holds a fileHeader, then three parts for each sequence: the block, its results and an
// optional certificate. The offset of each part and of the end of the last one follow, as big-endian 64-bit
// integers. The header and each part end in a checksum. That of a part is seeded with its sequence and index.
//
// The file has no table. A reader makes one up, in which each group is one uncompressed frame.
const (
	format1Version    = 1
	format1PartCount  = 3
	format1OffsetSize = 8
	format1GroupSize  = 256 << 10
)

// readFormat1Table returns a table whose frames have no hash yet.
func (f *file) readFormat1Table(ctx context.Context, fileSize int64) (*table, error) {
	const stride = format1PartCount * format1OffsetSize
	const maxOffsetsSize = 256 << 20 // A file of 1 GiB of empty blocks has less.
	blockCount := uint64(f.name.Last-f.name.First) + 1
	if blockCount > uint64(min(fileSize-format1OffsetSize, maxOffsetsSize))/stride {
		return nil, fmt.Errorf("%w: %d bytes cannot hold %d blocks", storage.ErrDamaged, fileSize, blockCount)
	}
	offsets := make([]byte, blockCount*stride+format1OffsetSize)
	if err := f.objects.ReadAt(ctx, f.name.GetFileName(), offsets, fileSize-int64(len(offsets))); err != nil {
		return nil, err
	}
	getOffset := func(sequence protocol.Sequence) uint64 {
		return binary.BigEndian.Uint64(offsets[(sequence-f.name.First)*stride:])
	}
	result := &table{version: format1Version}
	for first, last := f.name.First, f.name.First; last <= f.name.Last; last++ {
		start, end := getOffset(first), getOffset(last+1)
		if start >= end || end > uint64(fileSize) || end-start > maxGroupSize || len(result.groups) == maxGroups {
			return nil, fmt.Errorf("%w: blocks %d to %d have offsets %d..%d in a file of %d bytes", storage.ErrDamaged, first, last, start, end, fileSize)
		}
		if size := uint32(end - start); size >= format1GroupSize || last == f.name.Last {
			result.groups = append(result.groups, group{first, last, int64(start), []frame{{size: size, rawSize: size}}})
			first = last + 1
		}
	}
	return result, nil
}

func decodeFormat1Group(data []byte, at *group) (blocks []*Block, err error) {
	err = protocol.Decode(data, codeFunc(func(c *protocol.Codec) {
		var encoded []byte
		for sequence := at.first; sequence <= at.last && c.IsDecoding(); sequence++ {
			block := &Block{}
			codeCertificate := codeFunc(func(c *protocol.Codec) { protocol.Optional(c, &block.Certificate) })
			for index, part := range [format1PartCount]protocol.Codable{&block.FullBlock, &block.Results, codeCertificate} {
				var checksum [checksumSize]byte
				part.Code(c)
				if c.Fixed(checksum[:]); !c.IsDecoding() {
					return
				}
				encoded = append(protocol.Append(encoded[:0], part), checksum[:]...)
				if _, isValid := storage.CutChecksum(uint32(sequence)*format1PartCount+uint32(index), encoded); !isValid {
					c.Fail("block %d has an invalid checksum", sequence)
				}
			}
			blocks = append(blocks, block)
		}
	}))
	return blocks, err
}
