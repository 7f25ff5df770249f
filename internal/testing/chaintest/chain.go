// Package chaintest builds correctly signed histories without consensus, and replicas that have stored them.
package chaintest

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// InstructionSize is the size of each instruction of NewRequest. Half of its bytes are random.
const InstructionSize = 64

// Application answers each instruction with the checksum of all instructions so far.
type Application struct{ checksum uint32 }

// LoadGenesis implements application.Application.
func (a *Application) LoadGenesis() error {
	a.checksum = 0
	return nil
}

// Execute implements application.Application.
func (a *Application) Execute(request *application.Request, results application.ResultWriter) {
	for _, instruction := range request.Instructions {
		a.checksum = crc32.Update(a.checksum, crc32.IEEETable, instruction)
		results.WriteResult(binary.BigEndian.AppendUint32(nil, a.checksum))
	}
}

// Capture implements application.Application.
func (a *Application) Capture() application.Snapshot {
	return application.NewSnapshot(binary.BigEndian.AppendUint32(nil, a.checksum))
}

// Restore implements application.Application.
func (a *Application) Restore(source application.Source) error {
	state, err := application.ReadState(source)
	if err == nil {
		a.checksum = binary.BigEndian.Uint32(state)
	}
	return err
}

// Step is what a replica stores for one block. A nil field is not stored.
type Step struct {
	Block       *protocol.FullBlock
	Results     *protocol.BlockResults
	Certificate *protocol.Certificate
	Manifest    *protocol.Manifest
	Proof       *protocol.EpochProof
}

// Chain is one history of the cluster of fixture.NewCommittee.
type Chain struct {
	Genesis *protocol.Committee
	Epochs  *protocol.Epochs
	// Replicas holds the identities in the latest epoch.
	Replicas []*protocol.Identity
	Steps    []Step
	Chunks   ChunkMap

	executor       *execution.Executor
	random         *rand.ChaCha8
	lanes          protocol.Lanes
	requestNumbers []uint64
}

// ChunkMap implements execution.ChunkWriter.
type ChunkMap map[protocol.Hash][]byte

// HasChunk implements execution.ChunkWriter.
func (m ChunkMap) HasChunk(hash protocol.Hash) bool { return m[hash] != nil }

// WriteChunk implements execution.ChunkWriter.
func (m ChunkMap) WriteChunk(ref protocol.ChunkRef, data []byte) error {
	m[ref.Hash] = slices.Clone(data)
	return nil
}

func newKey(member int, epoch protocol.Epoch) *signing.PrivateKey {
	return signing.NewPrivateKey([32]byte{byte(member), byte(epoch)})
}

// New returns a history of one block, in which every client key opens a session.
func New(t testing.TB, seed byte, replicaCount int) *Chain {
	genesis := fixture.NewCommittee(replicaCount)
	c := &Chain{
		Genesis: genesis, Chunks: ChunkMap{}, executor: execution.New(genesis, &Application{}), random: rand.NewChaCha8([32]byte{seed}),
		lanes: make(protocol.Lanes, replicaCount), requestNumbers: make([]uint64, replicaCount),
	}
	c.enterEpoch(protocol.NewEpochs(genesis))
	require.NoError(t, c.executor.LoadGenesis())
	var requests []*protocol.Request
	for key := range replicaCount {
		request := &protocol.Request{Key: protocol.KeyID(key), Kind: protocol.RequestOpen, Session: 1, InstructionCount: 1, Payload: protocol.AppendItem(nil, make([]byte, 16))}
		request.Sign(genesis, newKey(key, 0))
		requests = append(requests, request)
	}
	c.AppendBlock(requests...)
	return c
}

// NewStandard returns 50 blocks of 4 replicas, of which 49 hold 10 instructions, with snapshots at 40 and 45.
func NewStandard(t testing.TB, seed byte) *Chain {
	c := New(t, seed, 4)
	for len(c.Steps) < 50 {
		repeated := c.NewRequest(0, 7)
		if c.AppendBlock(repeated, c.NewRequest(1+len(c.Steps)%3, 3), repeated); len(c.Steps) == 40 || len(c.Steps) == 45 {
			c.TakeSnapshot(t)
		}
	}
	return c
}

func (c *Chain) enterEpoch(epochs *protocol.Epochs) {
	c.Epochs, c.Replicas = epochs, nil
	for member := range epochs.Latest().MemberCount() {
		c.Replicas = append(c.Replicas, &protocol.Identity{Committee: epochs.Latest(), Self: protocol.MemberID(member), Signer: newKey(member, epochs.Latest().Epoch)})
	}
}

// NewRequest returns the next request of member's client key.
func (c *Chain) NewRequest(member, instructionCount int) *protocol.Request {
	c.requestNumbers[member]++
	number := c.requestNumbers[member]
	request := &protocol.Request{Key: protocol.KeyID(member), Session: 1, Number: number, Acknowledged: number - 1, InstructionCount: uint16(instructionCount)}
	var instruction [InstructionSize]byte
	for range instructionCount {
		_, _ = c.random.Read(instruction[:InstructionSize/2]) // It never fails.
		request.Payload = protocol.AppendItem(request.Payload, instruction[:])
	}
	request.Sign(c.Genesis, newKey(member, 0))
	return request
}

// NewRun returns the next requests of member's client key, of one instruction each, under one signature.
func (c *Chain) NewRun(member, requestCount int) (run protocol.Run) {
	for range requestCount {
		run = append(run, c.NewRequest(member, 1))
	}
	c.Epochs.Latest().SignRequests(run, newKey(member, 0))
	return run
}

// AppendBlock orders requests, each run in a batch of its own.
func (c *Chain) AppendBlock(requests ...*protocol.Request) {
	var batches []*protocol.Batch
	for run := range protocol.ListRuns(requests) {
		c.lanes[0] = protocol.Position{Incarnation: 1, Number: c.lanes[0].Number + 1}
		batches = append(batches, c.Replicas[0].NewBatch(c.lanes[0], run))
	}
	c.AppendContent(protocol.BlockContent{}, batches...)
}

// AppendContent commits and executes a block with content and batches.
func (c *Chain) AppendContent(content protocol.BlockContent, batches ...*protocol.Batch) {
	parent, committee := &protocol.Block{}, c.Epochs.Latest()
	if len(c.Steps) > 0 {
		parent = c.GetStep(len(c.Steps)).Block.Block
	}
	content.View = 1
	for _, batch := range batches {
		content.Batches = append(content.Batches, batch.BatchRef)
	}
	block := &protocol.FullBlock{Block: committee.NewChild(parent, content), Batches: batches}
	certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Block: block.Block.ID()}
	for _, replica := range c.Replicas[:committee.Quorum()] {
		certificate.Signatures = append(certificate.Signatures, replica.NewVote(protocol.PhaseCommit, block.Block.ID()).ReplicaSignature)
	}
	results, _ := c.executor.Execute(block)
	c.Steps = append(c.Steps, Step{Block: block, Results: &results, Certificate: certificate})
}

// RotateKeys appends the last block of the epoch, which replaces every replica key and adds addedKeys. Only its epoch proof certifies it.
func (c *Chain) RotateKeys(addedKeys ...protocol.ClientKey) {
	next := c.Epochs.Latest().NewSuccessor()
	next.ClientKeys = append(next.ClientKeys, addedKeys...)
	c.ChangeEpoch(next)
}

// ChangeEpoch is RotateKeys for the successor configuration next.
func (c *Chain) ChangeEpoch(next protocol.Configuration) {
	change := &protocol.EpochChange{Next: next}
	for member := range change.Next.Members {
		change.Next.Members[member].ReplicaKey = newKey(member, change.Next.Epoch).PublicKey()
	}
	for _, replica := range c.Replicas {
		change.Approvals = append(change.Approvals, replica.NewChangeApproval(&change.Next).ReplicaSignature)
	}
	c.AppendContent(protocol.BlockContent{Change: change})
	last := c.GetStep(len(c.Steps))
	last.Proof, last.Certificate = &protocol.EpochProof{Last: last.Block.Block, Certificate: last.Certificate}, nil
	c.enterEpoch(c.Epochs.Append(last.Proof))
}

// TakeSnapshot adds a snapshot to the last step.
func (c *Chain) TakeSnapshot(t testing.TB) {
	chunks, err := c.executor.Capture().Save(c.Chunks)
	require.NoError(t, err)
	last := c.GetStep(len(c.Steps))
	last.Manifest = &protocol.Manifest{Block: last.Block.Block, Lanes: slices.Clone(c.lanes), Chunks: chunks}
}

// GetStep returns the step of the block at sequence.
func (c *Chain) GetStep(sequence int) *Step { return &c.Steps[sequence-1] }
