package outbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/testing/require"
)

// pebbleIndex is the alternative to recordstore. See journal/id-index.md.
type pebbleIndex struct {
	database       *pebble.DB
	usesAllFilters bool
}

func (p pebbleIndex) Commit(records []*Record, _ Progress) error {
	batch := p.database.NewBatch()
	defer batch.Close()
	var value []byte
	for _, record := range records {
		keys, err := record.getIdentifiers()
		value = record.AppendEncoding(value[:0])
		if err := errors.Join(err, batch.Set([]byte(hashPebbleKey(keys.paymentID)), value, nil)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

func hashPebbleKey(paymentID string) string {
	hash := sha256.Sum256([]byte(paymentID))
	return string(hash[:16])
}

func (p pebbleIndex) Get(paymentIDs ...string) ([]*Record, error) {
	keys, order, records := make([]string, len(paymentIDs)), make([]int, len(paymentIDs)), make([]*Record, len(paymentIDs))
	for index := range order {
		keys[index], order[index] = hashPebbleKey(paymentIDs[index]), index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(keys[a], keys[b]) })
	var group errgroup.Group
	for share := range slices.Chunk(order, len(order)/64+1) {
		group.Go(func() error {
			iterator, err := p.database.NewIter(&pebble.IterOptions{UseL6Filters: p.usesAllFilters})
			if err != nil {
				return err
			}
			for _, index := range share {
				if err == nil && iterator.SeekPrefixGE([]byte(keys[index])) {
					records[index] = new(Record)
					*records[index], err = decodeRecord(bytes.Clone(iterator.Value()))
				}
			}
			return errors.Join(err, iterator.Close())
		})
	}
	return records, group.Wait()
}

// BenchmarkPebbleGrowth gives Pebble half of 1 GB. Without filters in its last level, a lookup reads one
// data block there, and not a table's whole filter.
func BenchmarkPebbleGrowth(b *testing.B) {
	for name, usesAllFilters := range map[string]bool{"filters=all": true, "filters=upper": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				options := &pebble.Options{
					CacheSize: 512 << 20, MemTableSize: 64 << 20, LBaseMaxBytes: 512 << 20, L0CompactionThreshold: 4, L0StopWritesThreshold: 12,
					FormatMajorVersion: pebble.FormatNewest, CompactionConcurrencyRange: func() (int, int) { return 1, 3 }, Logger: pebbleLogger{testLogger},
				}
				options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
				if !usesAllFilters {
					options.Levels[6].FilterPolicy = pebble.NoFilterPolicy
				}
				database, err := pebble.Open(b.TempDir(), options)
				require.NoError(b, err)
				measureGrowth(b, pebbleIndex{database, usesAllFilters})
				require.NoError(b, database.Close())
			}
		})
	}
}
