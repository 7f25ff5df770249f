package recordstore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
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

// isEvictable reports whether merges remove the run's entries from the page cache. A small run is soon merged again.
func (r *run) isEvictable() bool { return r.bucketCount > bucketsPerChunk }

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
			headers: bufio.NewReaderSize(io.NewSectionReader(file, r.headerOffset, r.getHeadersSize()), streamBufferSize),
			bodies:  bufio.NewReaderSize(io.NewSectionReader(file, r.getEntryOffset(0), int64(r.entryCount*entrySize)), streamBufferSize),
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
	output  *run
	cursors []*cursor
	// cutoff must be durable no later than output, which lacks the entries of dropped partitions.
	cutoff Partition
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

func (m *merger) writeBuckets(ctx context.Context, file storage.File) (err error) {
	headers := bufio.NewWriterSize(io.NewOffsetWriter(file, m.output.headerOffset), streamBufferSize)
	bodies := bufio.NewWriterSize(io.NewOffsetWriter(file, m.output.getEntryOffset(0)), streamBufferSize)
	secondHeaders := bufio.NewWriterSize(io.NewOffsetWriter(file, m.output.headerOffset+m.output.getHeadersSize()), int(min(streamBufferSize, m.output.getFiltersSize()-m.output.getHeadersSize())))
	var header, secondHeader bucketHeader
	var entries []byte
	chunkStartTime := time.Now()
	for bucket := range m.output.bucketCount {
		clear(header[:])
		if entries, err = m.appendBucket(entries[:0], bucket, &header); err != nil {
			return err
		}
		header.setEntries(m.output.id+bucket, m.output.entryCount, entries)
		if m.output.headerTags != nil {
			m.output.file.SetTag(&m.output.headerTags[bucket], header[:], m.output.getHeaderOffset(bucket))
		}
		if m.output.hasSecondFilters {
			clear(secondHeader[:])
			for encoded := range slices.Chunk(entries, entrySize) {
				secondHeader.addHash(getSecondHash(decodeEntry(encoded).hash))
			}
			secondHeader.setEntries(m.output.id+m.output.bucketCount+bucket, m.output.entryCount, entries)
			_, _ = secondHeaders.Write(secondHeader[:])
		}
		m.output.entryCount += uint64(len(entries) / entrySize)
		// Flush returns the errors of these writes.
		_, _ = headers.Write(header[:])
		_, _ = bodies.Write(entries)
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

// appendBucket appends the entries of one bucket, and adds their hashes to header.
func (m *merger) appendBucket(entries []byte, bucket uint64, header *bucketHeader) ([]byte, error) {
	for {
		var source *cursor
		var next entry
		for _, c := range m.cursors {
			if len(c.entries) > 0 && (source == nil || decodeEntry(c.entries).hash < next.hash) {
				source, next = c, decodeEntry(c.entries)
			}
		}
		if source == nil || getNode(next.hash, m.output.node.depth) != m.output.node || m.output.getBucket(next.hash) != bucket {
			return entries, nil
		}
		if !next.location.getPartition().isDropped(m.cutoff) {
			entries = appendEntry(entries, next)
			header.addHash(next.hash)
		}
		if source.entries = source.entries[entrySize:]; len(source.entries) == 0 {
			if err := source.readBucket(); err != nil {
				return nil, err
			}
		}
	}
}
