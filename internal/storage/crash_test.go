package storage_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

// storeModel is a reference implementation of the log's visible state.
type storeModel struct {
	registers       map[storage.Register]string
	uncommitted     map[protocol.Hash]protocol.Sequence
	blocks, results map[protocol.Sequence]bool
	lastCommitted   protocol.Sequence
}

func newStoreModel() *storeModel {
	return &storeModel{map[storage.Register]string{}, map[protocol.Hash]protocol.Sequence{}, map[protocol.Sequence]bool{}, map[protocol.Sequence]bool{}, 0}
}

func (m *storeModel) clone() *storeModel {
	return &storeModel{maps.Clone(m.registers), maps.Clone(m.uncommitted), maps.Clone(m.blocks), maps.Clone(m.results), m.lastCommitted}
}

func (m *storeModel) isEqual(other *storeModel) bool {
	return maps.Equal(m.registers, other.registers) && maps.Equal(m.uncommitted, other.uncommitted) &&
		maps.Equal(m.blocks, other.blocks) && maps.Equal(m.results, other.results) && m.lastCommitted == other.lastCommitted
}

// readModel returns the state that a store shows. Whatever it returns must equal what was written.
func readModel(t testing.TB, store *storage.Store, recovery *storage.Recovery, through protocol.Sequence) *storeModel {
	t.Helper()
	model := newStoreModel()
	model.lastCommitted = recovery.LastCommitted
	for register, value := range recovery.Registers {
		model.registers[register] = string(value)
	}
	for _, block := range recovery.Uncommitted {
		model.uncommitted[block.Block.Hash] = block.Block.Sequence
	}
	for sequence := protocol.Sequence(1); sequence <= through; sequence++ {
		if block, err := store.ReadBlock(sequence); err == nil {
			if model.blocks[sequence] = true; !isEncodingEqual(block, getChainBlock(sequence)) {
				t.Fatalf("block %d differs from the committed one", sequence)
			}
		}
		if results, err := store.ReadResults(sequence); err == nil {
			expected := getResults(sequence)
			if model.results[sequence] = true; !isEncodingEqual(&results, &expected) {
				t.Fatalf("results of block %d differ from what was written", sequence)
			}
		}
	}
	return model
}

// workload makes random writer calls and records every state that a crash may leave.
type workload struct {
	random *rand.Rand
	// states runs from the last synced state to the current one.
	states []*storeModel
}

func newWorkload(seed uint64) *workload {
	return &workload{rand.New(rand.NewPCG(seed, 0)), []*storeModel{newStoreModel()}}
}

func (w *workload) getCurrentState() *storeModel { return w.states[len(w.states)-1] }

func (w *workload) addState(change func(*storeModel)) {
	next := w.getCurrentState().clone()
	change(next)
	maps.DeleteFunc(next.uncommitted, func(_ protocol.Hash, sequence protocol.Sequence) bool { return sequence <= next.lastCommitted })
	w.states = append(w.states, next)
}

func (w *workload) addUncommitted(block *protocol.FullBlock) {
	w.addState(func(m *storeModel) { m.uncommitted[block.Block.Hash] = block.Block.Sequence })
}

func (w *workload) runStep(store *storage.Store) error {
	tip := w.getCurrentState().lastCommitted
	oldSequence := 1 + protocol.Sequence(w.random.IntN(int(tip)+1))
	switch w.random.IntN(10) {
	case 0, 1:
		register, value := storage.Register(w.random.IntN(3)), newRandomBytes(w.random.Uint64(), w.random.IntN(700))
		store.SetRegister(register, value)
		w.addState(func(m *storeModel) { m.registers[register] = string(value) })
	case 2, 3:
		block := getChainBlock(tip + 1 + protocol.Sequence(w.random.IntN(3)))
		if w.random.IntN(3) == 0 {
			block = newBlock(2, block.Block.Sequence, 100)
		}
		store.AppendBlock(block)
		w.addUncommitted(block)
	case 4, 5:
		sequence := [...]protocol.Sequence{tip + 1, tip + 1, tip + 1, tip + 4, oldSequence}[w.random.IntN(5)]
		store.Commit(getChainBlock(sequence), getCertificate(sequence))
		w.addUncommitted(getChainBlock(sequence))
		w.addState(func(m *storeModel) { m.blocks[sequence], m.lastCommitted = true, max(tip, sequence) })
		store.AppendResults(sequence, getResults(sequence))
		w.addState(func(m *storeModel) { m.results[sequence] = true })
	case 6:
		if oldSequence <= tip {
			store.AppendHistory(getChainBlock(oldSequence), getResults(oldSequence))
			w.addState(func(m *storeModel) { m.blocks[oldSequence] = true })
			w.addState(func(m *storeModel) { m.results[oldSequence] = true })
		}
	case 7, 8:
		return store.Flush()
	default:
		return w.syncStore(store)
	}
	return nil
}

func (w *workload) syncStore(store *storage.Store) error {
	err := store.Sync()
	if err == nil {
		w.states = w.states[len(w.states)-1:]
	}
	return err
}

// requireGapsOfModel compares ListGaps with a direct search for every argument.
func requireGapsOfModel(t testing.TB, store *storage.Store, model *storeModel) {
	t.Helper()
	var first, last protocol.Sequence
	for through := protocol.Sequence(1); through <= model.lastCommitted+2; through++ {
		if !model.blocks[through] || !model.results[through] {
			if last == 0 || last != through-1 {
				first = through
			}
			last = through
		}
		requireGap(t, store, through, first, last)
	}
}

// Each round ends in a write error, a kill or a power loss, which may also interrupt recovery. The
// segment size changes at every start and must make no difference.
func TestCrashKeepsPrefixThatIncludesLastSync(t *testing.T) {
	for seed := range uint64(250) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			disk, load := newFormattedDisk(t), newWorkload(seed)
			for range 25 {
				if load.random.IntN(3) > 0 {
					disk.FailAfter(load.random.IntN(40), syscall.ENOSPC)
				}
				options := storage.Options{SegmentSize: 1 << (6 + load.random.IntN(10))}
				store, recovery, err := storage.Open(disk, testIdentity, options)
				if err == nil {
					actual := readModel(t, store, recovery, load.getCurrentState().lastCommitted+1)
					if !recovery.Intact || len(recovery.Damage) > 0 || !slices.ContainsFunc(load.states, actual.isEqual) {
						t.Fatalf("recovered no prefix of the calls: intact %t, damage %q", recovery.Intact, recovery.Damage)
					}
					requireGapsOfModel(t, store, actual)
					load.states = []*storeModel{actual} // Open makes what it reports durable.
					for steps := load.random.IntN(30); steps > 0 && err == nil; steps-- {
						err = load.runStep(store)
					}
				}
				if err != nil {
					require.ErrorIs(t, err, syscall.ENOSPC)
				}
				if disk.Kill(); load.random.IntN(3) > 0 {
					disk.Crash(load.random.Uint64())
				}
			}
		})
	}
}
