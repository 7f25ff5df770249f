package storage_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

var testIdentity = storage.Identity{ClusterID: protocol.Hash{1}, Replica: 2}

var testCommittee = fixture.NewCommittee(4)

// digestSigner stands in for Ed25519, since the store checks no signature.
type digestSigner struct{}

func (digestSigner) Sign(digest signing.Digest) (signature signing.Signature) {
	copy(signature[:], digest[:])
	copy(signature[len(digest):], digest[:])
	return signature
}

func newRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

// newBlock returns a block that depends only on its arguments.
func newBlock(view protocol.View, sequence protocol.Sequence, payloadSizes ...int) *protocol.FullBlock {
	origin := &protocol.Identity{Committee: testCommittee, Signer: digestSigner{}}
	block := &protocol.FullBlock{Block: &protocol.Block{View: view, Sequence: sequence}}
	for index, size := range payloadSizes {
		request := &protocol.Request{InstructionCount: 1, Payload: protocol.AppendItem(nil, newRandomBytes(uint64(sequence), size))}
		request.Sign(origin.Committee, origin.Signer)
		batch := origin.NewBatch(protocol.Position{Incarnation: 1, Number: uint64(index + 1)}, []*protocol.Request{request})
		block.Batches, block.Block.Batches = append(block.Batches, batch), append(block.Block.Batches, batch.BatchRef)
	}
	block.Block.Seal()
	return block
}

// getChainBlock returns the block that every test commits at sequence.
func getChainBlock(sequence protocol.Sequence) *protocol.FullBlock {
	block, found := chainBlocks.Load(sequence)
	if !found {
		block = newBlock(1, sequence, []int{int(sequence * 331 % 1500), 20}[:sequence%3]...)
		chainBlocks.Store(sequence, block)
	}
	return block.(*protocol.FullBlock)
}

var chainBlocks sync.Map

func getResults(sequence protocol.Sequence) protocol.BlockResults {
	return protocol.BlockResults{PreviousChain: protocol.Hash{byte(sequence)}, Data: newRandomBytes(uint64(sequence), int(sequence%40))}
}

func getCertificate(sequence protocol.Sequence) *protocol.Certificate {
	return &protocol.Certificate{Phase: protocol.PhaseCommit, Block: getChainBlock(sequence).Block.ID()}
}

func isEncodingEqual(a, b protocol.Codable) bool {
	return bytes.Equal(protocol.Encode(a), protocol.Encode(b))
}

func newFormattedDisk(t testing.TB) *memoryfs.FileSystem {
	t.Helper()
	disk := memoryfs.New()
	require.NoError(t, storage.Format(disk, testIdentity))
	return disk
}

const testSegmentSize = 4096

func openStore(t testing.TB, fileSystem storage.FileSystem) (*storage.Store, *storage.Recovery) {
	t.Helper()
	store, recovery, err := storage.Open(fileSystem, testIdentity, storage.Options{SegmentSize: testSegmentSize})
	require.NoError(t, err)
	return store, recovery
}

// commitRange appends, commits and syncs each block with its certificate and results.
func commitRange(t testing.TB, store *storage.Store, first, last protocol.Sequence) {
	t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		store.AppendBlock(getChainBlock(sequence))
		store.Commit(getChainBlock(sequence), getCertificate(sequence))
		store.AppendResults(sequence, getResults(sequence))
		require.NoError(t, store.Sync())
	}
}

// requireHistory checks that the blocks and results from first through last read back unchanged.
func requireHistory(t testing.TB, store *storage.Store, first, last protocol.Sequence) {
	t.Helper()
	for sequence := first; sequence <= last; sequence++ {
		block, err := store.ReadBlock(sequence)
		require.NoError(t, err)
		results, err := store.ReadResults(sequence)
		require.NoError(t, err)
		if expected := getResults(sequence); !isEncodingEqual(block, getChainBlock(sequence)) || !isEncodingEqual(&results, &expected) {
			t.Fatalf("block or results at sequence %d differ from what was written", sequence)
		}
	}
}

// requireGap checks the highest gap in 1..through. Zeros expect no gap.
func requireGap(t testing.TB, store *storage.Store, through, expectedFirst, expectedLast protocol.Sequence) {
	t.Helper()
	gaps := store.ListGaps(through)
	if first, last, found := gaps.FindRun(gaps.Max()); first != expectedFirst || last != expectedLast || found != (expectedLast > 0) {
		t.Fatalf("the highest gap through %d is %d, %d, %t, expected %d..%d", through, first, last, found, expectedFirst, expectedLast)
	}
}

func listSegments(t testing.TB, disk storage.FileSystem) []string {
	t.Helper()
	names, err := disk.List("log")
	require.NoError(t, err)
	for index := range names {
		names[index] = "log/" + names[index]
	}
	return names
}
