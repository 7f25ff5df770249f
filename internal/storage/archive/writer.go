package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/support/pipeline"
)

// compressor reuses its *zstd.Encoder values for the groups of one file.
type compressor struct{ encoders sync.Pool }

func newEncoder() any {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), // The options are valid.
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(groupSize))
	return encoder
}

// compressedGroup is a group without an offset, and its bytes.
type compressedGroup struct {
	group
	data []byte
}

func (c *compressor) compressFrames(frames []rawFrame) *compressedGroup {
	encoder := c.encoders.Get().(*zstd.Encoder)
	defer c.encoders.Put(encoder)
	result := &compressedGroup{}
	for _, raw := range frames {
		start := len(result.data)
		result.data = encoder.EncodeAll(raw.data, slices.Grow(result.data, len(raw.data)))
		stored := result.data[start:]
		result.frames = append(result.frames, frame{raw.member, uint32(len(stored)), uint32(len(raw.data)), sha256.Sum256(stored)})
	}
	return result
}

// compressBlocks keeps only the last certificate of the group, which proves the blocks before it too.
func (c *compressor) compressBlocks(blocks []*Block) (*compressedGroup, error) {
	isProven := false
	for index, block := range slices.Backward(blocks) {
		if isProven {
			blocks[index] = &Block{ExecutedBlock: block.ExecutedBlock}
		}
		isProven = isProven || block.Certificate != nil
	}
	frames, err := encodeGroup(blocks)
	if err != nil {
		return nil, err
	}
	result := c.compressFrames(frames)
	result.first, result.last = blocks[0].Block.Sequence, blocks[len(blocks)-1].Block.Sequence
	return result, nil
}

// readGroups passes the blocks of name to emit, a group at a time.
func readGroups(name FileRange, readBlock func(protocol.Sequence) (*Block, error), emit func([]*Block) error) error {
	var blocks []*Block
	size := 0
	for sequence := name.First; sequence <= name.Last; sequence++ {
		block, err := readBlock(sequence)
		if err != nil {
			return err
		}
		blocks = append(blocks, block)
		size += blockOverhead + len(protocol.Encode(block.Block)) + int(block.Block.PayloadSize()) + len(block.Results.Data)
		if size >= groupSize || sequence == name.Last {
			if err := emit(blocks); err != nil {
				return err
			}
			blocks, size = nil, 0
		}
	}
	return nil
}

// encodeFileHeader returns the first bytes of a file of this cluster.
func (a *Archive) encodeFileHeader() []byte {
	header := newFileHeader(formatVersion, a.clusterID)
	return storage.AppendChecksum(0, protocol.Encode(&header))
}

// WriteFile atomically and durably creates the file that holds the blocks of name. The file counts only
// after VerifyFile. The error matches fs.ErrExist if another replica has finished the file first. The caller
// holds the lock.
func (a *Archive) WriteFile(ctx context.Context, name FileRange, readBlock func(protocol.Sequence) (*Block, error)) error {
	if err := a.claimLocation(ctx); err != nil {
		return err
	}
	if service, isService := a.config.Objects.(remoteStore); isService {
		if err := service.CheckExclusivePut(ctx, exclusivePutProbeName); err != nil {
			return err
		}
	}
	return a.config.Objects.Put(ctx, name.GetFileName(), func(output io.Writer) error {
		if _, err := output.Write(a.encodeFileHeader()); err != nil {
			return err
		}
		var groups []group
		offset := int64(fileHeaderSize)
		writeGroup := func(next *compressedGroup) error {
			next.offset, offset = offset, offset+int64(len(next.data))
			groups = append(groups, next.group)
			_, err := output.Write(next.data)
			return err
		}
		c := &compressor{sync.Pool{New: newEncoder}}
		proofs := a.config.GetEpochs().ListProofs(0)
		if err := writeGroup(c.compressFrames([]rawFrame{{data: protocol.Encode(codeProofs(&proofs))}})); err != nil {
			return err
		}
		err := pipeline.Map(ctx, a.config.ReadAheadGroups, func(_ context.Context, emit func([]*Block) error) error {
			return readGroups(name, readBlock, emit)
		}, c.compressBlocks, writeGroup)
		if err != nil {
			return err
		}
		encoded := storage.AppendChecksum(0, protocol.Encode(&table{version: formatVersion, proofs: &groups[0], groups: groups[1:]}))
		_, err = output.Write(binary.BigEndian.AppendUint32(encoded, uint32(len(encoded))))
		return err
	})
}
