package simulation

import (
	"encoding/binary"
	"fmt"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/protocol"
)

const (
	bucketCount     = 8
	instructionSize = 2 + 8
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

// buckets is the application state. Each bucket is one snapshot chunk.
type buckets [bucketCount]uint64

// hashApplication folds each instruction into one bucket and returns the bucket's new value. It is
// neither idempotent nor commutative, so a repeated, lost or reordered instruction changes the state.
type hashApplication struct {
	state    buckets
	baseline *buckets
	// effects lists the executions since the checker last took them.
	effects []effect
	// onRestore, if set, is called after each successful Restore.
	onRestore func()
}

func mixHash(hash, value uint64) uint64 {
	hash = (hash ^ value) * 0x9e3779b97f4a7c15
	return hash ^ hash>>29 + 1
}

func (a *hashApplication) LoadGenesis() error {
	a.state, a.baseline, a.effects = buckets{}, nil, nil
	return nil
}

func (a *hashApplication) Execute(member int, instructions [][]byte, results application.ResultWriter) {
	for _, instruction := range instructions {
		id := decodeInstructionID(instruction)
		// A client stays in one bucket for a while, so that some chunks survive a checkpoint interval.
		bucket := &a.state[(uint64(id.key)+id.serial/16)%bucketCount]
		*bucket = mixHash(mixHash(*bucket, uint64(member)<<16|uint64(id.key)), id.serial)
		a.effects = append(a.effects, effect{id: id, result: *bucket})
		results.WriteResult(binary.BigEndian.AppendUint64(nil, *bucket))
	}
}

func (a *hashApplication) Capture() application.Snapshot {
	snapshot := &bucketSnapshot{state: a.state, baseline: a.baseline}
	a.baseline = &snapshot.state
	return snapshot
}

func (a *hashApplication) Restore(source application.Source) error {
	if source.ChunkCount() != bucketCount {
		return fmt.Errorf("snapshot has %d chunks, expected %d", source.ChunkCount(), bucketCount)
	}
	var restored buckets
	for index := range restored {
		if a.baseline != nil && source.IsChunkUnchanged(index) {
			restored[index] = a.baseline[index]
			continue
		}
		chunk, err := source.AppendChunk(nil, index)
		if err != nil {
			return err
		}
		restored[index] = binary.BigEndian.Uint64(chunk)
	}
	a.state, a.baseline, a.effects = restored, &restored, nil
	if a.onRestore != nil {
		a.onRestore()
	}
	return nil
}

type bucketSnapshot struct {
	state    buckets
	baseline *buckets
}

func (*bucketSnapshot) ChunkCount() int { return bucketCount }

func (s *bucketSnapshot) IsChunkUnchanged(index int) bool {
	return s.baseline != nil && s.baseline[index] == s.state[index]
}

func (s *bucketSnapshot) AppendChunk(buffer []byte, index int) []byte {
	return binary.BigEndian.AppendUint64(buffer, s.state[index])
}

func (*bucketSnapshot) Release() {}
