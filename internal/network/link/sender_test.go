package link

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

const threeFrameLimit = 3 * (1 + frameOverhead)

func TestReliableFramesOutlastAFullQueueAndTheirAge(t *testing.T) {
	client, server := connectPair(t, threeFrameLimit)
	client.EnqueueReliable([]byte("a"))
	client.Enqueue([]byte("b"))
	client.EnqueueReliable([]byte("c"))
	require.Equal(t, client.Enqueue([]byte("d")), 1)
	require.Equal(t, client.DropStaleFrames(), 0)
	require.Equal(t, client.DropStaleFrames(), 1)
	client.Send([]byte("e"))
	for _, expected := range []string{"a", "c", "e"} {
		actual, err := server.ReadFrame(1)
		require.NoError(t, err)
		require.Equal(t, string(actual), expected)
	}
}

func TestQueueFullOfReliableFramesResetsTheConnection(t *testing.T) {
	client, server := connectPair(t, threeFrameLimit)
	for range 3 {
		require.Equal(t, client.EnqueueReliable([]byte("a")), 0)
	}
	require.Equal(t, client.EnqueueReliable([]byte("b")), 1)
	client.Flush()
	_, err := server.ReadFrame(1)
	require.Equal(t, err != nil, true)
}
