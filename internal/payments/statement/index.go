package statement

import (
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"sort"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

// The index file is a list of gaps by ascending sequence. A record is a gap's first and last sequence, and a
// checksum that also covers the cluster and the member, as big-endian 64-bit integers. The file name holds the version.
const (
	indexFileName = "statement-index.v1"
	recordSize    = 24
)

// gap is a run of blocks that book nothing for the member.
type gap struct{ first, last protocol.Sequence }

// Index lets one member's statements skip the blocks of other members. It records what can be skipped, so a
// missing or damaged record costs only time.
type Index struct {
	path      string
	clusterID protocol.Hash
	member    protocol.MemberID
}

// NewIndex returns the index in directory. Its file need not exist.
func NewIndex(directory *config.Directory) Index {
	return Index{filepath.Join(directory.Path, config.DataDirectoryName, indexFileName), directory.Cluster.ToProtocol().ClusterID, protocol.MemberID(directory.Self.ID)}
}

func (x Index) encodeGap(skipped gap) [recordSize]byte {
	order := binary.BigEndian
	record := order.AppendUint64(order.AppendUint64(make([]byte, 0, 64), uint64(skipped.first)), uint64(skipped.last))
	checksum := xxhash.Sum64(order.AppendUint16(append(record, x.clusterID[:]...), uint16(x.member)))
	return [recordSize]byte(order.AppendUint64(record, checksum))
}

// readGap returns the zero gap if the record at recordIndex is unreadable or damaged.
func (x Index) readGap(file *os.File, recordIndex int) gap {
	var record [recordSize]byte
	_, err := file.ReadAt(record[:], int64(recordIndex)*recordSize)
	decoded := gap{protocol.Sequence(binary.BigEndian.Uint64(record[:])), protocol.Sequence(binary.BigEndian.Uint64(record[8:]))}
	if err != nil || x.encodeGap(decoded) != record {
		return gap{}
	}
	return decoded
}

func (x Index) openFile(flags int) (file *os.File, recordCount int, err error) {
	if file, err = os.OpenFile(x.path, flags, 0o600); err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, int(info.Size() / recordSize), nil
}

// listRanges iterates over the runs of blocks from first through last that are in no gap.
func (x Index) listRanges(first, last protocol.Sequence) iter.Seq2[protocol.Sequence, protocol.Sequence] {
	return func(yield func(first, last protocol.Sequence) bool) {
		file, recordCount, err := x.openFile(os.O_RDONLY)
		if err == nil {
			defer file.Close()
		}
		next := first
		recordIndex := sort.Search(recordCount, func(index int) bool { return x.readGap(file, index).last >= first })
		for ; recordIndex < recordCount && next <= last; recordIndex++ {
			skipped := x.readGap(file, recordIndex)
			if skipped.first > next && !yield(next, min(skipped.first-1, last)) {
				return
			}
			next = max(next, skipped.last+1)
		}
		if next <= last {
			yield(next, last)
		}
	}
}
