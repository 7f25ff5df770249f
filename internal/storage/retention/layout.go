package retention

import (
	"math/bits"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

const (
	// DefaultFileWeight is about the log space that one archive file replaces.
	DefaultFileWeight = 256 << 20
	// minFilesInLog is the least number of files' worth of history in a log at its size limit.
	minFilesInLog = 8
)

// layout divides history into files. It depends only on the chain, so replicas that share an archive give
// their files the same names and need no listing to find each other's.
type layout struct {
	fileWeight uint64
	// blockWeight exceeds what a block takes in the log apart from its payload: header, certificates and votes.
	blockWeight uint64
}

func newLayout(genesis *protocol.Committee, fileWeight uint64) layout {
	const baseWeight, memberWeight = 1024, 256
	return layout{fileWeight, baseWeight + memberWeight*uint64(genesis.MemberCount())}
}

// selectFileWeight returns a power of two, so that the layouts of different limits share boundaries.
func selectFileWeight(keepBytes int64) uint64 {
	return min(DefaultFileWeight, uint64(1)<<bits.Len64(uint64(keepBytes/minFilesInLog/2)))
}

// readWeight returns the weight of the history before and after the stored block at sequence.
func (l layout) readWeight(log *storage.Store, sequence protocol.Sequence) (before, after uint64, err error) {
	header, err := log.ReadHeader(sequence)
	if err != nil {
		return 0, 0, err
	}
	after = header.TotalBytes + uint64(sequence)*l.blockWeight
	return after - header.PayloadSize() - l.blockWeight, after, nil
}

// findFileEnd returns the last block of the file that holds first, or last if that comes earlier, and the
// weight at which the file is complete. The log holds the blocks first to last.
func (l layout) findFileEnd(log *storage.Store, first, last protocol.Sequence) (end protocol.Sequence, endWeight uint64, err error) {
	before, _, err := l.readWeight(log, first)
	endWeight = before - before%l.fileWeight + l.fileWeight
	for err == nil && first < last {
		var after uint64
		middle := first + (last-first)/2
		if _, after, err = l.readWeight(log, middle); after >= endWeight {
			last = middle
		} else {
			first = middle + 1
		}
	}
	return last, endWeight, err
}
