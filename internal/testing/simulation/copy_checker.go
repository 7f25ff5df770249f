package simulation

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// copyRecord is what the log of a correct replica held after its last disk access.
type copyRecord struct {
	// store outlives its process, so that a stopped replica keeps its copies until it shows otherwise.
	store  *storage.Store
	stored storage.Ranges
	// prepared lists the executed blocks that the log holds outside stored.
	prepared []protocol.Sequence
}

// checkCopies requires that a quorum of the block's committee holds the executed block at sequence.
// Faulty voters count too, as do those that have pruned it or have lost data since it was prepared.
func (s *Simulation) checkCopies(sequence protocol.Sequence) {
	block, copyCount, exemptCount := s.GetExecutedBlock(sequence), 0, 0
	for _, voter := range s.epochs.GetCommittee(block.Epoch).ListVoters() {
		switch p := s.processes[voter]; {
		case p.isFaulty:
			exemptCount++
		case p.copies.store != nil && p.copies.store.HoldsBlock(sequence, block.Hash):
			if copyCount++; !slices.Contains(p.copies.prepared, sequence) {
				p.copies.prepared = append(p.copies.prepared, sequence)
			}
		case p.isDamaged || p.dataLostAt > 0 && p.dataLostAt >= s.times.prepares[block.Hash].firstAt:
			exemptCount++
		}
	}
	if quorum := s.epochMessages[block.Epoch].quorum; copyCount+exemptCount < quorum {
		s.Failf("copies: %d correct voters hold block %d and %d are faulty or lost it with their data, expected %d in all", copyCount, sequence, exemptCount, quorum)
	}
}

// checkDiscardedBlocks counts the copies of each block that has left the log of p since the last call.
func (p *process) checkDiscardedBlocks() {
	s, previous := p.simulation, p.copies
	if p.isFaulty || p.instance.node == nil {
		return
	}
	store := p.instance.node.Store()
	p.copies = copyRecord{store: store, stored: store.ListStoredRanges()}
	for _, sequence := range previous.prepared {
		switch {
		case p.copies.stored.Contains(sequence):
		case store.HoldsBlock(sequence, s.GetExecutedBlock(sequence).Hash):
			p.copies.prepared = append(p.copies.prepared, sequence)
		default:
			s.checkCopies(sequence)
		}
	}
	for first, last := range previous.stored.Subtract(p.copies.stored).All() {
		for sequence := first; sequence <= min(last, s.GetLastExecuted()); sequence++ {
			s.checkCopies(sequence)
		}
	}
}
