package pagefile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const taggedBlockSize = 4 << 10

// groupTags has the tag of each proved block of MaxTransferSize bytes, and 0 for the others.
type groupTags [MaxTransferSize / taggedBlockSize]atomic.Uint64

// getTagCipher returns AES-GCM with a random key of this process.
var getTagCipher = sync.OnceValue(func() cipher.AEAD {
	key := make([]byte, aes.BlockSize)
	// These calls fail only for other sizes.
	_, _ = rand.Read(key)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	return aead
})

// tagNonce can be constant, because no tag leaves the memory of the process.
var tagNonce [12]byte

// computeTag returns the truncated GMAC of block. It is never 0.
func computeTag(block []byte) uint64 {
	return binary.LittleEndian.Uint64(getTagCipher().Seal(nil, tagNonce[:], nil, block)) | 1
}

// ReadTaggedAt is ReadAt for a small range that is read often. It keeps an 8-byte tag of each 4 KiB block that it has
// proved, so that later reads need neither the whole page nor its hash.
func (r *Reader) ReadTaggedAt(buffer []byte, offset int64) error {
	start := offset / taggedBlockSize * taggedBlockSize
	if end := start + taggedBlockSize; offset+int64(len(buffer)) > end || end > r.file.GetSize() {
		_, err := r.ReadAt(buffer, offset)
		return err
	}
	tags, exists := r.file.tags.Load(start / MaxTransferSize)
	if !exists {
		tags, _ = r.file.tags.LoadOrStore(start/MaxTransferSize, new(groupTags))
	}
	tag := &tags.(*groupTags)[start%MaxTransferSize/taggedBlockSize]
	block, release := borrowBuffer(taggedBlockSize)
	defer release()
	if !r.readIfTagMatches(block, start, tag.Load()) {
		if _, err := r.ReadAt(block, start); err != nil {
			return err
		}
		tag.Store(computeTag(block))
	}
	copy(buffer, block[offset-start:])
	return nil
}

func (r *Reader) readIfTagMatches(block []byte, offset int64, tag uint64) bool {
	if tag == 0 {
		return false
	}
	_, err := r.opened.ReadAt(block, offset)
	return err == nil && computeTag(block) == tag
}
