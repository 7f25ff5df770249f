package statement

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
)

// The index has a directory for each partition, with segment files that are named after their first block. A
// segment counts only up to the first block of the next. The name of the index directory holds the version.
const (
	indexDirectoryName         = "statement-index.v3"
	previousIndexDirectoryName = "statement-index.v2"
	// logToPartitionRatio divides the size limit of the log to give that of a partition.
	logToPartitionRatio = 8
)

// The partitions of a member's payments.
const (
	// incomingPartition has those that settled into an account of the member.
	incomingPartition = iota
	// outgoingPartition has all others that the member sent, and the defundings of its accounts.
	outgoingPartition
	partitionCount
)

var partitionNames = [partitionCount]string{"incoming", "outgoing"}

// Index holds the payments that one member sent or received, so that a reader skips those of other members. It is
// a cache: blocks that it lacks are read from history, so a missing, damaged or altered part costs only time.
// Several processes may read and write it at once.
type Index struct {
	// directory is empty if the index has no files.
	directory string
	// keyDirectory holds the member's keys.
	keyDirectory string
	clusterID    protocol.Hash
	member       protocol.MemberID
	// writer is nil if the index is only read.
	writer *indexWriter
}

// NewIndex returns the index in directory, for reading. It need not exist.
func NewIndex(directory *config.Directory) Index {
	return Index{
		directory: filepath.Join(directory.GetDataPath(), indexDirectoryName), keyDirectory: directory.Path,
		clusterID: directory.Cluster.ToProtocol().ClusterID, member: protocol.MemberID(directory.Self.ID),
	}
}

// NewWritableIndex is NewIndex for a server: the index stores what its readers take from history. It reports
// failed writes to registry.
func NewWritableIndex(directory *config.Directory, registry *health.Registry) Index {
	index := NewIndex(directory)
	index.writer = &indexWriter{
		sizeLimit:   directory.Settings.History.GetKeepBytes() / logToPartitionRatio,
		logPath:     directory.GetStorePath(),
		reportWrite: registry.Register("statement_index_unwritable", health.Warning, 0).Report,
	}
	return index
}

// NewEmptyIndex returns an index of member that covers no block, so that all its entries are read from history.
func NewEmptyIndex(member protocol.MemberID) Index { return Index{member: member} }

// readSecret returns the key that authenticates segments: the gateway key or, in a directory that runs no gateway, the
// client key. It reads the file each time, so that all processes move to a new key at once.
func (x Index) readSecret() ([]byte, error) {
	store := config.KeyStore{Directory: x.keyDirectory}
	secret, err := store.ReadSecret(filepath.Join(x.keyDirectory, config.GatewayKeyFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return store.ReadSecret(filepath.Join(x.keyDirectory, config.ClientKeyFileName))
	}
	return secret, err
}

// partition is one partition of an index.
type partition struct {
	Index
	number int
}

func (p partition) getPath() string { return filepath.Join(p.directory, partitionNames[p.number]) }

func (p partition) getSegmentPath(first protocol.Sequence) string {
	return filepath.Join(p.getPath(), fmt.Sprintf("%020d", first))
}

// listSegments returns the first block of each segment, in ascending order.
func (p partition) listSegments() (firstBlocks []protocol.Sequence, err error) {
	files, err := os.ReadDir(p.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if first, err := strconv.ParseUint(file.Name(), 10, 63); err == nil && first > 0 {
			firstBlocks = append(firstBlocks, protocol.Sequence(first))
		}
	}
	return firstBlocks, err
}

// findSegment returns the last segment that begins at or before sequence, or one without frames if there is none.
func (p partition) findSegment(sequence protocol.Sequence) (*segment, error) {
	found, err := p.locateSegment(sequence)
	if err != nil || found.first == 0 {
		return found, err
	}
	return found, found.readTable()
}

// locateSegment is findSegment without the frames.
func (p partition) locateSegment(sequence protocol.Sequence) (*segment, error) {
	found := &segment{partition: p, limit: math.MaxInt64}
	if p.directory == "" {
		return found, nil
	}
	secret, err := p.readSecret()
	if err != nil {
		return found, err
	}
	found.mac = hmac.New(sha256.New, secret)
	firstBlocks, err := p.listSegments()
	nextIndex, _ := slices.BinarySearch(firstBlocks, sequence+1)
	if nextIndex < len(firstBlocks) {
		found.limit = firstBlocks[nextIndex] - 1
	}
	if err != nil || nextIndex == 0 {
		return found, err
	}
	found.first = firstBlocks[nextIndex-1]
	return found, nil
}

// blockRange is the blocks first through last.
type blockRange struct{ first, last protocol.Sequence }

func (b blockRange) contains(sequence protocol.Sequence) bool {
	return b.first <= sequence && sequence <= b.last
}

// findGap returns the first run of blocks within blocks that some partition lacks.
func (x Index) findGap(blocks blockRange) (gap blockRange, found bool, err error) {
	for next := blocks.first; next <= blocks.last; {
		coveredLast := blocks.last
		for number := range partitionCount {
			current, err := partition{x, number}.findSegment(next)
			if err != nil || current.getLastBlock() < next {
				return blockRange{next, min(current.limit, blocks.last)}, true, err
			}
			coveredLast = min(coveredLast, current.getLastBlock())
		}
		next = coveredLast + 1
	}
	return blockRange{}, false, nil
}
