package audit_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/audit"
	"mirova.example/viewsync/internal/core/follower/execution"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const testAccountCount = 1000

// step is what a replica stores for one block. A nil results or certificate is not stored.
type step struct {
	block       *protocol.FullBlock
	results     *protocol.BlockResults
	certificate *protocol.Certificate
	manifest    *protocol.Manifest
}

// testChain produces a correctly signed history of payments.
type testChain struct {
	committee *protocol.Committee
	replicas  []*protocol.Identity
	executor  *execution.Executor
	random    *rand.Rand
	steps     []step
	chunks    chunkMap
}

type chunkMap map[protocol.Hash][]byte

func (m chunkMap) HasChunk(hash protocol.Hash) bool { return m[hash] != nil }

func (m chunkMap) WriteChunk(hash protocol.Hash, data []byte) error {
	m[hash] = append([]byte(nil), data...)
	return nil
}

func newTestChain(t testing.TB, seed uint64, replicaCount int) *testChain {
	c := &testChain{random: rand.New(rand.NewPCG(seed, 0)), chunks: chunkMap{}}
	c.committee = fixture.NewCommittee(replicaCount)
	for id := range replicaCount {
		key := signing.NewPrivateKey([32]byte{byte(id)})
		c.replicas = append(c.replicas, &protocol.Identity{Committee: c.committee, Self: protocol.MemberID(id), Signer: key})
	}
	c.executor = execution.New(c.committee, c.newLedger())
	require.NoError(t, c.executor.LoadGenesis())
	c.appendBlock(&protocol.Request{Kind: protocol.RequestOpen, Session: 1, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, 16))}, 0)
	return c
}

func (c *testChain) newLedger() *ledger.Ledger {
	return ledger.New(ledger.Config{MemberCount: c.committee.MemberCount(), AccountCount: testAccountCount, Rules: ledger.Rules{IsTrial: true}})
}

func (c *testChain) newPayments(t testing.TB, count int) *protocol.Request {
	number := uint64(len(c.steps))
	request := &protocol.Request{Session: 1, Number: number, Acknowledged: number - 1, InstructionCount: uint16(count)}
	for range count {
		instruction, err := payment.AppendTransfer(nil, payment.Transfer{
			ID:       "payment",
			Debtor:   payment.GenerateAccount(0, c.committee.MemberCount()).ID,
			Creditor: payment.GenerateAccount(c.random.IntN(testAccountCount), c.committee.MemberCount()).ID,
			Amount:   c.random.Int64N(20),
		})
		require.NoError(t, err)
		request.Payload = protocol.AppendItem(request.Payload, instruction)
	}
	return request
}

// appendBlock orders request, signed with the key of replica signer. Only key 0 is the client's.
func (c *testChain) appendBlock(request *protocol.Request, signer int) {
	parent := &protocol.Block{}
	if len(c.steps) > 0 {
		parent = c.steps[len(c.steps)-1].block.Block
	}
	request.Sign(c.committee, c.replicas[signer].Signer)
	batch := c.replicas[0].NewBatch(protocol.Position{Incarnation: 1, Number: uint64(len(c.steps) + 1)}, []*protocol.Request{request})
	block := &protocol.FullBlock{Block: c.committee.NewChild(parent, protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}}), Batches: []*protocol.Batch{batch}}
	certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: block.Block.ID()}
	for _, replica := range c.replicas[:c.committee.Quorum()] {
		certificate.Signatures = append(certificate.Signatures, replica.NewVote(protocol.PhaseCommit, block.Block.ID()).ReplicaSignature)
	}
	results, _ := c.executor.Execute(block)
	c.steps = append(c.steps, step{block: block, results: &results, certificate: certificate})
}

func (c *testChain) takeSnapshot(t testing.TB) {
	chunks, err := c.executor.Capture().Save(c.chunks)
	require.NoError(t, err)
	last := &c.steps[len(c.steps)-1]
	last.manifest = &protocol.Manifest{Block: last.block.Block, Lanes: make([]protocol.Position, c.committee.MemberCount()), Chunks: chunks}
	last.manifest.Lanes[0] = last.block.Batches[0].Position
}

// newStandardChain returns 50 blocks, of which 49 hold 10 payments, with snapshots at 40 and 45.
func newStandardChain(t testing.TB, seed uint64) *testChain {
	c := newTestChain(t, seed, 4)
	for len(c.steps) < 50 {
		if c.appendBlock(c.newPayments(t, 10), 0); len(c.steps) == 40 || len(c.steps) == 45 {
			c.takeSnapshot(t)
		}
	}
	return c
}

func (c *testChain) getStep(sequence int) *step { return &c.steps[sequence-1] }

// writeSteps stores steps in a new data directory and returns the open store.
func (c *testChain) writeSteps(t testing.TB, disk storage.FileSystem, options storage.Options, steps []step) *storage.Store {
	store, _, err := storage.Open(disk, storage.Identity{ClusterID: c.committee.ClusterID}, options)
	require.NoError(t, err)
	for _, next := range steps {
		store.Commit(next.block, next.certificate)
		if next.results != nil {
			store.AppendResults(next.block.Block.Sequence, *next.results)
		}
		require.NoError(t, store.Flush())
		if next.manifest != nil {
			for _, chunk := range next.manifest.Chunks {
				require.NoError(t, store.Snapshots().WriteChunk(chunk.Hash, c.chunks[chunk.Hash]))
			}
			require.NoError(t, store.Snapshots().SaveManifest(next.manifest))
		}
	}
	require.NoError(t, store.Sync())
	return store
}

type testReplica struct {
	audit.Replica
	chain             *testChain
	store             *storage.Store
	disk, archiveDisk *memoryfs.FileSystem
}

// startReplica returns a running replica that holds steps.
func (c *testChain) startReplica(t testing.TB, steps []step) *testReplica {
	r := &testReplica{chain: c, disk: memoryfs.New(), archiveDisk: memoryfs.New()}
	r.Replica = audit.Replica{Committee: c.committee, Store: r.disk, Archive: r.archiveDisk}
	r.store = c.writeSteps(t, r.disk, storage.Options{SegmentSize: 4096}, steps)
	return r
}

func (r *testReplica) stopAndVerify(t testing.TB) (*audit.Report, error) {
	require.NoError(t, r.store.Close())
	return r.VerifyReplica(t.Context(), r.chain.newLedger())
}

func (r *testReplica) exportArchive(t testing.TB, through protocol.Sequence) (files []archive.FileRange, err error) {
	err = r.ExportArchive(t.Context(), through, 10_000, func(file archive.FileRange) { files = append(files, file) })
	return files, err
}

// flipBitIn damages the first occurrence of target on a disk.
func flipBitIn(t testing.TB, disk *memoryfs.FileSystem, target []byte) {
	t.Helper()
	for _, name := range disk.ListAll() {
		offset := -1
		require.NoError(t, disk.EditFile(name, func(data []byte) {
			if offset = strings.Index(string(data), string(target)); offset >= 0 {
				data[offset] ^= 1
			}
		}))
		if offset >= 0 {
			return
		}
	}
	t.Fatal("no file contains the target bytes")
}
