package safety

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/follower/chain"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// Fragments keeps the batches and headers that this replica has voted for outside a whole block. It releases one
// only when the log holds every committed block that can contain it.
type Fragments struct {
	log   *groupcommit.Queue
	store *storage.Store
	chain *chain.Chain

	list         []*fragment
	byHash       map[protocol.Hash]*fragment
	originWeight map[protocol.MemberID]int
}

// fragment has either a batch or a header.
type fragment struct {
	epoch protocol.Epoch
	// The fragment can be in the blocks from first through last. last is 0 until the fragment is obsolete.
	first, last protocol.Sequence
	batch       *protocol.Batch
	header      *protocol.Block
}

// Code implements protocol.Codable.
func (f *fragment) Code(c *protocol.Codec) {
	protocol.Uint32(c, &f.epoch)
	protocol.Uint64(c, &f.first)
	protocol.Optional(c, &f.batch)
	protocol.Optional(c, &f.header)
}

func (f *fragment) getHash() protocol.Hash {
	if f.batch != nil {
		return f.batch.Digest
	}
	return f.header.Hash
}

// LoadFragments restores the fragments of recovery, and adds their headers to blocks.
func LoadFragments(log *groupcommit.Queue, store *storage.Store, blocks *chain.Chain, recovery *storage.Recovery) (*Fragments, error) {
	f := &Fragments{log: log, store: store, chain: blocks, byHash: map[protocol.Hash]*fragment{}, originWeight: map[protocol.MemberID]int{}}
	for index, value := range recovery.Fragments {
		stored := new(fragment)
		if err := protocol.Decode(value, stored); err != nil {
			return nil, fmt.Errorf("log fragment %d: %w", index, err)
		}
		if f.indexFragment(stored); stored.header != nil && stored.header.Sequence > recovery.LastCommitted {
			blocks.AddHeader(stored.header)
		}
	}
	return f, nil
}

func (f *Fragments) indexFragment(added *fragment) {
	f.list, f.byHash[added.getHash()] = append(f.list, added), added
	if added.batch != nil {
		f.originWeight[added.batch.Origin] += int(added.batch.Weight)
	}
}

func (f *Fragments) storeFragment(added fragment) {
	if hash := added.getHash(); f.byHash[hash] == nil {
		added.first = f.chain.Tip().Sequence + 1
		f.indexFragment(new(added))
		f.log.Write(0, func(store *storage.Store) { store.SetFragment(hash, protocol.Encode(&added)) })
	}
}

// StoreBatch queues a write of a batch of epoch, unless it is stored.
func (f *Fragments) StoreBatch(epoch protocol.Epoch, batch *protocol.Batch) {
	f.storeFragment(fragment{epoch: epoch, batch: batch})
}

// StorePartialBlock queues a write of the header of entry and of the batches that it holds.
func (f *Fragments) StorePartialBlock(entry *chain.Entry) {
	for _, batch := range entry.Batches {
		if batch != nil {
			f.StoreBatch(entry.Block.Epoch, batch)
		}
	}
	f.storeFragment(fragment{epoch: entry.Block.Epoch, header: entry.Block})
}

// FindBatch returns the stored batch with digest, or nil.
func (f *Fragments) FindBatch(digest protocol.Hash) *protocol.Batch {
	if stored := f.byHash[digest]; stored != nil {
		return stored.batch
	}
	return nil
}

// GetWeight returns the weight of the stored batches of origin.
func (f *Fragments) GetWeight(origin protocol.MemberID) int { return f.originWeight[origin] }

func (f *Fragments) isObsolete(stored *fragment) bool {
	tip, lanes := f.chain.Tip(), f.chain.Lanes()
	if batch := stored.batch; batch != nil {
		return tip.Epoch > stored.epoch || tip.Epoch == stored.epoch && int(batch.Origin) < len(lanes) && batch.Position.Compare(lanes[batch.Origin]) <= 0
	}
	return stored.header.Sequence <= tip.Sequence
}

// ReleaseObsolete drops the fragments that no block outside the log can contain.
func (f *Fragments) ReleaseObsolete() {
	if len(f.list) == 0 {
		return
	}
	covered := f.store.ListBlockRanges().Union(f.store.ListPrunedRanges())
	f.list = slices.DeleteFunc(f.list, func(stored *fragment) bool {
		if stored.last == 0 && f.isObsolete(stored) {
			stored.last = f.chain.Tip().Sequence
		}
		if stored.last == 0 || len(storage.NewRange(stored.first, stored.last).Subtract(covered)) > 0 {
			return false
		}
		if delete(f.byHash, stored.getHash()); stored.batch != nil {
			f.originWeight[stored.batch.Origin] -= int(stored.batch.Weight)
		}
		f.log.Write(0, func(store *storage.Store) { store.SetFragment(stored.getHash(), nil) })
		return true
	})
}
