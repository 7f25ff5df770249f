package storage_test

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBypassedBlocksOutlastLaterCommitsAndRestarts(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	parent, child, conflicting := newBlock(1, 1, 10), newBlock(1, 2, 10), newBlock(2, 2, 20)
	child.Block.Parent = parent.Block.Hash
	child.Block.Seal()
	for _, block := range []*protocol.FullBlock{parent, child, conflicting} {
		store.AppendBlock(block)
	}
	commitRange(t, store, 10, 40)
	require.NoError(t, store.Close())

	store, recovery := openStore(t, disk)
	if !recovery.Intact || len(recovery.Uncommitted) > 0 {
		t.Fatalf("recovery is %+v, expected an intact log without uncommitted blocks", recovery)
	}
	headers := store.ReadBypassedChain(2, child.Block.Hash)
	if len(headers) != 2 {
		t.Fatalf("the bypassed chain has %d blocks, expected 2", len(headers))
	}
	for _, header := range headers {
		store.CommitBypassed(header)
	}
	require.NoError(t, store.Close())

	store, _ = openStore(t, disk)
	for _, expected := range []*protocol.FullBlock{parent, child} {
		if actual, err := store.ReadBlock(expected.Block.Sequence); err != nil || !isEncodingEqual(actual, expected) {
			t.Errorf("block %d differs from what was appended, error %v", expected.Block.Sequence, err)
		}
	}
	if headers := store.ReadBypassedChain(2, conflicting.Block.Hash); len(headers) > 0 {
		t.Error("the conflicting block remains, although its sequence has a committed block")
	}
}

func TestBackfillReleasesABypassedBlock(t *testing.T) {
	store, _ := openStore(t, newFormattedDisk(t))
	bypassed := newBlock(2, 1, 10)
	store.AppendBlock(bypassed)
	commitRange(t, store, 2, 2)
	if !store.HoldsBlock(1, bypassed.Block.Hash) || store.HoldsBlock(1, getChainBlock(1).Block.Hash) {
		t.Error("HoldsBlock does not report exactly the bypassed block at sequence 1")
	}
	store.AppendHistory(getChainBlock(1), getResults(1))
	require.NoError(t, store.Flush())
	if headers := store.ReadBypassedChain(1, bypassed.Block.Hash); len(headers) > 0 {
		t.Error("the bypassed block remains after its sequence was backfilled")
	}
}
