package queryserver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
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

func TestParticipantReadsEarlierBlocksWhileALaterOneIsOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newParticipantFixture(t)
		for replica, handler := range f.handlers {
			config := handler.config
			config.Source = offlineSource{config.Source, blockCount / 2}
			f.handlers[replica] = NewHandler(config)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		entries, _, err := f.newReader(denseMember).ReadEntries(ctx, 2, 2)
		require.NoError(t, err)
		require.Equal(t, len(entries), 1)
		knownbug.ExpectFailure(t, "H3209", func(t testing.TB) {
			_, _, err := f.newReader(denseMember).ReadEntries(ctx, 2, 10)
			require.NoError(t, err)
		})
	})
}
