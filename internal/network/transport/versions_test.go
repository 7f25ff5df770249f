package transport

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func newPayload(kind protocol.Kind, size int) []byte {
	payload := make([]byte, size)
	payload[0] = byte(kind)
	return payload
}

func TestOnlyASmallBatchBesideAControlFrameUsesTheControlConnection(t *testing.T) {
	t.Parallel()
	const small = protocol.MaxControlBatchSize
	for name, test := range map[string]struct {
		voteSize, batchSize int
		isRelease           bool
		expected            protocol.Class
	}{
		"beside a vote":  {voteSize: 100, batchSize: small, expected: protocol.ClassControl},
		"alone":          {batchSize: small, expected: protocol.ClassBatch},
		"large":          {voteSize: 100, batchSize: small + 1, expected: protocol.ClassBatch},
		"behind a queue": {voteSize: small, batchSize: small, expected: protocol.ClassBatch},
		"to v0.4.0":      {voteSize: 100, batchSize: small, isRelease: true, expected: protocol.ClassBatch},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replicas := newMesh(t, 2)
			startMesh(t, replicas)
			sender, receiver := replicas[0], replicas[1]
			if test.isRelease {
				sender.listPeers()[1].getControl().current.Load().wireVersion = protocol.MinWireVersion
			}
			var outbox Outbox
			if test.voteSize > 0 {
				sender.Enqueue(&outbox, 1, protocol.ClassControl, newPayload(protocol.KindVote, test.voteSize))
			}
			sender.Enqueue(&outbox, 1, protocol.ClassBatch, newPayload(protocol.KindBatch, test.batchSize))
			outbox.Flush()
			frame := receiver.receiveFrame(t)
			if protocol.Kind(frame.payload[0]) == protocol.KindVote {
				frame = receiver.receiveFrame(t)
			}
			require.Equal(t, frame.class, test.expected)
		})
	}
}

func TestPeerOfTheReleaseGetsNoKindThatItLacks(t *testing.T) {
	t.Parallel()
	replicas := newMesh(t, 2)
	startMesh(t, replicas)
	announcement := newPayload(protocol.KindNextProposal, 13)
	replicas[0].sendFrame(1, protocol.ClassControl, announcement)
	require.Equal(t, protocol.Kind(replicas[1].receiveFrame(t).payload[0]), protocol.KindNextProposal)

	replicas[0].listPeers()[1].getControl().current.Load().wireVersion = protocol.MinWireVersion
	replicas[0].sendFrame(1, protocol.ClassControl, announcement)
	replicas[0].sendFrame(1, protocol.ClassControl, newPayload(protocol.KindVote, 100))
	require.Equal(t, protocol.Kind(replicas[1].receiveFrame(t).payload[0]), protocol.KindVote)
}
