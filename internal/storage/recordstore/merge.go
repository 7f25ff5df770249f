package recordstore

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"slices"
	"sort"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	streamBufferSize = 256 << 10
	// bucketsPerChunk bounds a run's unsynced bytes near 5 MB, so that a merge does not stall the syncs of
	// a replica on the same disk.
	bucketsPerChunk = 1024
	// A merge into minThrottledDepth or below sleeps throttleFactor times as long as it works. Such
	// merges are rare, but rewrite a whole level and would otherwise take the disk from the lookups.
	minThrottledDepth = 2
	throttleFactor    = 3
)

func (r *run) endsChunk(bucket uint64) bool {
	return (bucket+1)%bucketsPerChunk == 0 || bucket+1 == r.bucketCount
}

// isEvictable reports whether merges remove the run's entries from the page cache. A small run, or one of the
// root, is soon merged again.
func (r *run) isEvictable() bool { return r.node != root && r.bucketCount > bucketsPerChunk }

// cursor reads entries in order of hash.
type cursor struct {
	// entries is the unread part of the current bucket. It is empty only at the end.
	entries []byte

	// The remaining fields are zero for entries from memory.
	run             *run
	file            *pagefile.Reader
	headers, bodies *bufio.Reader
	nextBucket      uint64
	header          bucketHeader
	buffer          []byte
}

// readBucket reads the next bucket that has entries, if there is one.
func (c *cursor) readBucket() error {
	for ; len(c.entries) == 0 && c.run != nil && c.nextBucket < c.run.bucketCount; c.nextBucket++ {
		_, err := io.ReadFull(c.headers, c.header[:])
		if err = cmp.Or(err, c.run.checkHeader(&c.header, c.nextBucket)); err == nil {
			size := c.header.getEntryCount() * entrySize
			c.buffer = slices.Grow(c.buffer[:0], size)[:size]
			_, err = io.ReadFull(c.bodies, c.buffer)
			c.entries, err = c.buffer, cmp.Or(err, c.header.checkEntries(c.buffer))
		}
		if err != nil {
			return classifyReadError(err, c.run.file.GetName())
		}
		if c.run.endsChunk(c.nextBucket) && c.run.isEvictable() {
			c.file.EvictRange(c.run.entryOffset, c.run.getEntryOffset(c.header.getFirstEntry()))
		}
	}
	return nil
}

func newSectionReader(file io.ReaderAt, offset, size int64) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(file, offset, size), int(min(size, streamBufferSize)))
}

// newSectionWriter returns a writer for about expectedSize bytes.
func newSectionWriter(file io.WriterAt, offset, expectedSize int64) *bufio.Writer {
	return bufio.NewWriterSize(io.NewOffsetWriter(file, offset), int(min(expectedSize, streamBufferSize)))
}

// readRuns calls use with a cursor at the start of each run.
func readRuns(runs []*run, use func([]*cursor) error) error {
	var cursors []*cursor
	for _, r := range runs {
		file, err := r.file.OpenReader()
		if err != nil {
			return classifyReadError(err, r.file.GetName())
		}
		defer file.Close()
		c := &cursor{
			run:     r,
			file:    file,
			headers: newSectionReader(file, r.headerOffset, r.getHeadersSize()),
			bodies:  newSectionReader(file, r.getEntryOffset(0), int64(r.entryCount*entrySize)),
		}
		if err := c.readBucket(); err != nil {
			return err
		}
		cursors = append(cursors, c)
	}
	return use(cursors)
}

// merger writes one run from the entries of its node that cursors have next.
type merger struct {
	*replacement
	output *run
	// cursors are merged in their order, so the smallest come first.
	cursors []*cursor
	// cutoff must be durable no later than output, which lacks the entries of dropped partitions.
	cutoff Partition
	// These are the buffers of mergeBucket.
	merged, taken, spare []byte
}

// hashingFile records each write in pages.
type hashingFile struct {
	storage.File
	pages *pagefile.File
}

// WriteAt implements io.WriterAt.
func (f hashingFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.pages.RecordWrite(data[:count], offset)
	return count, err
}

// writeRun syncs the run that it writes.
func (m *merger) writeRun(ctx context.Context) error {
	file, err := m.store.options.FileSystem.OpenWriter(m.output.file.GetName())
	if err != nil {
		return err
	}
	return errors.Join(m.writeBuckets(ctx, hashingFile{file, m.output.file}), file.Close())
}

// completeHeaders completes header, which has the filter of entries, and builds secondHeader if the run has those.
func (r *run) completeHeaders(bucket uint64, entries []byte, header, secondHeader *bucketHeader) {
	header.setEntries(r.id+bucket, r.entryCount, entries)
	if r.headerTags != nil {
		r.file.SetTag(&r.headerTags[bucket], header[:], r.getHeaderOffset(bucket))
	}
	if kept := r.headers.Load(); kept != nil {
		*kept.getHeader(bucket) = *header
	}
	if r.hasSecondFilters {
		clear(secondHeader[:])
		for rest := entries; len(rest) >= entrySize; rest = rest[entrySize:] {
			secondHeader.addHash(getSecondHash(decodeEntry(rest).hash))
		}
		secondHeader.setEntries(r.id+r.bucketCount+bucket, r.entryCount, entries)
	}
}

func (m *merger) writeBuckets(ctx context.Context, file storage.File) error {
	headersSize := m.output.getHeadersSize()
	headers := newSectionWriter(file, m.output.headerOffset, headersSize)
	secondHeaders := newSectionWriter(file, m.output.headerOffset+headersSize, m.output.getFiltersSize()-headersSize)
	bodies := newSectionWriter(file, m.output.entryOffset, int64(m.output.bucketCount*getMeanBucketEntries(m.output.node.depth)*entrySize))
	if m.output.node == root && !m.store.options.IsReadRarely {
		m.output.headers.Store(new(make(headerList, headersSize)))
	}
	var header, secondHeader bucketHeader
	chunkStartTime := time.Now()
	for bucket := range m.output.bucketCount {
		clear(header[:])
		entries, err := m.mergeBucket(bucket, &header)
		if err != nil {
			return err
		}
		m.output.completeHeaders(bucket, entries, &header, &secondHeader)
		m.output.entryCount += uint64(len(entries) / entrySize)
		// Flush returns the errors of these writes.
		_, _ = headers.Write(header[:])
		_, _ = bodies.Write(entries)
		if m.output.hasSecondFilters {
			_, _ = secondHeaders.Write(secondHeader[:])
		}
		if !m.output.endsChunk(bucket) {
			continue
		}
		if err := cmp.Or(headers.Flush(), secondHeaders.Flush(), bodies.Flush(), file.Sync(), ctx.Err()); err != nil {
			return err
		}
		if m.output.isEvictable() {
			evictFileRange(m.output.file, m.output.entryOffset, m.output.getEntryOffset(m.output.entryCount))
		}
		if m.output.node.depth >= minThrottledDepth {
			if err := wait.Sleep(ctx, throttleFactor*time.Since(chunkStartTime)); err != nil {
				return err
			}
			chunkStartTime = time.Now()
		}
	}
	return nil
}

// takeEntries appends to buffer, and skips, the entries whose hash is at most lastHash.
func (c *cursor) takeEntries(buffer []byte, lastHash uint64) ([]byte, error) {
	for len(c.entries) > 0 {
		count := sort.Search(len(c.entries)/entrySize, func(index int) bool { return decodeEntry(c.entries[index*entrySize:]).hash > lastHash })
		buffer = append(buffer, c.entries[:count*entrySize]...)
		c.entries = c.entries[count*entrySize:]
		if len(c.entries) > 0 {
			break
		}
		if err := c.readBucket(); err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

// mergeEntries returns the entries of left and right, which are in order of hash, in that order. It overwrites buffer.
func mergeEntries(buffer, left, right []byte) []byte {
	merged := slices.Grow(buffer[:0], len(left)+len(right))[:len(left)+len(right)]
	leftOffset, rightOffset := 0, 0
	for leftOffset < len(left) && rightOffset < len(right) {
		next, other := decodeEntry(left[leftOffset:]), decodeEntry(right[rightOffset:])
		// The order of random hashes is unpredictable, so a mask replaces the branch.
		_, isRightFirst := bits.Sub64(other.hash, next.hash, 0)
		output := merged[leftOffset+rightOffset:][:entrySize]
		binary.LittleEndian.PutUint64(output, next.hash^(next.hash^other.hash)&-isRightFirst)
		binary.LittleEndian.PutUint64(output[8:], uint64(next.location)^uint64(next.location^other.location)&-isRightFirst)
		rightOffset += int(isRightFirst) * entrySize
		leftOffset += int(1-isRightFirst) * entrySize
	}
	// One of the two is exhausted.
	copy(merged[leftOffset+rightOffset:], left[leftOffset:])
	copy(merged[leftOffset+rightOffset:], right[rightOffset:])
	return merged
}

// mergeBucket returns the entries of one bucket, which are valid until the next call, and adds their hashes to header.
func (m *merger) mergeBucket(bucket uint64, header *bucketHeader) (_ []byte, err error) {
	lastHash := m.output.getLastHash(bucket)
	m.merged = m.merged[:0]
	for _, source := range m.cursors {
		if m.taken, err = source.takeEntries(m.taken[:0], lastHash); err != nil {
			return nil, err
		}
		m.merged, m.spare = mergeEntries(m.spare, m.merged, m.taken), m.merged
	}
	m.merged = m.removeSuperseded(m.merged)
	kept := m.merged[:0]
	for rest := m.merged; len(rest) >= entrySize; rest = rest[entrySize:] {
		if next := decodeEntry(rest); !next.location.getPartition().isDropped(m.cutoff) {
			kept = appendEntry(kept, next)
			header.addHash(next.hash)
		}
	}
	return kept, nil
}
