package repair

import (
	"testing"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestResponseOfALargeClusterFitsInAMessage(t *testing.T) {
	const blockCount = 400
	for quorum, isComplete := range map[int]bool{21: true, 683: false} {
		history := chaintest.NewWithClockReadings(t, blockCount, quorum)
		tip := history.GetStep(blockCount).Block.Block
		s := &service{Config{Chain: chain.New(environment.Runtime{}, nil, tip, nil), Store: history.StartReplica(t, history.Steps).Log}}
		response, _ := s.prepareHeaders(1, &protocol.HeaderRequest{Sequence: tip.Sequence, Hash: tip.Hash, Count: blockCount})()
		require.Equal(t, len(protocol.Encode(response)) < protocol.ClassBulk.MaxMessageSize(), true)
		headers := response.(*protocol.HeaderResponse).Headers
		require.Equal(t, headers[1].Hash, tip.Parent)
		require.Equal(t, len(headers) == blockCount, isComplete)
	}
}
