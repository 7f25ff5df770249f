package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// executedBlock is what the first correct replica to execute a sequence got.
type executedBlock struct {
	header      *protocol.Block
	resultChain protocol.Hash
	stateDigest uint64
	executedAt  time.Duration
}

// executedInstruction is where an instruction took effect, and its result.
type executedInstruction struct {
	sequence protocol.Sequence
	index    uint32
	result   uint64
}

// historyChecker compares what correct replicas execute and store, and what clients accept, with
// the first execution of each sequence.
type historyChecker struct {
	simulation *Simulation
	// blocks is indexed by sequence minus 1.
	blocks []executedBlock
	// instructions is indexed by client key and serial.
	instructions [][]executedInstruction
	batchDigests map[protocol.Hash]bool
}

func newHistoryChecker(s *Simulation) historyChecker {
	return historyChecker{simulation: s, instructions: make([][]executedInstruction, s.config.ClientCount), batchDigests: map[protocol.Hash]bool{}}
}

// GetLastExecuted returns the highest sequence that any correct replica has executed.
func (s *Simulation) GetLastExecuted() protocol.Sequence {
	return protocol.Sequence(len(s.history.blocks))
}

// GetExecutedBlock returns the header at a sequence from 1 to GetLastExecuted.
func (s *Simulation) GetExecutedBlock(sequence protocol.Sequence) *protocol.Block {
	return s.history.blocks[sequence-1].header
}

func (h *historyChecker) checkExecuted(executor *instance, block *protocol.FullBlock, results protocol.BlockResults) {
	s, header, replica := h.simulation, block.Block, executor.process.replica
	actual := executedBlock{header: header, resultChain: results.Chain(header.Hash), stateDigest: executor.application.state.digest, executedAt: s.Now()}
	if header.Sequence <= executor.lastExecuted {
		s.Failf("replica %d executed sequence %d after %d", replica, header.Sequence, executor.lastExecuted)
	}
	executor.lastExecuted = header.Sequence
	if header.Sequence > s.GetLastExecuted() {
		h.checkNewBlock(replica, block)
		s.recordCandidates(executor.node.Executor().GetCandidates())
		h.recordEffects(header.Sequence, executor.application.effects)
		h.blocks = append(h.blocks, actual)
		s.checkCopies(header.Sequence)
		for _, p := range s.processes {
			p.checkRecoveredBeforeVote()
		}
		return
	}
	expected := &h.blocks[header.Sequence-1]
	if header.Hash != expected.header.Hash {
		s.Failf("agreement: replica %d executed a block of view %d at sequence %d, another replica a different one of view %d",
			replica, header.View, header.Sequence, expected.header.View)
	}
	if actual.resultChain != expected.resultChain || actual.stateDigest != expected.stateDigest {
		s.Failf("agreement: replica %d has different results or state after sequence %d", replica, header.Sequence)
	}
}

func (h *historyChecker) getTip() *protocol.Block {
	if len(h.blocks) == 0 {
		return &protocol.Block{}
	}
	return h.blocks[len(h.blocks)-1].header
}

func (h *historyChecker) checkNewBlock(replica protocol.MemberID, block *protocol.FullBlock) {
	s, header := h.simulation, block.Block
	tip := h.getTip()
	committee := s.epochs.GetCommittee(tip.Epoch).GetNext(tip)
	expected := committee.NewChild(tip, protocol.BlockContent{
		View: header.View, DefersCheckpoint: header.DefersCheckpoint, Batches: header.Batches,
		RecoveryRequests: header.RecoveryRequests, ClockReadings: header.ClockReadings, Change: header.Change,
	})
	if expected.Hash != header.Hash {
		s.Failf("agreement: replica %d executed sequence %d, which does not extend sequence %d", replica, header.Sequence, tip.Sequence)
	}
	for _, batch := range block.Batches {
		if h.batchDigests[batch.Digest] {
			s.Failf("validity: sequence %d orders a batch of origin %d for the second time", header.Sequence, batch.Origin)
		}
		h.batchDigests[batch.Digest] = true
		var run []*protocol.Request
		for index, request := range batch.ListRequests() {
			if run = append(run, request); request.OmitsSignature && index+1 < len(batch.Requests) {
				continue
			}
			for _, covered := range run {
				if request.Signature != plainKey(committee.ClientKeys[covered.Key].PublicKey).Sign(getRunStatement(s.Committee, run)) {
					s.Failf("forgery: sequence %d holds a request that client %d did not sign", header.Sequence, covered.Key)
				}
			}
			run = nil
		}
	}
	for _, request := range header.RecoveryRequests {
		if committee.VerifySigned(&request) != nil {
			s.Failf("forgery: sequence %d holds a recovery request that replica %d did not sign", header.Sequence, request.Signer)
		}
		s.processes[request.Signer].recordRecovery(getNonceTime(request.Nonce))
	}
	s.times.checkTime(tip, header)
}

// recordEffects requires that each client's instructions take effect once and in order.
func (h *historyChecker) recordEffects(sequence protocol.Sequence, effects []effect) {
	for index, current := range effects {
		executed := &h.instructions[current.id.key]
		if current.id.serial != uint64(len(*executed)) {
			h.simulation.Failf("exactly once: sequence %d executed instruction %d of client %d, expected %d",
				sequence, current.id.serial, current.id.key, len(*executed))
		}
		*executed = append(*executed, executedInstruction{sequence: sequence, index: uint32(index), result: current.result})
	}
}

// checkSaved requires that the reply that a client accepted reports the request's one execution.
func (h *historyChecker) checkSaved(request *protocol.Request, reply *protocol.Reply) {
	s := h.simulation
	if reply.Status != protocol.ReplyExecuted {
		s.Failf("saved: client %d accepted status %d for request %d", request.Key, reply.Status, request.Number)
	}
	if request.Kind != protocol.RequestExecute {
		return
	}
	if reply.Sequence > 0 && reply.Sequence <= s.GetLastExecuted() && reply.Time != s.GetExecutedBlock(reply.Sequence).Time {
		s.Failf("saved: client %d accepted time %v, which is not that of sequence %d", request.Key, reply.Time.ToTime(), reply.Sequence)
	}
	payload, results := request.Payload, reply.Results
	for offset := range uint32(request.InstructionCount) {
		var instruction, result []byte
		instruction, payload, _ = protocol.CutItem(payload)
		result, results, _ = protocol.CutItem(results)
		serial, executed := decodeInstructionID(instruction).serial, h.instructions[decodeInstructionID(instruction).key]
		if serial >= uint64(len(executed)) || len(result) != 8 ||
			executed[serial] != (executedInstruction{reply.Sequence, reply.Index + offset, binary.BigEndian.Uint64(result)}) {
			s.Failf("saved: client %d accepted a result for instruction %d at sequence %d that no correct replica produced",
				request.Key, serial, reply.Sequence)
		}
	}
}

// checkStored reads the blocks and results of p from sequence 1 through last. It returns an error
// if one is missing or damaged, which backfill may still repair, and fails the run if one is wrong.
func (h *historyChecker) checkStored(p *process, last protocol.Sequence) error {
	store := p.instance.node.Store()
	var errs []error
	for sequence := protocol.Sequence(1); sequence <= last; sequence++ {
		block, blockErr := store.ReadBlock(sequence)
		results, resultsErr := store.ReadResults(sequence)
		if err := errors.Join(blockErr, resultsErr); err != nil {
			if !errors.Is(err, storage.ErrNotFound) && !errors.Is(err, storage.ErrDamaged) {
				h.simulation.Failf("replica %d cannot read sequence %d: %v", p.replica, sequence, err)
			}
			errs = append(errs, fmt.Errorf("replica %d lacks sequence %d: %w", p.replica, sequence, err))
			continue
		}
		if results.Chain(block.Block.Hash) != h.blocks[sequence-1].resultChain {
			h.simulation.Failf("saved: replica %d stores a different block or different results at sequence %d", p.replica, sequence)
		}
	}
	if len(errs) > 0 {
		return errs[0]
	}
	return nil
}

// getRunStatement is written apart from the product's, so that a mistake there cannot hide a forgery.
func getRunStatement(committee *protocol.Committee, run []*protocol.Request) protocol.Hash {
	if len(run) == 1 {
		return committee.Statement(protocol.TagRequest, run[0].Digest)
	}
	var digests []byte
	for _, request := range run {
		digests = append(digests, request.Digest[:]...)
	}
	return committee.Statement(protocol.TagRun, sha256.Sum256(digests))
}
