package pagefile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// A process keeps a tag of each block that it has written or proved. A later read of the block that matches the tag
// needs neither the rest of its page nor the hash file, and no SHA-256. See journal/index-cost.md.
const (
	// BlockSize is the least that a read fetches and proves.
	BlockSize = 4 << 10
	// sharedTagGroupCount groups take 2 MiB, and cover 1 GiB.
	sharedTagGroupCount = 512
)

// Tag holds the truncated GMAC of proved bytes, their file and their offset. The zero value matches nothing.
type Tag struct{ value atomic.Uint64 }

// tagGroup has a tag for each block of MaxTransferSize bytes.
type tagGroup [MaxTransferSize / BlockSize]Tag

func (g *tagGroup) getTag(offset int64) *Tag { return &g[offset%MaxTransferSize/BlockSize] }

// getTagCipher returns AES-GCM with a random key of this process.
var getTagCipher = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, aes.BlockSize)
	// These calls fail only for other sizes.
	_, _ = rand.Read(key)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
})

// lastFileSerial is the serial of the newest File of the process.
var lastFileSerial atomic.Int64

// tagScratch holds the arguments of cipher.AEAD.Seal, which escape to the heap.
type tagScratch struct {
	nonce [12]byte
	mac   [16]byte
}

var tagScratchPool = sync.Pool{New: func() any { return new(tagScratch) }}

// computeTag never returns 0. A nonce may repeat, because no tag leaves the memory of the process.
func (f *File) computeTag(data []byte, offset int64) uint64 {
	scratch := tagScratchPool.Get().(*tagScratch)
	defer tagScratchPool.Put(scratch)
	// The offset and the serial take 48 bits each.
	binary.LittleEndian.PutUint64(scratch.nonce[:], uint64(offset)|uint64(f.serial)<<48)
	binary.LittleEndian.PutUint32(scratch.nonce[8:], uint32(f.serial>>16))
	return binary.LittleEndian.Uint64(getTagCipher().Seal(scratch.mac[:0], scratch.nonce[:], nil, data)) | 1
}

// PinTags keeps the tags of the first size bytes for as long as the file exists, in 1 byte of memory for each 512.
// The other tags of all files of the directory displace each other.
func (f *File) PinTags(size int64) { f.pinnedSize.Store(size) }

// getTagGroup returns the group with the tag of the block at offset.
func (f *File) getTagGroup(offset int64) *tagGroup {
	groups := &f.pinnedTags
	number := offset / MaxTransferSize
	if number*MaxTransferSize >= f.pinnedSize.Load() {
		// The odd factor separates the groups of consecutive files.
		const serialFactor = 317
		groups = &f.directory.sharedTags
		number = (f.serial*serialFactor + number) % sharedTagGroupCount
	}
	group, exists := groups.Load(number)
	if !exists {
		group, _ = groups.LoadOrStore(number, new(tagGroup))
	}
	return group.(*tagGroup)
}

// storeTags takes proved pages within one multiple of MaxTransferSize.
func (f *File) storeTags(pages []byte, offset int64) {
	group := f.getTagGroup(offset)
	for ; len(pages) > 0; offset += BlockSize {
		block := pages[:min(len(pages), BlockSize)]
		group.getTag(offset).value.Store(f.computeTag(block, offset))
		pages = pages[len(block):]
	}
}

// readTaggedBlocks fills buffer, which lies within the file and one multiple of MaxTransferSize, if all its blocks
// match their tags.
func (r *Reader) readTaggedBlocks(buffer []byte, offset, fileSize int64) (isProved bool) {
	start := offset / BlockSize * BlockSize
	end := min(fileSize, (offset+int64(len(buffer))+BlockSize-1)/BlockSize*BlockSize)
	group := r.file.getTagGroup(start)
	if group.getTag(start).value.Load() == 0 || group.getTag(end-1).value.Load() == 0 {
		return false
	}
	blocks, release := borrowBuffer(end - start)
	defer release()
	if _, err := r.opened.ReadAt(blocks, start); err != nil {
		return false
	}
	for blockStart := start; blockStart < end; blockStart += BlockSize {
		block := blocks[blockStart-start : min(blockStart+BlockSize, end)-start]
		if r.file.computeTag(block, blockStart) != group.getTag(blockStart).value.Load() {
			return false
		}
	}
	copy(buffer, blocks[offset-start:])
	return true
}

// ReadWithTag is ReadAt for a range that is much smaller than a block and is read often. The caller keeps one tag for
// each such range, and later calls read only that range.
func (r *Reader) ReadWithTag(buffer []byte, offset int64, tag *Tag) error {
	if expected := tag.value.Load(); expected != 0 {
		if _, err := r.opened.ReadAt(buffer, offset); err == nil && r.file.computeTag(buffer, offset) == expected {
			return nil
		}
	}
	if _, err := r.ReadAt(buffer, offset); err != nil {
		return err
	}
	r.file.SetTag(tag, buffer, offset)
	return nil
}

// SetTag prepares tag for Reader.ReadWithTag of data, which is proved or which the caller writes at offset.
func (f *File) SetTag(tag *Tag, data []byte, offset int64) {
	tag.value.Store(f.computeTag(data, offset))
}
