package archive

import (
	"cmp"
	"context"
	"slices"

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
	entries *lru.Cache[K, *cacheEntry[V]]
}

// cacheEntry has a value or an error once loaded is closed.
type cacheEntry[V any] struct {
	loaded chan struct{}
	value  V
	err    error
}

func newCache[K comparable, V any](capacity int) cache[K, V] {
	entries, _ := lru.New[K, *cacheEntry[V]](capacity) // capacity is positive.
	return cache[K, V]{entries}
}

// getOrLoad waits for another caller's load no longer than ctx lasts, and repeats it if that caller gives up.
func (c cache[K, V]) getOrLoad(ctx context.Context, key K, load func() (V, error)) (value V, _ error) {
	for ctx.Err() == nil {
		entry, found := c.entries.Get(key)
		if !found {
			entry = &cacheEntry[V]{loaded: make(chan struct{})}
			if found, _ := c.entries.ContainsOrAdd(key, entry); found {
				continue
			}
			if entry.value, entry.err = load(); entry.err != nil {
				c.entries.Remove(key)
			}
			close(entry.loaded)
			return entry.value, entry.err
		}
		select {
		case <-entry.loaded:
			if !isCanceled(entry.err) {
				return entry.value, entry.err
			}
		case <-ctx.Done():
		}
	}
	return value, ctx.Err()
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
	blocks, err := c.groups.getOrLoad(ctx, at, func() ([]*Block, error) {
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
	blocks, err := c.frames.getOrLoad(ctx, frameKey{at, member}, func() ([]protocol.MemberBlock, error) { return f.readMemberBlocks(ctx, at, member) })
	if err != nil {
		return nil, err
	}
	index, found := slices.BinarySearchFunc(blocks, sequence, func(block protocol.MemberBlock, target protocol.Sequence) int {
		return cmp.Compare(block.Sequence, target)
	})
	if !found {
		return &protocol.MemberBlock{Sequence: sequence}, nil
	}
	return &blocks[index], nil
}
