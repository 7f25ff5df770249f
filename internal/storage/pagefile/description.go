// Package pagefile verifies append-only files against SHA-256 hashes, each page at every read, and
// downloads the pages that are missing or damaged.
//
// A file is divided into pages, and its pages into extents. The hash of an extent is that of the
// concatenated hashes of its pages. Only a Description, which lists the extents' hashes, must come from a
// trusted source. The hashes of the pages are cached in a hash file, which is neither synced nor trusted.
// The hashes of new bytes are computed from memory. See journal/gateway-checkpoints.md.
package pagefile

import (
	"crypto/sha256"
	"math"
	"math/bits"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// PageSize is in bytes.
	PageSize       = 16 << 10
	maxExtentPages = 4096
	// MaxExtentSize is in bytes. Only the extents after a file's last multiple of it change when the file grows.
	MaxExtentSize = maxExtentPages * PageSize

	hashSize = sha256.Size
)

// Extent is a range of a file: a power of two of whole pages, or the last page if that is partial.
type Extent struct {
	Offset, Size int64
	Hash         protocol.Hash
}

func (e *Extent) getEnd() int64 { return e.Offset + e.Size }

func countPages(size int64) int64 { return (size + PageSize - 1) / PageSize }

// getHashOffset returns where a list of page hashes has that of the page at offset.
func getHashOffset(offset int64) int64 { return offset / PageSize * hashSize }

// selectHashes returns the part of a list of page hashes for the size bytes at offset, which begins a page.
func selectHashes(hashes []byte, offset, size int64) []byte {
	return hashes[getHashOffset(offset):][:countPages(size)*hashSize]
}

func countExtents(size int64) int64 {
	return size/MaxExtentSize + int64(bits.OnesCount64(uint64(size%MaxExtentSize/PageSize))) + min(size%PageSize, 1)
}

// Description identifies the first Size bytes of a file. It is immutable.
type Description struct {
	Size   int64
	hashes []protocol.Hash
}

// Code implements protocol.Codable.
func (d *Description) Code(c *protocol.Codec) {
	protocol.Uint64(c, &d.Size)
	protocol.ListFunc(c, &d.hashes, math.MaxInt32, func(hash *protocol.Hash) { c.Fixed(hash[:]) })
	if c.IsDecoding() && (d.Size < 0 || countExtents(d.Size) != int64(len(d.hashes))) {
		c.Fail("a file of %d bytes has %d extents", d.Size, len(d.hashes))
	}
}

// splitFile returns extents without hashes. Each is the largest that fits, so a byte of a growing file is in
// at most 14 different extents over time.
func splitFile(size int64) (extents []Extent) {
	for offset := int64(0); offset < size; offset = extents[len(extents)-1].getEnd() {
		extentSize := min(size-offset, MaxExtentSize)
		if extentSize > PageSize {
			extentSize = 1 << (bits.Len64(uint64(extentSize)) - 1)
		}
		extents = append(extents, Extent{Offset: offset, Size: extentSize})
	}
	return extents
}

// ListExtents returns the extents in order of offset.
func (d Description) ListExtents() []Extent {
	extents := splitFile(d.Size)
	for index := range extents {
		extents[index].Hash = d.hashes[index]
	}
	return extents
}

func appendPageHashes(hashes, data []byte) []byte {
	for page := range slices.Chunk(data, PageSize) {
		hash := sha256.Sum256(page)
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}
