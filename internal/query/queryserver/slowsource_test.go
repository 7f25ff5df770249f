package queryserver

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

// slowSource is an archive that takes latency for each block.
type slowSource struct {
	Source
	latency time.Duration
}

func (s slowSource) ReadExecutedBlock(ctx context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	if err := wait.Sleep(ctx, s.latency); err != nil {
		return protocol.ExecutedBlock{}, err
	}
	return s.Source.ReadExecutedBlock(ctx, sequence)
}

func (s slowSource) ReadMemberBlock(ctx context.Context, member protocol.MemberID, sequence protocol.Sequence) (*protocol.MemberBlock, error) {
	if err := wait.Sleep(ctx, s.latency); err != nil {
		return nil, err
	}
	return s.Source.ReadMemberBlock(ctx, member, sequence)
}

func newSlowFixture(t *testing.T, latency time.Duration) *participantFixture {
	f := newParticipantFixture(t)
	for replica, handler := range f.handlers {
		config := handler.config
		config.Source = slowSource{config.Source, latency}
		f.handlers[replica] = NewHandler(config)
	}
	return f
}

func TestEveryAttemptToReadFromASlowArchiveMakesProgress(t *testing.T) {
	const latency, attemptTimeout = 300 * time.Millisecond, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t, latency)
		reader := f.newReader(denseMember)
		var instructions []string
		for first := protocol.Sequence(1); first <= blockCount; {
			linkCount := reader.CountFollowedLinks()
			ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
			entries, next, err := reader.ReadEntries(ctx, first, blockCount)
			cancel()
			if err != nil {
				require.Equal(t, reader.CountFollowedLinks() > linkCount, true)
				continue
			}
			for _, entry := range entries {
				instructions = append(instructions, string(entry.Instruction))
			}
			first = next
		}
		require.Equal(t, slices.Equal(instructions, f.instructions[denseMember]), true)
	})
}

func TestSlowArchiveGivesAShortPageOfAKeysHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t, 100*time.Millisecond)
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			return f.handlers[replica].HandleQuery(ctx, 0, payload)
		}, 0)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		page, err := reader.ReadKeyPageFrom(ctx, 1, 0, 1, blockCount)
		require.NoError(t, err)
		require.Equal(t, page.Entries[0].Sequence > page.Next && page.Next > 0, true)
		blocks, err := reader.ReadBlocks(ctx, 1, blockCount)
		require.NoError(t, err)
		require.Equal(t, len(blocks) < blockCount, true)
	})
}

func TestParticipantDownloadsAPageOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		reader := f.newReader(denseMember)
		first, _, err := reader.ReadEntries(t.Context(), 1, blockCount)
		require.NoError(t, err)
		f.queryCount.Store(0)
		entries, err := readAllEntries(t.Context(), reader)
		require.NoError(t, err)
		require.Equal(t, len(first) < len(entries) && len(entries) == len(f.instructions[denseMember]), true)
		require.Equal(t, f.queryCount.Load(), 0)
	})
}
