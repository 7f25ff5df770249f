package recordstore

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// getFullKeySet returns the key set of an index that has been built with o.
func (o *Options) getFullKeySet() keySet {
	if o.ListAddedKeys == nil {
		return keySetInitial
	}
	return keySetComplete
}

func (s *Store) getKeySet() keySet {
	if s.LacksAddedKeys() {
		return keySetPartial
	}
	return s.options.getFullKeySet()
}

// LacksAddedKeys reports whether a release without Options.ListAddedKeys has written the index of a trusted store.
// A lookup of an added key may then miss records until AddKeys has succeeded.
func (s *Store) LacksAddedKeys() bool { return s.lacksAddedKeys.Load() }

// AddKeys reads every record, and durably indexes it under Options.ListAddedKeys. An entry that the index has already
// is harmless, so an interrupted call can be repeated. AddKeys must not run beside Append or DropPartitionsBefore.
func (s *Store) AddKeys(ctx context.Context) error {
	if err := s.indexAddedKeys(ctx); err != nil {
		return err
	}
	if err := s.Sync(); err != nil {
		return err
	}
	s.lacksAddedKeys.Store(false)
	// The empty change makes the next Sync sign the new key set.
	return s.Append(nil, s.GetState())
}

func (s *Store) indexAddedKeys(ctx context.Context) error {
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(min(runtime.GOMAXPROCS(0), cap(s.readSlots)))
	for partition, sizes := range s.getContent().logs {
		scans.Go(func() error {
			return s.scanLog(ctx, newLocation(partition, 0), sizes.size, func(start, _ location, value []byte) error {
				keys, err := s.options.ListAddedKeys(value)
				if err != nil {
					return fmt.Errorf("%w: %w", ErrDamaged, err)
				}
				return s.addEntries(keys, start)
			})
		})
	}
	return s.failures.keepIfPermanent(scans.Wait())
}

// addEntries indexes the record at start under keys.
func (s *Store) addEntries(keys []string, start location) error {
	if len(keys) == 0 {
		return nil
	}
	return s.applyChange(func(*content) ([]entry, error) { return s.appendEntries(nil, Record{Keys: keys}, start) })
}
