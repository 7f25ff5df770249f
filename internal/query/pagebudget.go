package query

import (
	"fmt"
	"reflect"
	"sync"

	"mirova.example/viewsync/internal/protocol"
)

// maxUnverifiedBytes bounds the memory of one replica's pages that wait for their verification, unless there is only one.
const maxUnverifiedBytes = 32 << 20

// pageBudget counts the memory of each replica's unverified pages. A forged page of a future block is held until
// that block exists, and the replica can send one to every concurrent read.
type pageBudget struct {
	mutex sync.Mutex
	sizes map[protocol.MemberID]int
}

// reserveMemory charges size bytes to replica, or fails if they exceed its budget.
func (b *pageBudget) reserveMemory(replica protocol.MemberID, size int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if reserved := b.sizes[replica]; reserved > 0 && reserved+size > maxUnverifiedBytes {
		return fmt.Errorf("unverified pages would use %d bytes, expected at most %d", reserved+size, maxUnverifiedBytes)
	}
	b.sizes[replica] += size
	return nil
}

func (b *pageBudget) releaseMemory(replica protocol.MemberID, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sizes[replica] -= size
}

// estimateMemory returns the memory of a page that was decoded from encodedSize bytes, which it retains.
func (p *BlockPage) estimateMemory(encodedSize int) int {
	batchSize, requestSize := int(reflect.TypeFor[protocol.Batch]().Size()), int(reflect.TypeFor[protocol.Request]().Size())
	size, headerSize := encodedSize, encodedSize
	for index := range p.Blocks {
		block := &p.Blocks[index]
		headerSize -= int(block.Block.PayloadSize()) + len(block.Results.Data)
		for _, batch := range block.Batches {
			size += batchSize + len(batch.Requests)*requestSize
		}
	}
	return size + headerSize
}
