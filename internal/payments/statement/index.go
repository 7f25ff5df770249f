package statement

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sort"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
)

// The index is a directory of segments, each named after its first block. A segment is a list of frames by
// ascending sequence. A frame is the size of an encoded extract (4 bytes), a checksum that also covers the
// cluster and the member (8 bytes), and the extract. The name of the directory holds the version.
const (
	indexDirectoryName = "statement-index.v2"
	frameHeaderSize    = 4 + 8
	maxExtractSize     = 32 << 20
	// mergedEntryCount is the number of entries up to which a reader joins consecutive extracts.
	mergedEntryCount = 8192
)

// extract holds what the blocks first through last settled for one member.
type extract struct {
	first, last protocol.Sequence
	// The result chains before and after those blocks show whether the replica executed them as the cluster did.
	chainBefore, chainAfter protocol.Hash
	entries                 []query.Entry
}

// Code implements protocol.Codable.
func (e *extract) Code(c *protocol.Codec) {
	protocol.Uint64(c, &e.first)
	protocol.Uint64(c, &e.last)
	c.Fixed(e.chainBefore[:])
	c.Fixed(e.chainAfter[:])
	protocol.List(c, &e.entries, maxExtractSize/query.ItemOverhead)
}

// Index holds one member's entries, so that a reader skips those of other members. Blocks that it does not
// cover are read from history, so a missing or damaged part costs only time.
type Index struct {
	directory string
	clusterID protocol.Hash
	member    protocol.MemberID
}

// NewIndex returns the index in directory. It need not exist.
func NewIndex(directory *config.Directory) Index {
	return Index{filepath.Join(directory.GetDataPath(), indexDirectoryName), directory.Cluster.ToProtocol().ClusterID, protocol.MemberID(directory.Self.ID)}
}

// NewEmptyIndex returns an index of member that covers no block.
func NewEmptyIndex(member protocol.MemberID) Index { return Index{member: member} }

func formatSegmentName(first protocol.Sequence) string { return fmt.Sprintf("%020d", first) }

func (x Index) computeChecksum(encoded []byte) uint64 {
	return xxhash.Sum64(encoded) ^ xxhash.Sum64(binary.BigEndian.AppendUint16(x.clusterID[:], uint16(x.member)))
}

func (x Index) encodeFrame(stored *extract) []byte {
	frame := protocol.Append(make([]byte, frameHeaderSize), stored)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	binary.BigEndian.PutUint64(frame[4:], x.computeChecksum(frame[frameHeaderSize:]))
	return frame
}

// readFrame returns nil at the end of input, and for a frame that is unreadable or damaged.
func (x Index) readFrame(input io.Reader) *extract {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); err != nil || binary.BigEndian.Uint32(header[:]) > maxExtractSize {
		return nil
	}
	encoded, decoded := make([]byte, binary.BigEndian.Uint32(header[:])), &extract{}
	if _, err := io.ReadFull(input, encoded); err != nil || x.computeChecksum(encoded) != binary.BigEndian.Uint64(header[4:]) || protocol.Decode(encoded, decoded) != nil {
		return nil
	}
	return decoded
}

// readSegment reports whether yield accepted every extract before the end of the segment, or before its damage.
func (x Index) readSegment(name string, yield func(*extract) bool) bool {
	file, err := os.Open(filepath.Join(x.directory, name))
	if err != nil {
		return true
	}
	defer file.Close()
	for input := bufio.NewReaderSize(file, bufferSize); ; {
		if next := x.readFrame(input); next == nil || !yield(next) {
			return next == nil
		}
	}
}

// listExtracts iterates over the extracts that have any of the blocks first through last. They may overlap.
func (x Index) listExtracts(first, last protocol.Sequence) iter.Seq[*extract] {
	return func(yield func(*extract) bool) {
		segments, _ := os.ReadDir(x.directory) // What it does not list is read from history.
		start := sort.Search(len(segments), func(index int) bool { return segments[index].Name() > formatSegmentName(first) })
		var merged *extract
		addExtract := func(next *extract) bool {
			switch {
			case next.last < first || next.first > last:
			case merged != nil && merged.chainAfter == next.chainBefore && len(merged.entries) < mergedEntryCount:
				merged.last, merged.chainAfter, merged.entries = next.last, next.chainAfter, append(merged.entries, next.entries...)
			case merged != nil && !yield(merged):
				merged = nil
				return false
			default:
				merged = next
			}
			return next.last < last
		}
		for _, segment := range segments[max(start-1, 0):] {
			if !x.readSegment(segment.Name(), addExtract) {
				break
			}
		}
		if merged != nil {
			yield(merged)
		}
	}
}
