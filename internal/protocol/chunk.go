package protocol

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"mirova.example/viewsync/application"
)

const (
	// trackedFlag is set in the encoded size of a tracked chunk. No chunk of protocol version 1 has it.
	trackedFlag = 1 << 31
	// treeFanout is the number of segments under one inner node.
	treeFanout = 16
)

// ChunkRef names a snapshot chunk.
type ChunkRef struct {
	// Hash is the root of the chunk's ChunkTree if IsTracked is set, and otherwise its SHA-256 hash.
	Hash      Hash
	Size      uint32
	IsTracked bool
}

// NewChunkRef hashes a chunk.
func NewChunkRef(data []byte, isTracked bool) ChunkRef {
	if isTracked {
		return NewChunkTree(data).GetRef()
	}
	return ChunkRef{Hash: sha256.Sum256(data), Size: uint32(len(data))}
}

// Matches reports whether data is the chunk.
func (r *ChunkRef) Matches(data []byte) bool { return NewChunkRef(data, r.IsTracked) == *r }

// Code implements Codable.
func (r *ChunkRef) Code(c *Codec) {
	c.Fixed(r.Hash[:])
	size := r.Size
	if r.IsTracked {
		size |= trackedFlag
	}
	if Uint32(c, &size); c.IsDecoding() {
		r.Size, r.IsTracked = size&^trackedFlag, size&trackedFlag != 0
	}
}

// SumChunkSizes returns the size of chunks in bytes.
func SumChunkSizes(chunks []ChunkRef) (size uint64) {
	for _, chunk := range chunks {
		size += uint64(chunk.Size)
	}
	return size
}

// ChunkTree is the Merkle tree of a tracked chunk. A leaf is the SHA-256 hash of a segment, and an inner node
// that of treeFanout leaves. The root is the SHA-512/256 hash of the inner nodes and the size, which fixes the
// shape. The other function keeps a root from being the hash of any untracked chunk.
type ChunkTree struct {
	size          int
	leaves, nodes []byte
}

// NewChunkTree hashes all of data.
func NewChunkTree(data []byte) *ChunkTree {
	leaves := hashParts(data, application.SegmentSize)
	return &ChunkTree{size: len(data), leaves: leaves, nodes: hashParts(leaves, treeFanout*sha256.Size)}
}

func hashParts(data []byte, partSize int) []byte {
	hashes := make([]byte, (len(data)+partSize-1)/partSize*sha256.Size)
	for index := range len(hashes) / sha256.Size {
		hashPart(hashes, data, partSize, index)
	}
	return hashes
}

func hashPart(hashes, data []byte, partSize, index int) {
	*(*Hash)(hashes[index*sha256.Size:]) = sha256.Sum256(data[index*partSize : min((index+1)*partSize, len(data))])
}

// Size returns the size of the chunk in bytes.
func (t *ChunkTree) Size() int { return t.size }

// UpdateSegments hashes again the ascending segments of data, which has the same size as before. It reads no
// other part of data.
func (t *ChunkTree) UpdateSegments(data []byte, segments []int) {
	for position, segment := range segments {
		hashPart(t.leaves, data, application.SegmentSize, segment)
		if node := segment / treeFanout; position+1 == len(segments) || segments[position+1]/treeFanout != node {
			hashPart(t.nodes, t.leaves, treeFanout*sha256.Size, node)
		}
	}
}

// GetRef returns the name of the chunk.
func (t *ChunkTree) GetRef() ChunkRef {
	root := sha512.Sum512_256(binary.BigEndian.AppendUint32(slices.Clip(t.nodes), uint32(t.size)))
	return ChunkRef{Hash: root, Size: uint32(t.size), IsTracked: true}
}
