package statement

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/directorylock"
)

const (
	// freeSpaceToPartitionRatio divides the space that is free, or that a partition takes, to give a size limit of that
	// partition. So the index yields to data that cannot be recomputed.
	freeSpaceToPartitionRatio = 8
	// segmentsPerLimit divides the size limit of a partition to give that of a segment.
	segmentsPerLimit = 8
	// maxExpiredSize bounds the segments of a partition that precede the duplicate window, in a directory without a
	// replica. The disk of such a gateway therefore stops growing, as its outbox does.
	maxExpiredSize = 64 << 20
	// lockTimeout bounds the wait for another process, which may be paused.
	lockTimeout = 200 * time.Millisecond
)

// indexWriter is the state of one writer of an Index.
type indexWriter struct {
	// stalledCount is the number of running accesses that have exceeded stallTimeout.
	stalledCount atomic.Int32
	// sizeLimit is that of each partition in bytes, or 0 for none.
	sizeLimit int64
	// logPath exists if the directory has a replica.
	logPath     string
	reportWrite func(error)

	mutex sync.Mutex
	// segmentSizes holds the size at which a segment of each partition ends. It is 0 until the writer has created a
	// segment, so that it first appends to none that a power loss may have damaged.
	segmentSizes [partitionCount]int64
	tails        [partitionCount]segmentTail
}

// modifyFiles calls modify, and reports its result, unless the index is only read or another process keeps it locked.
func (x Index) modifyFiles(modify func() error) {
	if x.writer == nil {
		return
	}
	x.writer.mutex.Lock()
	defer x.writer.mutex.Unlock()
	lock, err := x.lockDirectory()
	if err == nil {
		err = errors.Join(modify(), lock.Close())
	}
	if !errors.Is(err, directorylock.ErrLocked) {
		x.writer.reportWrite(err)
	}
}

func (x Index) lockDirectory() (io.Closer, error) {
	if err := os.MkdirAll(x.directory, 0o700); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(time.Millisecond) {
		lock, err := directorylock.TryAcquire(x.directory)
		if !errors.Is(err, directorylock.ErrLocked) || time.Now().After(deadline) {
			return lock, err
		}
	}
}

// storeExtracts adds those of extracts that the index lacks. Their result chains must continue each other.
func (x Index) storeExtracts(extracts []extract) {
	x.modifyFiles(func() error {
		for number := range partitionCount {
			for rest := extracts; len(rest) > 0; {
				count, err := partition{x, number}.storePrefix(rest)
				if err != nil {
					return err
				}
				rest = rest[count:]
			}
		}
		return nil
	})
}

// storePrefix makes one segment cover a prefix of extracts, and returns its length, which is 0 after a repair.
func (p partition) storePrefix(extracts []extract) (count int, err error) {
	first := extracts[0].first
	tail := &p.writer.tails[p.number]
	target, err := p.locateSegment(first)
	if err == nil && target.first != 0 {
		err = tail.readTable(target)
	}
	if err != nil {
		return 0, err
	}
	countThrough := func(last protocol.Sequence) int { return int(min(last-first, protocol.Sequence(len(extracts)-1))) + 1 }
	if target.getLastBlock() >= first {
		return countThrough(target.getLastBlock()), nil
	}
	isContinued := len(target.frames) > 0 && target.getLastBlock()+1 == first && target.getLastFrame().chainAfter == extracts[0].chainBefore
	if !isContinued || !target.hasRoom(p.writer.segmentSizes[p.number]) {
		if err := p.prepareSegment(); err != nil {
			return 0, err
		}
		target.first, target.frames = first, nil
	}
	return target.appendExtracts(extracts[:countThrough(target.limit)], p.writer.segmentSizes[p.number], tail)
}

// partitionUsage describes the disk space of a partition, in bytes.
type partitionUsage struct {
	// firstBlocks and sizes describe the segments, in ascending order.
	firstBlocks          []protocol.Sequence
	sizes                []int64
	totalSize, sizeLimit int64
}

// getSegmentSize returns the size of the entries at which a segment ends.
func (u *partitionUsage) getSegmentSize() int64 {
	return min(u.sizeLimit/segmentsPerLimit, maxFrameCount*frameSize)
}

// isFull reports whether the partition is as large as it is after it has deleted a segment.
func (u *partitionUsage) isFull() bool {
	return len(u.sizes) > 0 && u.totalSize > u.sizeLimit-2*(tableSize+u.getSegmentSize())
}

func (p partition) measureUsage() (usage partitionUsage, err error) {
	var fileSystem unix.Statfs_t
	if err := errors.Join(os.MkdirAll(p.getPath(), 0o700), unix.Statfs(p.getPath(), &fileSystem)); err != nil {
		return usage, err
	}
	if usage.firstBlocks, err = p.listSegments(); err != nil {
		return usage, err
	}
	for _, first := range usage.firstBlocks {
		info, err := os.Stat(p.getSegmentPath(first))
		if err != nil {
			return usage, err
		}
		usage.sizes, usage.totalSize = append(usage.sizes, info.Size()), usage.totalSize+info.Size()
	}
	freeSize := int64(fileSystem.Bavail * uint64(fileSystem.Bsize))
	if usage.sizeLimit = (usage.totalSize + freeSize) / freeSpaceToPartitionRatio; p.writer.sizeLimit > 0 {
		usage.sizeLimit = min(usage.sizeLimit, p.writer.sizeLimit)
	}
	return usage, nil
}

// prepareSegment deletes the oldest segments until a new one fits into the size limit.
func (p partition) prepareSegment() error {
	if err := os.RemoveAll(filepath.Join(filepath.Dir(p.directory), previousIndexDirectoryName)); err != nil {
		return err
	}
	usage, err := p.measureUsage()
	if err != nil {
		return err
	}
	segmentSize := usage.getSegmentSize()
	for index := 0; index < len(usage.sizes) && usage.totalSize+tableSize+segmentSize > usage.sizeLimit; index++ {
		if err := os.Remove(p.getSegmentPath(usage.firstBlocks[index])); err != nil {
			return err
		}
		usage.totalSize -= usage.sizes[index]
	}
	if segmentSize < tableSize {
		return fmt.Errorf("the disk of %s leaves a partition only %d bytes", p.directory, usage.sizeLimit)
	}
	p.writer.segmentSizes[p.number] = segmentSize
	return nil
}

// hasLog reports whether the directory of the index may have a replica.
func (x Index) hasLog() bool {
	_, err := os.Stat(x.writer.logPath)
	return !errors.Is(err, fs.ErrNotExist)
}

// removeSegmentsBefore deletes the segments that end before block first, apart from the newest keptSize bytes of
// them in each partition.
func (x Index) removeSegmentsBefore(first protocol.Sequence, keptSize int64) {
	x.modifyFiles(func() (err error) {
		for number := 0; number < partitionCount && err == nil; number++ {
			var usage partitionUsage
			current, expiredSize := partition{x, number}, int64(0)
			usage, err = current.measureUsage()
			for index := len(usage.sizes) - 2; index >= 0 && err == nil; index-- {
				if usage.firstBlocks[index+1] > first {
					continue
				}
				if expiredSize += usage.sizes[index]; expiredSize > keptSize {
					err = os.Remove(current.getSegmentPath(usage.firstBlocks[index]))
				}
			}
		}
		return err
	})
}

// removeInvalidSegments deletes the segments before the first valid one, such as those of an earlier key.
func (x Index) removeInvalidSegments() {
	x.modifyFiles(func() error {
		for number := range partitionCount {
			current := partition{x, number}
			firstBlocks, err := current.listSegments()
			for index := 0; index < len(firstBlocks) && err == nil; index++ {
				var found *segment
				if found, err = current.findSegment(firstBlocks[index]); err != nil || len(found.frames) > 0 {
					break
				}
				err = found.discardFrames(0)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// repairSegment removes the frames of damaged from index on, so that their blocks are stored again.
func (x Index) repairSegment(damaged *segment, index int) {
	x.modifyFiles(func() error {
		if err := damaged.discardFrames(index); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
