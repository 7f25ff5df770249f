package backfill

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestResponseOfALargeClusterFitsInAMessage(t *testing.T) {
	const blockCount = 400
	for quorum, isComplete := range map[int]bool{21: true, 683: false} {
		history := chaintest.NewWithClockReadings(t, blockCount, quorum)
		s := &service{Config{Store: history.StartReplica(t, history.Steps).Log}, &copyCounter{}}
		for _, content := range []protocol.HistoryContent{protocol.HistoryBlocks, protocol.HistoryLinks} {
			message, _ := s.prepareHistory(1, &protocol.HistoryRequest{First: 1, Last: blockCount, SizeLimit: 1 << 20, Content: content})()
			require.Equal(t, len(protocol.Encode(message)) < protocol.ClassBulk.MaxMessageSize(), true)
			response := message.(*protocol.HistoryResponse)
			itemCount := len(response.Blocks) + len(response.Links)
			require.Equal(t, itemCount > 1, true)
			require.Equal(t, itemCount == blockCount, isComplete)
		}
	}
}
