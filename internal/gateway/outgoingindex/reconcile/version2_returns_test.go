package reconcile

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReturnsAreReadFromVersions2And3(t *testing.T) {
	epochs := protocol.NewEpochs(protocol.NewCommittee(protocol.Hash{}, protocol.Configuration{Version: protocol.Version1}, nil))
	// The epoch of version n ends with block 10n.
	for _, expectedLast := range []protocol.Sequence{99, 99, 30} {
		current := epochs.Latest()
		next := current.NewSuccessor()
		next.Version++
		epochs = epochs.Append(&protocol.EpochProof{Last: &protocol.Block{
			Epoch: current.Epoch, Sequence: 10 * protocol.Sequence(current.Version), Change: &protocol.EpochChange{Next: next},
		}})
		after, last := FindVersion2Blocks(epochs, 99)
		require.Equal(t, [2]protocol.Sequence{after, last}, [2]protocol.Sequence{10, expectedLast})
	}
}
