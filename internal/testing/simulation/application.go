package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

const (
	defaultChunkCount = 8
	entrySize         = 8
	instructionSize   = 2 + 8
)

// instructionID names an instruction. Each client numbers its instructions from 0.
type instructionID struct {
	key    protocol.KeyID
	serial uint64
}

func (id instructionID) encode(paddingSize int) []byte {
	data := make([]byte, instructionSize+paddingSize)
	binary.BigEndian.PutUint16(data, uint16(id.key))
	binary.BigEndian.PutUint64(data[2:], id.serial)
	return data
}

func decodeInstructionID(data []byte) instructionID {
	return instructionID{key: protocol.KeyID(binary.BigEndian.Uint16(data)), serial: binary.BigEndian.Uint64(data[2:])}
}

// effect is one execution of an instruction.
type effect struct {
	id     instructionID
	result uint64
}

// applicationState is a list of snapshot chunks, each an array of entries.
type applicationState struct {
	chunks [][]byte
	// digest is the sum of hashEntry over all entries.
	digest uint64
}

func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29 + 1
}

func hashEntry(chunkIndex, offset int, value uint64) uint64 {
	return mixHash(mixHash(uint64(chunkIndex)<<32, uint64(offset)), value)
}

func hashChunk(chunkIndex int, chunk []byte) (digest uint64) {
	for offset := 0; offset < len(chunk); offset += entrySize {
		digest += hashEntry(chunkIndex, offset, binary.BigEndian.Uint64(chunk[offset:]))
	}
	return digest
}

// newGenesisState returns chunks whose first entry is 0 and whose other entries are pseudorandom.
func newGenesisState(chunkCount, chunkSize int) (state applicationState) {
	for index := range chunkCount {
		chunk := make([]byte, chunkSize)
		for offset := entrySize; offset < chunkSize; offset += entrySize {
			binary.BigEndian.PutUint64(chunk[offset:], hashEntry(index, offset, 0))
		}
		state.chunks, state.digest = append(state.chunks, chunk), state.digest+hashChunk(index, chunk)
	}
	return state
}

// hashApplication folds each instruction into one entry and returns the entry's new value. It is
// neither idempotent nor commutative, so a repeated, lost or reordered instruction changes the state.
type hashApplication struct {
	needsPreciseTime bool
	genesis, state   applicationState
	// isModified marks the chunks that were copied for a write since the last LoadGenesis, Capture or
	// Restore. The others are shared and immutable.
	isModified []bool
	// baseline holds the chunks of the last Capture or Restore. It is nil after LoadGenesis.
	baseline [][]byte
	// processedBytes counts what has been executed, captured and restored.
	processedBytes int
	// effects lists the executions since the checker last took them.
	effects []effect
	// writes lists, by chunk, the changes since the last LoadGenesis or Restore, if isIncremental is set.
	writes        [][]entryWrite
	isIncremental bool
}

func (a *hashApplication) shareState(state applicationState) {
	a.state = applicationState{chunks: slices.Clone(state.chunks), digest: state.digest}
	a.isModified, a.baseline = make([]bool, len(state.chunks)), state.chunks
}

func (a *hashApplication) LoadGenesis() error {
	a.shareState(a.genesis)
	a.baseline, a.effects, a.writes = nil, nil, make([][]entryWrite, len(a.genesis.chunks))
	return nil
}

func (a *hashApplication) Execute(request *application.Request, results application.ResultWriter) {
	for _, instruction := range request.Instructions {
		id := decodeInstructionID(instruction)
		result := a.updateEntry(request, id)
		a.effects, a.processedBytes = append(a.effects, effect{id: id, result: result}), a.processedBytes+len(instruction)
		results.WriteResult(binary.BigEndian.AppendUint64(nil, result))
	}
}

func (a *hashApplication) updateEntry(request *application.Request, id instructionID) uint64 {
	// A client stays in one chunk for a while, so that some chunks survive a checkpoint interval.
	index := int((uint64(id.key) + id.serial/16) % uint64(len(a.state.chunks)))
	if !a.isModified[index] {
		a.state.chunks[index], a.isModified[index] = slices.Clone(a.state.chunks[index]), true
	}
	chunk := a.state.chunks[index]
	offset := entrySize * int(mixHash(uint64(id.key)<<48, id.serial)%uint64(len(chunk)/entrySize))
	previous := binary.BigEndian.Uint64(chunk[offset:])
	value := mixHash(mixHash(previous, uint64(request.Member)<<16|uint64(id.key)), id.serial)
	binary.BigEndian.PutUint64(chunk[offset:], value)
	a.state.digest += hashEntry(index, offset, value) - hashEntry(index, offset, previous)
	if a.isIncremental {
		a.writes[index] = append(a.writes[index], entryWrite{uint32(offset / entrySize), request.Sequence})
	}
	return value
}

func (a *hashApplication) Capture() application.Snapshot {
	snapshot := &stateSnapshot{owner: a, chunks: a.state.chunks, isModified: a.isModified, hasBaseline: a.baseline != nil}
	baseline := a.baseline
	if a.shareState(a.state); a.isIncremental {
		return &incrementalSnapshot{stateSnapshot: snapshot, baseline: baseline, writes: slices.Clone(a.writes)}
	}
	return snapshot
}

func (a *hashApplication) Restore(source application.Source) error {
	restored := applicationState{chunks: make([][]byte, len(a.genesis.chunks))}
	if source.ChunkCount() != len(restored.chunks) {
		return fmt.Errorf("snapshot has %d chunks, expected %d", source.ChunkCount(), len(restored.chunks))
	}
	for index := range restored.chunks {
		if a.baseline != nil && source.IsChunkUnchanged(index) {
			restored.chunks[index] = a.baseline[index]
		} else {
			chunk, err := source.AppendChunk(nil, index)
			if err != nil {
				return err
			}
			restored.chunks[index], a.processedBytes = chunk, a.processedBytes+len(chunk)
		}
		restored.digest += hashChunk(index, restored.chunks[index])
	}
	a.shareState(restored)
	a.effects, a.writes = nil, make([][]entryWrite, len(restored.chunks))
	return nil
}

type stateSnapshot struct {
	owner       *hashApplication
	chunks      [][]byte
	isModified  []bool
	hasBaseline bool
	// mutex serializes the goroutines of one task.
	mutex sync.Mutex
}

func (s *stateSnapshot) countBytes(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.owner.processedBytes += size
}

func (s *stateSnapshot) ChunkCount() int { return len(s.chunks) }

func (s *stateSnapshot) IsChunkUnchanged(index int) bool {
	return s.hasBaseline && !s.isModified[index]
}

func (s *stateSnapshot) AppendChunk(buffer []byte, index int) []byte {
	s.countBytes(len(s.chunks[index]))
	return append(buffer, s.chunks[index]...)
}

func (*stateSnapshot) Release() {}

// NeedsPreciseTime implements application.PreciseTimeUser.
func (a *hashApplication) NeedsPreciseTime() bool { return a.needsPreciseTime }
