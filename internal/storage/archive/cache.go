package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"mirova.example/viewsync/internal/protocol"
)

// Cache capacities, in entries. A group or a member's frame takes up to groupSize bytes.
const (
	cachedFileCount  = 16
	cachedGroupCount = 6
	cachedFrameCount = 8
	cachedPageCount  = 16
)

// cache holds the results of the most recent successful loads. Concurrent loads of one key share a call.
type cache[K comparable, V any] struct {
	entries *lru.Cache[K, func() (V, error)]
}

func newCache[K comparable, V any](capacity int) cache[K, V] {
	entries, _ := lru.New[K, func() (V, error)](capacity) // capacity is positive.
	return cache[K, V]{entries}
}

func (c cache[K, V]) getOrLoad(key K, load func() (V, error)) (V, error) {
	getValue, found := c.entries.Get(key)
	if !found {
		getValue = sync.OnceValues(load)
		if previous, found, _ := c.entries.PeekOrAdd(key, getValue); found {
			getValue = previous
		}
	}
	value, err := getValue()
	if err != nil {
		c.entries.Remove(key)
	}
	return value, err
}

// blockCache reads single blocks, and keeps their groups for the reads of neighbors that usually follow.
type blockCache struct {
	groups cache[*group, []*Block]
	frames cache[frameKey, []protocol.MemberBlock]
}

type frameKey struct {
	group  *group
	member protocol.MemberID
}

func newBlockCache() blockCache {
	return blockCache{newCache[*group, []*Block](cachedGroupCount), newCache[frameKey, []protocol.MemberBlock](cachedFrameCount)}
}

func (c blockCache) readBlock(ctx context.Context, f *file, sequence protocol.Sequence) (*Block, error) {
	at := f.table.findGroup(sequence)
	blocks, err := c.groups.getOrLoad(at, func() ([]*Block, error) {
		blocks, _, err := f.readGroup(ctx, at)
		return blocks, err
	})
	if err != nil {
		return nil, err
	}
	return blocks[sequence-at.first], nil
}

func (c blockCache) readMemberBlock(ctx context.Context, f *file, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	if f.table.version == format1Version {
		block, err := c.readBlock(ctx, f, sequence)
		if err != nil {
			return nil, err
		}
		return block.SelectMember(member)
	}
	at := f.table.findGroup(sequence)
	blocks, err := c.frames.getOrLoad(frameKey{at, member}, func() ([]protocol.MemberBlock, error) { return f.readMemberBlocks(ctx, at, member) })
	if err != nil {
		return nil, err
	}
	index, found := slices.BinarySearchFunc(blocks, sequence, func(block protocol.MemberBlock, target protocol.Sequence) int {
		return cmp.Compare(block.Sequence, target)
	})
	if !found {
		return nil, fmt.Errorf("member %d executed nothing in block %d", member, sequence)
	}
	return &blocks[index], nil
}
