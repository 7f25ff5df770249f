package recordstore

import (
	"context"
	"math/rand/v2"
)

// AddRandomEntries adds about entryCount index entries without records, which no lookup of a new key
// would read. It leaves every level but the last nearly full, so that the next merges rewrite the index.
func (s *Store) AddRandomEntries(ctx context.Context, entryCount uint64) error {
	for depth := uint8(0); entryCount>>(levelBits*depth) > 0; depth++ {
		nodeEntryCount := min(entryCount>>(levelBits*depth), s.options.MaxNodeEntries*19/20)
		hashSpacing := (^uint64(0) >> (levelBits * depth)) / nodeEntryCount
		encoded := make([]byte, 0, nodeEntryCount*entrySize)
		for prefix := range uint64(1) << (levelBits * depth) {
			added := &cursor{entries: encoded}
			for index := range nodeEntryCount {
				added.entries = appendEntry(added.entries, entry{hash: prefix<<(64-levelBits*depth) + index*hashSpacing + rand.Uint64N(hashSpacing)})
			}
			if err := s.replaceRuns(nil, func(r *replacement) error {
				return r.mergeInto(ctx, node{depth, prefix}, nil, []*cursor{added}, nodeEntryCount, 0)
			}); err != nil {
				return err
			}
			entryCount -= nodeEntryCount
		}
	}
	return nil
}
