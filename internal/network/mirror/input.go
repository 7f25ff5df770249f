package mirror

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
)

const (
	// maxInputSize bounds the groups that wait for the reader, as when an earlier one is lost and must come over TCP.
	maxInputSize = 1 << 20
	// groupOverhead is charged for each group in addition to its size.
	groupOverhead = 1 << 10
)

// group is a range of the stream. Its first shards hold the data once missingCount is 0.
type group struct {
	offset       uint64
	size         int
	shards       [][]byte
	missingCount int
}

func (g *group) getEnd() uint64 { return g.offset + uint64(g.size) }

// inputBuffer restores the remote end's stream from shards.
type inputBuffer struct {
	mutex sync.Mutex
	// groups is sorted by offset. readOffset is that of the last read.
	groups     []*group
	size       int
	readOffset uint64
}

// addShard takes the results of parseDatagram, and reports whether they have completed an unread group.
func (b *inputBuffer) addShard(h header, shard []byte) (isComplete bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	dataCount, totalCount, _ := getLayout(h.groupSize)
	index, found := slices.BinarySearchFunc(b.groups, h.offset, func(g *group, offset uint64) int { return cmp.Compare(g.offset, offset) })
	if !found {
		added := &group{offset: h.offset, size: h.groupSize, missingCount: dataCount}
		if added.getEnd() <= max(b.readOffset, added.offset) || b.size+added.size+groupOverhead > maxInputSize {
			return false
		}
		added.shards = make([][]byte, totalCount)
		b.groups, b.size = slices.Insert(b.groups, index, added), b.size+added.size+groupOverhead
	}
	g := b.groups[index]
	if g.size != h.groupSize || g.missingCount == 0 || g.shards[h.index] != nil {
		return false
	}
	g.shards[h.index] = bytes.Clone(shard)
	if g.missingCount--; g.missingCount > 0 {
		return false
	}
	_ = getEncoders()[dataCount].ReconstructData(g.shards) // It fails only for too few shards, or unequal ones.
	clear(g.shards[dataCount:])
	return true
}

// read implements link.Mirror.ReadInput.
func (b *inputBuffer) read(offset uint64, buffer []byte) (size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readOffset = offset
	for len(b.groups) > 0 && b.groups[0].getEnd() <= offset {
		b.size -= b.groups[0].size + groupOverhead
		b.groups[0], b.groups = nil, b.groups[1:]
	}
	if len(b.groups) == 0 || b.groups[0].offset > offset || b.groups[0].missingCount > 0 {
		return 0
	}
	g := b.groups[0]
	start, shardSize := int(offset-g.offset), len(g.shards[0])
	buffer = buffer[:min(len(buffer), g.size-start)]
	for size < len(buffer) {
		size += copy(buffer[size:], g.shards[(start+size)/shardSize][(start+size)%shardSize:])
	}
	return size
}
