// Package commit applies committed blocks to the replicated state and the log, and detects when the results
// differ from those of the other replicas. It is deterministic.
package commit

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
)

// State describes the replicated state after one block.
type State struct {
	Sequence         protocol.Sequence
	BlockHash        protocol.Hash
	ResultChain      protocol.Hash
	InstructionCount uint64
	Candidates       *governance.Candidates
}

// Machine is everything that a manifest describes: the executor, its last block and the lane positions.
// The pipeline, the replay at start and the audit all advance it with ApplyBlock. Its methods are called one
// at a time, beginning with LoadGenesis or Restore.
type Machine struct {
	genesis  *protocol.Committee
	executor *execution.Executor
	// block is nil while no state is loaded.
	block *protocol.Block
	lanes protocol.Lanes
}

// NewMachine returns a machine for app in the cluster whose first committee is genesis.
func NewMachine(genesis *protocol.Committee, app application.Application) *Machine {
	return &Machine{genesis: genesis, executor: execution.New(genesis, app)}
}

// Executor returns the executor, for its queries and failures.
func (m *Machine) Executor() *execution.Executor { return m.executor }

// Block returns the last applied block, or nil while no state is loaded.
func (m *Machine) Block() *protocol.Block { return m.block }

// LoadGenesis resets the state to that before block 1.
func (m *Machine) LoadGenesis() error {
	m.block, m.lanes = &protocol.Block{}, make(protocol.Lanes, m.genesis.MemberCount())
	return m.executor.LoadGenesis()
}

// Restore replaces the state with that of manifest. After an error, no state is loaded.
func (m *Machine) Restore(manifest *protocol.Manifest, reader execution.ChunkReader) error {
	m.block = nil
	if err := m.executor.Restore(manifest.Chunks, reader); err != nil {
		return err
	}
	m.block, m.lanes = manifest.Block, slices.Clone(manifest.Lanes)
	return nil
}

// ApplyBlock executes block, which must extend the last applied one.
func (m *Machine) ApplyBlock(block *protocol.FullBlock) (protocol.BlockResults, []protocol.Reply, error) {
	if block.Block.Parent != m.block.Hash {
		return protocol.BlockResults{}, nil, fmt.Errorf("parent of block %d is %s, expected %s", block.Block.Sequence, block.Block.Parent, m.block.Hash)
	}
	if err := m.lanes.Advance(block.Block); err != nil {
		return protocol.BlockResults{}, nil, err
	}
	m.block = block.Block
	results, replies := m.executor.Execute(block)
	return results, replies, nil
}

// GetState describes the loaded state.
func (m *Machine) GetState() State {
	return State{
		Sequence: m.block.Sequence, BlockHash: m.block.Hash,
		ResultChain: m.executor.ResultChain(), InstructionCount: m.executor.InstructionCount(), Candidates: m.executor.GetCandidates(),
	}
}

// NewManifest returns the manifest of the loaded state, without its chunks.
func (m *Machine) NewManifest() *protocol.Manifest {
	return &protocol.Manifest{Block: m.block, Lanes: slices.Clone(m.lanes)}
}
