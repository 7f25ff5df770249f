package statement

import (
	"context"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/pipeline"
)

// extractQueueLength is the number of extracts that wait for the replicas' confirmation at once.
const extractQueueLength = 4

// ScanEntries calls consume, in order, with the settled transfers of the blocks first through last that debit or
// credit the member of s.Index. Each call has whole blocks. Those of protocol version 1 must precede first.
func (s *Source) ScanEntries(ctx context.Context, first, last protocol.Sequence, consume func([]query.Entry) error) error {
	next := first
	err := pipeline.Map(ctx, extractQueueLength, func(_ context.Context, emit func(*extract) error) error {
		for stored := range s.Index.listExtracts(first, last) {
			if err := emit(stored); err != nil {
				return err
			}
		}
		return nil
	}, func(stored *extract) (*extract, error) { return s.confirmExtract(ctx, stored) }, func(confirmed *extract) error {
		if confirmed.last < next {
			return nil
		}
		if err := s.scanHistory(ctx, next, confirmed.first-1, consume); err != nil {
			return err
		}
		entries := slices.DeleteFunc(confirmed.entries, func(entry query.Entry) bool { return entry.Sequence < next || entry.Sequence > last })
		next = confirmed.last + 1
		return consume(entries)
	})
	if err != nil {
		return err
	}
	return s.scanHistory(ctx, next, last, consume)
}

// confirmExtract returns the zero extract if stored is from another execution than the cluster's.
func (s *Source) confirmExtract(ctx context.Context, stored *extract) (*extract, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	if chain, err := s.Reader.ReadResultChain(ctx, stored.last); err != nil || chain != stored.chainAfter {
		return &extract{}, err
	}
	stored.entries = s.selectEntries(stored.entries)
	return stored, nil
}

func (s *Source) selectEntries(entries []query.Entry) []query.Entry {
	decoder := entryDecoder{member: s.Index.member}
	return slices.DeleteFunc(entries, func(entry query.Entry) bool { return !decoder.decodeEntry(&entry) })
}

func (s *Source) scanHistory(ctx context.Context, first, last protocol.Sequence, consume func([]query.Entry) error) error {
	scan := query.Scan[[]query.Entry]{Reader: s.Reader, Timeout: s.Timeout, ConvertPage: func(entries []query.Entry) ([]query.Entry, error) {
		return s.selectEntries(entries), nil
	}}
	return scan.Run(ctx, first, last, consume)
}
