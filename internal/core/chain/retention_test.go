package chain

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// completeSource holds every batch.
type completeSource struct{ BatchSource }

func (completeSource) FindBatch(ref *protocol.BatchRef) *protocol.Batch {
	return &protocol.Batch{BatchRef: *ref}
}

func (completeSource) HandleSnapshot() {}

type stoppedClock struct{ environment.Environment }

func (stoppedClock) Now() time.Duration { return time.Second }

func TestRetainedBatchesAreBoundedAndReleased(t *testing.T) {
	const batchSize, blockCount = 1 << 20, 200
	committee := fixture.NewCommittee(4)
	c := New(environment.Runtime{Environment: stoppedClock{}}, nil, committee.Base, nil)
	c.EnterEpoch(committee)
	c.SetBatchSource(completeSource{})
	addBlock := func(sequence protocol.Sequence) *Entry {
		return c.AddHeader(&protocol.Block{Sequence: sequence, Hash: protocol.Hash{byte(sequence)}, Batches: []protocol.BatchRef{{Size: batchSize}}})
	}
	for sequence := range protocol.Sequence(blockCount) {
		addBlock(sequence + 1)
	}
	require.Equal(t, c.GetRetainedSize(), maxRetainedSize)
	c.SetFloor(blockCount)
	last := addBlock(blockCount + 1)
	require.Equal(t, c.GetRetainedSize(), batchSize)
	c.InstallSnapshot(&protocol.Manifest{Block: last.Block})
	require.Equal(t, c.GetRetainedSize(), 0)
}
