// Package archive reads and writes archive files: runs of committed blocks with their results, which
// belong to no replica and can be verified with the cluster file alone. A replica trusts no file. It
// verifies each against its own history once, and from then on checks every read against a hash in its catalog.
package archive

import (
	"fmt"
	"path/filepath"
	"sort"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// A file is named FIRST-LAST.archive after its sequences. Format 2 holds, in this order:
//
//	a fileHeader and its checksum
//	one frame with the epoch proofs from genesis
//	the frames of each group; see group.go
//	the table and its checksum
//	the size of the previous item, as a big-endian 32-bit integer
//
// A frame is compressed with Zstandard. The table holds the SHA-256 hash of each, so the hash of the table
// covers the whole file. format1.go describes format 1.
const (
	fileNameFormat = "%020d-%020d.archive"
	fileMagic      = "viewsync archive"
	formatVersion  = 2
	checksumSize   = 4
	fileHeaderSize = len(fileMagic) + 4 + len(protocol.Hash{}) + checksumSize
	trailerSize    = 4

	// groupSize is the uncompressed size at which a group ends.
	groupSize = 4 << 20
	// maxGroupSize leaves room for the largest block with the largest results.
	maxGroupSize = 32 << 20
	maxTableSize = 16 << 20
	maxGroups    = 1 << 16
)

// GetPath returns the default archive directory of a replica directory. It is outside data/, so that it
// can be a link to another disk and survives the replacement of data/.
func GetPath(replicaPath string) string { return filepath.Join(replicaPath, "archive") }

// Block is what a file holds for one sequence.
type Block struct {
	protocol.ExecutedBlock
	// Certificate is a commit certificate, or nil.
	Certificate *protocol.Certificate
}

// FileRange is the run of sequences in one file.
type FileRange struct{ First, Last protocol.Sequence }

// GetFileName returns the name of the file that holds the range.
func (r FileRange) GetFileName() string { return fmt.Sprintf(fileNameFormat, r.First, r.Last) }

// ToRanges returns the sequences of the file.
func (r FileRange) ToRanges() storage.Ranges { return storage.NewRange(r.First, r.Last) }

func parseFileName(name string) (parsed FileRange, isValid bool) {
	const maxSequence = 1 << 62
	_, err := fmt.Sscanf(name, "%d-%d", &parsed.First, &parsed.Last)
	return parsed, err == nil && parsed.First >= 1 && parsed.First <= parsed.Last && parsed.Last <= maxSequence && parsed.GetFileName() == name
}

type fileHeader struct {
	magic     [len(fileMagic)]byte
	version   uint32
	clusterID protocol.Hash
}

func newFileHeader(version uint32, clusterID protocol.Hash) fileHeader {
	return fileHeader{[len(fileMagic)]byte([]byte(fileMagic)), version, clusterID}
}

// Code implements protocol.Codable.
func (h *fileHeader) Code(c *protocol.Codec) {
	c.Fixed(h.magic[:])
	protocol.Uint32(c, &h.version)
	c.Fixed(h.clusterID[:])
}

// frame describes a run of bytes in a file.
type frame struct {
	// member is unused in the first frame of a group, and in that of the epoch proofs.
	member        protocol.MemberID
	size, rawSize uint32
	hash          protocol.Hash
}

// Code implements protocol.Codable.
func (f *frame) Code(c *protocol.Codec) {
	protocol.Uint16(c, &f.member)
	protocol.Uint32(c, &f.size)
	protocol.Uint32(c, &f.rawSize)
	c.Fixed(f.hash[:])
}

// group describes the adjacent frames that hold the blocks first to last.
type group struct {
	first, last protocol.Sequence
	offset      int64
	frames      []frame
}

// Code implements protocol.Codable.
func (g *group) Code(c *protocol.Codec) {
	protocol.Uint64(c, &g.first)
	protocol.Uint64(c, &g.last)
	protocol.Uint64(c, &g.offset)
	protocol.List(c, &g.frames, protocol.MaxReplicas+2)
	var size int64
	for _, next := range g.frames {
		size += int64(max(next.size, next.rawSize))
	}
	const maxOffset = 1 << 50
	if c.IsDecoding() && (len(g.frames) == 0 || size > maxGroupSize || g.offset < 0 || g.offset > maxOffset) {
		c.Fail("group at offset %d has %d frames of %d bytes, expected at most %d bytes", g.offset, len(g.frames), size, maxGroupSize)
	}
}

// table locates everything in a file.
type table struct {
	version uint32
	// proofs has one frame and no blocks. It is nil in format 1.
	proofs *group
	groups []group
}

// Code implements protocol.Codable.
func (t *table) Code(c *protocol.Codec) {
	protocol.Uint32(c, &t.version)
	protocol.Optional(c, &t.proofs)
	protocol.List(c, &t.groups, maxGroups)
}

// validate checks that the groups hold exactly the sequences of name.
func (t *table) validate(name FileRange) error {
	last := name.First - 1
	for _, next := range t.groups {
		if next.first != last+1 || next.last < next.first || next.last > name.Last {
			return fmt.Errorf("%w: a group holds blocks %d to %d after block %d", storage.ErrDamaged, next.first, next.last, last)
		}
		last = next.last
	}
	if last != name.Last {
		return fmt.Errorf("%w: the groups end at block %d, expected %d", storage.ErrDamaged, last, name.Last)
	}
	return nil
}

// findGroup returns the group that holds sequence, which is in the file.
func (t *table) findGroup(sequence protocol.Sequence) *group {
	return &t.groups[sort.Search(len(t.groups), func(index int) bool { return t.groups[index].last >= sequence })]
}

// codeFunc makes a function a protocol.Codable.
type codeFunc func(*protocol.Codec)

// Code implements protocol.Codable.
func (f codeFunc) Code(c *protocol.Codec) { f(c) }

func codeProofs(proofs *[]*protocol.EpochProof) codeFunc {
	return func(c *protocol.Codec) { protocol.PointerList(c, proofs, maxGroups) }
}
