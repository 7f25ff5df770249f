package statement

import (
	"context"
	"errors"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

// readOwnExtract returns the one extract of a participant for some of the blocks from first to last. It has no result
// chains: those guard against a writer whose execution has diverged, and f+1 replicas have confirmed these entries.
func (s *Source) readOwnExtract(ctx context.Context, first, last protocol.Sequence) ([]extract, error) {
	entries, next, err := s.Reader.ReadEntries(ctx, first, last)
	x := &extractor{member: s.Index.member}
	for index := 0; index < len(entries) && err == nil; index++ {
		x.entry = entries[index]
		err = x.appendInstruction(x.entry.Index, x.entry.Instruction, x.entry.Result)
	}
	return []extract{{first: first, last: next - 1, entries: x.buffers}}, err
}

// scanOwnExtracts is query.Scan.Run for a participant.
func (s *Source) scanOwnExtracts(ctx context.Context, first, last protocol.Sequence, consume func([]extract) error) error {
	for first <= last {
		linkCount := s.Reader.CountFollowedLinks()
		pageContext, cancel := context.WithTimeout(ctx, s.Timeout)
		extracts, err := s.readOwnExtract(pageContext, first, last)
		cancel()
		// The way back from the newest block may take many pages, and Timeout applies to each.
		if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && s.Reader.CountFollowedLinks() > linkCount {
			continue
		}
		if err == nil {
			err = consume(extracts)
		}
		if err != nil {
			return err
		}
		first = extracts[0].last + 1
	}
	return nil
}

// ExpireIndex replaces FillIndex for a participant, whose readers fill the index. It deletes expired segments until ctx ends.
func (s *Source) ExpireIndex(ctx context.Context) {
	const queryTimeout = 10 * time.Second
	for wait.Sleep(ctx, fullSearchInterval) == nil {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		if windowStart, err := findWindowStart(queryContext, s.Reader); err == nil {
			s.Index.removeInvalidSegments()
			s.Index.removeSegmentsBefore(windowStart, maxExpiredSize)
		}
		cancel()
	}
}
