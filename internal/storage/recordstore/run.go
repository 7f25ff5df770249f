package recordstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/pagefile"
	"mirova.example/viewsync/internal/support/memory"
)

// A run divides its node's range of hashes into equal buckets, so it needs no index in memory. It
// holds one header for each bucket, then all entries in order of hash. A header is:
//
//	0    index of the bucket's first entry (8 bytes)
//	8    number of entries (4 bytes)
//	12   checksum of the entries (4 bytes)
//	16   Bloom filter of their hashes
//	252  checksum of the above, the run's ID and the bucket's index (4 bytes)
//
// Below the root, a second header for each bucket follows the first ones. Its filter has other probes, and is read
// only if the first has passed. It needs little page cache, and saves nine of ten downloads during a restore.
//
// An entry is a hash and a location, 8 bytes each.
const (
	bucketHeaderSize = 256
	filterOffset     = 16
	filterEnd        = bucketHeaderSize - checksumSize
	filterBitCount   = 8 * (filterEnd - filterOffset)
	entrySize        = 16
	filterProbeCount = 4

	// goldenRatio is an odd multiplier that spreads every bit of a number over the upper bits.
	goldenRatio = 0x9e3779b97f4a7c15
)

// Tags take memory in proportion to the keys, so only the upper levels, whose size is bounded, have all of them.
const (
	// Down to maxPinnedEntryDepth, the tags of entries take at most 5 MB.
	maxPinnedEntryDepth = 1
	// Down to maxHeaderTagDepth, the tags of single headers take at most 47 MB.
	maxHeaderTagDepth = 2
)

// getMeanBucketEntries gives the large levels small filters, so that more of them fit the page cache. A
// filter passes about 0.7% of the absent keys at the root, 3% at depth 1 and 11% below.
func getMeanBucketEntries(depth uint8) uint64 { return [...]uint64{160, 256, 400}[min(depth, 2)] }

type entry struct {
	hash     uint64
	location location
}

func decodeEntry(data []byte) entry {
	return entry{binary.LittleEndian.Uint64(data), location(binary.LittleEndian.Uint64(data[8:]))}
}

func appendEntry(buffer []byte, e entry) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, e.hash), uint64(e.location))
}

type bucketHeader [bucketHeaderSize]byte

func (h *bucketHeader) getFirstEntry() uint64 { return binary.LittleEndian.Uint64(h[:]) }
func (h *bucketHeader) getEntryCount() int    { return int(binary.LittleEndian.Uint32(h[8:])) }

// getFilterBit maps a probe to a byte of a bucketHeader and a bit in it.
func getFilterBit(probe uint64) (offset uint8, mask byte) {
	bit := probe >> 32 * filterBitCount >> 32
	return uint8(filterOffset + bit/8), 1 << (bit % 8)
}

// getSecondHash continues the probes of hash.
func getSecondHash(hash uint64) uint64 {
	// The factor is goldenRatio to the power of filterProbeCount.
	return hash * (goldenRatio * goldenRatio * goldenRatio * goldenRatio % (1 << 64))
}

func (h *bucketHeader) addHash(hash uint64) {
	for range filterProbeCount {
		hash *= goldenRatio
		offset, mask := getFilterBit(hash)
		h[offset] |= mask
	}
}

func (h *bucketHeader) mayContain(hash uint64) bool {
	for range filterProbeCount {
		hash *= goldenRatio
		if offset, mask := getFilterBit(hash); h[offset]&mask == 0 {
			return false
		}
	}
	return true
}

// appendProbedLines appends the cache lines of the first two probes of mayContain, which refuse most absent hashes.
func (h *bucketHeader) appendProbedLines(addresses []uintptr, hash uint64) []uintptr {
	for range 2 {
		hash *= goldenRatio
		offset, _ := getFilterBit(hash)
		addresses = memory.AppendCacheLines(addresses, h[offset:][:1])
	}
	return addresses
}

// headerList holds consecutive bucket headers.
type headerList []byte

func (l headerList) getHeader(bucket uint64) *bucketHeader {
	return (*bucketHeader)(l[bucket*bucketHeaderSize:])
}

// setEntries completes a header whose filter has the hashes of entries.
func (h *bucketHeader) setEntries(seed, firstEntry uint64, entries []byte) {
	binary.LittleEndian.PutUint64(h[:], firstEntry)
	binary.LittleEndian.PutUint32(h[8:], uint32(len(entries)/entrySize))
	binary.LittleEndian.PutUint32(h[12:], computeChecksum(0, entries))
	binary.LittleEndian.PutUint32(h[filterEnd:], computeChecksum(seed, h[:filterEnd]))
}

func (h *bucketHeader) checkEntries(entries []byte) error {
	if binary.LittleEndian.Uint32(h[12:]) != computeChecksum(0, entries) {
		return fmt.Errorf("%w of the entries from %d", errChecksum, h.getFirstEntry())
	}
	return nil
}

// run is an immutable list of index entries. The runs that one merge writes share a file, so a level of the trie
// needs as many open files as the level above it has nodes.
type run struct {
	// id is random, so a file of another copy of the store is never mistaken for this run.
	id          uint64
	node        node
	bucketCount uint64
	entryCount  uint64
	// fileID is the id of the file's first run. The headers of all its runs precede the entries, so no header spans two pages.
	fileID                    uint64
	headerOffset, entryOffset int64
	// hasSecondFilters is false in the root and in format 2.
	hasSecondFilters bool

	file *pagefile.File
	// reader is nil if each lookup opens the file.
	reader    *pagefile.Reader
	isMerging bool
	// headers is a verified copy of the bucket headers if the run is in the root, whose runs every lookup reads. Unless
	// the merge has kept it, the first lookup loads it, and holds headersMutex meanwhile.
	headers      atomic.Pointer[headerList]
	headersMutex sync.Mutex
	// headerTags has a tag for the first header of each bucket, from depth 1 to maxHeaderTagDepth.
	headerTags []pagefile.Tag
}

// setFile gives r its file, and reserves the memory for its tags. The runs of one file come in order of headerOffset.
func (r *run) setFile(file *pagefile.File) {
	r.file = file
	if r.node.depth <= maxPinnedEntryDepth {
		file.PinTags(math.MaxInt64)
	} else {
		file.PinTags(r.headerOffset + r.getFiltersSize())
	}
	if r.node != root && r.node.depth <= maxHeaderTagDepth {
		r.headerTags = make([]pagefile.Tag, r.bucketCount)
	}
}

// Code implements protocol.Codable.
func (r *run) Code(c *protocol.Codec) {
	protocol.Uint64(c, &r.id)
	protocol.Uint8(c, &r.node.depth)
	protocol.Uint64(c, &r.node.prefix)
	protocol.Uint64(c, &r.bucketCount)
	protocol.Uint64(c, &r.entryCount)
	protocol.Uint64(c, &r.fileID)
	protocol.Uint64(c, &r.headerOffset)
	protocol.Uint64(c, &r.entryOffset)
}

func (r *run) getFileName() string {
	return fmt.Sprintf("%s/%d-%016x", runDirectoryName, r.node.depth, r.fileID)
}

func (r *run) getHeadersSize() int64 { return int64(r.bucketCount * bucketHeaderSize) }

func (r *run) getFilterCount() uint64 {
	if r.hasSecondFilters {
		return 2
	}
	return 1
}

// getFiltersSize includes the second headers.
func (r *run) getFiltersSize() int64 { return r.getHeadersSize() * int64(r.getFilterCount()) }

func (r *run) fitsIn(fileSize int64) bool {
	fitsRange := func(offset int64, count, itemSize uint64) bool {
		return offset >= 0 && offset <= fileSize && count <= uint64(fileSize-offset)/itemSize
	}
	return r.bucketCount > 0 && fitsRange(r.headerOffset, r.bucketCount, r.getFilterCount()*bucketHeaderSize) && fitsRange(r.entryOffset, r.entryCount, entrySize)
}

func (r *run) getBucket(hash uint64) uint64 {
	bucket, _ := bits.Mul64(hash<<(levelBits*r.node.depth), r.bucketCount)
	return bucket
}

// getLastHash returns the highest hash of the node for which getBucket returns bucket.
func (r *run) getLastHash(bucket uint64) uint64 {
	// That is ((bucket+1) * 2^64 - 1) / bucketCount, after the prefix.
	last, _ := bits.Div64(bucket, math.MaxUint64, r.bucketCount)
	prefixBits := levelBits * r.node.depth
	return r.node.prefix<<(64-prefixBits) | last>>prefixBits
}

// getHeaderOffset takes the index of a bucket, to which bucketCount is added for its second header.
func (r *run) getHeaderOffset(headerIndex uint64) int64 {
	return r.headerOffset + int64(headerIndex*bucketHeaderSize)
}

func (r *run) getEntryOffset(entryIndex uint64) int64 {
	return r.entryOffset + int64(entryIndex*entrySize)
}

func (r *run) checkHeader(header *bucketHeader, bucket uint64) error {
	if binary.LittleEndian.Uint32(header[filterEnd:]) != computeChecksum(r.id+bucket, header[:filterEnd]) || uint64(header.getEntryCount()) > r.entryCount {
		return fmt.Errorf("%w of bucket %d", errChecksum, bucket)
	}
	return nil
}

func (r *run) openForLookups() (*pagefile.Reader, error) {
	reader, err := r.file.OpenReader()
	if err == nil {
		reader.DisableReadahead()
	}
	return reader, err
}

// getMaxFileCount bounds the files down to depth: those of the root, and those of the children of each other node.
func (o *Options) getMaxFileCount(depth uint8) int {
	filesPerParent := 2
	if o.IsReadRarely {
		filesPerParent += levelBits - 1
	}
	return childCount + filesPerParent*(1<<(levelBits*depth)/(childCount-1))
}

// openRuns keeps open the levels nearest to the root, as many as the limit allows.
func (s *Store) openRuns(runs []*run) (err error) {
	readers := make(map[uint64]*pagefile.Reader)
	for _, r := range runs {
		if s.options.getMaxFileCount(r.node.depth) > s.options.MaxOpenFiles/2 {
			continue
		}
		if readers[r.fileID] == nil {
			if readers[r.fileID], err = r.openForLookups(); err != nil {
				return classifyReadError(err, r.file.GetName())
			}
		}
		r.reader = readers[r.fileID]
	}
	return nil
}

// selectDistinctFiles returns one of runs for each file that holds no run of kept.
func selectDistinctFiles(runs, kept []*run) (selected []*run) {
	isListed := make(map[uint64]bool)
	for _, r := range kept {
		isListed[r.fileID] = true
	}
	for _, r := range runs {
		if !isListed[r.fileID] {
			selected, isListed[r.fileID] = append(selected, r), true
		}
	}
	return selected
}

func closeRuns(runs []*run) (err error) {
	for _, r := range selectDistinctFiles(runs, nil) {
		if r.reader != nil {
			err = errors.Join(err, r.reader.Close())
		}
	}
	return err
}

// loadHeaders returns the headers of a run of the root.
func (r *run) loadHeaders() (headerList, error) {
	if loaded := r.headers.Load(); loaded != nil {
		return *loaded, nil
	}
	r.headersMutex.Lock()
	defer r.headersMutex.Unlock()
	if loaded := r.headers.Load(); loaded != nil {
		return *loaded, nil
	}
	file, err := r.file.OpenReader()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	headers := make(headerList, r.getHeadersSize())
	if _, err := file.ReadAt(headers, r.headerOffset); err != nil {
		return nil, err
	}
	for bucket := range r.bucketCount {
		if err := r.checkHeader(headers.getHeader(bucket), bucket); err != nil {
			return nil, err
		}
	}
	r.headers.Store(&headers)
	return headers, nil
}

// readHeader returns a verified header: scratch, or a part of r.headers. headerIndex is that of getHeaderOffset.
func (r *run) readHeader(file *pagefile.Reader, headerIndex uint64, scratch *bucketHeader) (_ *bucketHeader, err error) {
	switch {
	case r.node == root:
		headers, err := r.loadHeaders()
		if err != nil {
			return nil, err
		}
		return headers.getHeader(headerIndex), nil
	case headerIndex < uint64(len(r.headerTags)):
		err = file.ReadWithTag(scratch[:], r.getHeaderOffset(headerIndex), &r.headerTags[headerIndex])
	default:
		_, err = file.ReadAt(scratch[:], r.getHeaderOffset(headerIndex))
	}
	if err != nil {
		return nil, err
	}
	return scratch, r.checkHeader(scratch, headerIndex)
}

// appendLocations appends the location of each entry with hash. It uses the buffers of reader.
func (r *run) appendLocations(locations []location, hash uint64, reader *keyReader) (_ []location, err error) {
	file, bucket := r.reader, r.getBucket(hash)
	if file == nil {
		reader.closeSegment() // A read slot has one descriptor.
		if file, err = r.openForLookups(); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	header, err := r.readHeader(file, bucket, &reader.header)
	if err != nil || !header.mayContain(hash) {
		return locations, err
	}
	if r.hasSecondFilters {
		header, err = r.readHeader(file, r.bucketCount+bucket, &reader.header)
		if err != nil || !header.mayContain(getSecondHash(hash)) {
			return locations, err
		}
	}
	size := header.getEntryCount() * entrySize
	reader.entries = slices.Grow(reader.entries[:0], size)[:size]
	if _, err := file.ReadAt(reader.entries, r.getEntryOffset(header.getFirstEntry())); err != nil {
		return nil, err
	}
	for rest := reader.entries; len(rest) >= entrySize; rest = rest[entrySize:] {
		if e := decodeEntry(rest); e.hash == hash {
			locations = append(locations, e.location)
		}
	}
	return locations, header.checkEntries(reader.entries)
}
