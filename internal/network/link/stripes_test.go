package link

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestStripesRejectAPayloadAboveTheLimit(t *testing.T) {
	const sizeLimit = 5 * PieceSize
	var sender, receiver Stripes
	for index := range StripeCount {
		sender.Connections[index], receiver.Connections[index] = connectPair(t, 1<<20)
	}
	for _, size := range []int{sizeLimit, sizeLimit + 1} {
		require.Equal(t, sender.Enqueue(make([]byte, size)), true)
	}
	for _, connection := range sender.Connections {
		connection.Flush()
	}
	payload, err := receiver.ReadFrame(sizeLimit)
	require.NoError(t, err)
	require.Equal(t, len(payload), sizeLimit)
	_, err = receiver.ReadFrame(sizeLimit)
	require.ErrorIs(t, err, ErrFrameTooLarge)
}
