package queryserver

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLinksOfABlockBeyondTheStateAreNotCached(t *testing.T) {
	config := newParticipantFixture(t).handlers[0].config
	var executed protocol.Sequence
	config.GetLastLinkedSequence = func(protocol.MemberID) (_, _ protocol.Sequence, _ error) { return 0, executed, nil }
	scan := &scanner{source: config.Source, sortedBlocks: newSortedBlockCache(&config)}
	for _, executed = range []protocol.Sequence{9, 10} {
		_, err := scan.readParticipantBlock(t.Context(), denseMember, 10)
		require.NoError(t, err)
		require.Equal(t, scan.sortedBlocks.findBlock(10) != nil, executed == 10)
	}
}
