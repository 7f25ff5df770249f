package recordstore

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"
)

// AddRandomEntries adds about entryCount index entries without records, which no lookup of a new key
// would read. It leaves every level but the last nearly full, so that the next merges rewrite the index.
func (s *Store) AddRandomEntries(ctx context.Context, entryCount uint64) error {
	for depth := uint8(0); entryCount>>(levelBits*depth) > 0; depth++ {
		nodeEntryCount := min(entryCount>>(levelBits*depth), s.options.MaxNodeEntries*19/20)
		hashSpacing := (^uint64(0) >> (levelBits * depth)) / nodeEntryCount
		var writers errgroup.Group
		writers.SetLimit(childCount)
		for prefix := range uint64(1) << (levelBits * depth) {
			writers.Go(func() error {
				added := &cursor{entries: make([]byte, 0, nodeEntryCount*entrySize)}
				for index := range nodeEntryCount {
					added.entries = appendEntry(added.entries, entry{hash: prefix<<(64-levelBits*depth) + index*hashSpacing + rand.Uint64N(hashSpacing)})
				}
				return s.replaceRuns(nil, func(r *replacement) error {
					return r.mergeInto(ctx, node{depth, prefix}, nil, []*cursor{added}, nodeEntryCount, 0)
				})
			})
			entryCount -= nodeEntryCount
		}
		if err := writers.Wait(); err != nil {
			return err
		}
	}
	return nil
}
