package queryserver

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/require"
)

// offlineSource lacks one block, as if its archive file were offline.
type offlineSource struct {
	Source
	offlineSequence protocol.Sequence
}

func (s offlineSource) ReadExecutedBlock(ctx context.Context, sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
	if sequence == s.offlineSequence {
		return protocol.ExecutedBlock{}, errors.New("the archive file is offline")
	}
	return s.Source.ReadExecutedBlock(ctx, sequence)
}

// H3209
func TestParticipantReadsEarlierBlocksWhileALaterOneIsOffline(t *testing.T) {
	const offlineSequence = sparseInterval*(blockCount/sparseInterval/2) + 1
	for _, member := range []protocol.MemberID{denseMember, sparseMember, idleMember} {
		for _, last := range []protocol.Sequence{2, 10, sparseInterval + 1, offlineSequence - 1} {
			synctest.Test(t, func(t *testing.T) {
				f := newParticipantFixture(t)
				expected, err := readRange(t.Context(), f.newReader(member), 2, last)
				require.NoError(t, err)
				for replica, handler := range f.handlers {
					config := handler.config
					config.Source = offlineSource{config.Source, offlineSequence}
					f.handlers[replica] = NewHandler(config)
				}
				reader, startTime := f.newReader(member), time.Now()
				actual, err := readRange(t.Context(), reader, 2, last)
				require.NoError(t, err)
				require.Equal(t, slices.Equal(actual, expected), true)
				require.Equal(t, time.Since(startTime) < 5*time.Second, true)
				// A range that includes an offline block of the member has no answer.
				_, err = readRange(t.Context(), reader, 2, offlineSequence+1)
				require.Equal(t, err == nil, member == idleMember)
			})
		}
	}
}

// readRange returns the instructions of the blocks first to last.
func readRange(ctx context.Context, reader *query.Reader, first, last protocol.Sequence) (instructions []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for first <= last {
		entries, next, err := reader.ReadEntries(ctx, first, last)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			instructions = append(instructions, string(entry.Instruction))
		}
		first = next
	}
	return instructions, nil
}

func TestSearchOfASlowArchiveContinuesAfterATimeout(t *testing.T) {
	const last, offlineSequence = 15 * sparseInterval, 15*sparseInterval + 1
	synctest.Test(t, func(t *testing.T) {
		f := newSlowFixture(t, 100*time.Millisecond)
		f.application.lastSequences[idleMember] = offlineSequence
		for replica, handler := range f.handlers {
			config := handler.config
			config.Source = offlineSource{config.Source, offlineSequence}
			f.handlers[replica] = NewHandler(config)
		}
		reader := f.newReader(idleMember)
		for {
			linkCount := reader.CountFollowedLinks()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			entries, next, err := reader.ReadEntries(ctx, 2, last)
			cancel()
			if err == nil {
				require.Equal(t, len(entries), 0)
				require.Equal(t, next, last+1)
				return
			}
			require.Equal(t, reader.CountFollowedLinks() > linkCount, true)
		}
	})
}

// H3981
func TestSearchKeepsADownloadThatOutlastsItsStep(t *testing.T) {
	const linkedSequence, offlineSequence, downloadTime = 15*sparseInterval + 1, 16*sparseInterval + 1, 2500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		for replica, handler := range f.handlers {
			config := handler.config
			config.Source = offlineSource{config.Source, offlineSequence}
			f.handlers[replica] = NewHandler(config)
		}
		var downloadCount atomic.Int64
		reader := query.NewReader(f.committee, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
			answer, err := f.handlers[replica].HandleQuery(ctx, getClientKey(sparseMember), payload)
			var request query.Request
			if protocol.Decode(payload, &request) != nil || request.Kind != query.KindLinkedHistory || request.First > linkedSequence || request.Last >= offlineSequence {
				return answer, err
			}
			downloadCount.Add(1)
			start := time.Now()
			query.ReportReceivedSize(ctx, func() uint64 { return 600 * uint64(time.Since(start).Milliseconds()) })
			return answer, errors.Join(err, wait.Sleep(ctx, downloadTime))
		}, sparseMember)
		instructions, err := readRange(t.Context(), reader, linkedSequence-2, offlineSequence-1)
		require.NoError(t, err)
		require.Equal(t, len(instructions), 2)
		// Any download of over 2 s is hedged once.
		require.Equal(t, downloadCount.Load(), 2)
	})
}
