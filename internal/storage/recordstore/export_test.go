package recordstore

import (
	"context"
	"errors"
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
		nodeCount := uint64(1) << (levelBits * depth)
		for first := uint64(0); first < nodeCount; first += childCount {
			writers.Go(func() error {
				return s.replaceRuns(nil, func(r *replacement) (err error) {
					for prefix := first; prefix < min(first+childCount, nodeCount); prefix++ {
						r.addOutput(node{depth, prefix}, nodeEntryCount)
					}
					for _, output := range r.outputs {
						added := &cursor{entries: make([]byte, 0, nodeEntryCount*entrySize)}
						for index := range nodeEntryCount {
							added.entries = appendEntry(added.entries, entry{hash: output.node.prefix<<(64-levelBits*depth) + index*hashSpacing + rand.Uint64N(hashSpacing)})
						}
						err = errors.Join(err, r.mergeInto(ctx, output, nil, []*cursor{added}, 0))
					}
					return err
				})
			})
		}
		entryCount -= nodeCount * nodeEntryCount
		if err := writers.Wait(); err != nil {
			return err
		}
	}
	return nil
}
