package checker

import (
	"bytes"
	"fmt"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// replay executes a log from genesis with the checker's own session rule and ledger.
type replay struct {
	// committee, sequence and blockTime are those of the current block.
	committee  *protocol.Committee
	sequence   uint64
	blockTime  protocol.Timestamp
	violations *Violations
	sessions   sessionTable
	ledger     *sequentialLedger
	votes      governance.State
	// decided holds every list of candidates that votes has had in this epoch.
	decided []*governance.Candidates

	// isRefused holds the requests that clients did not see saved: true if refused, false if unknown.
	isRefused map[uint64]bool
	// groups sums all other executed requests.
	groups           groupTable
	instructionCount uint64
	results, result  []byte
}

func (r *replay) executeEntry(sequence uint64, entry *Entry) {
	stored, err := protocol.DecodeResults(entry.FullBlock, entry.Results)
	if err != nil {
		r.violations.Add(WrongOutcome, "%v", err)
	}
	r.sequence, r.blockTime = sequence, entry.Block.Time
	r.votes.BeginBlock(r.getGovernanceContext())
	next := position{sequence: sequence}
	for _, batch := range entry.Batches {
		for i := range batch.Requests {
			request := &batch.Requests[i]
			var storedResults []byte
			if len(stored) > 0 && stored[0].Request == request {
				storedResults, stored = stored[0].Results, stored[1:]
			}
			if r.executeRequest(request, next, storedResults) {
				next.index += uint64(request.InstructionCount)
			}
		}
	}
	r.instructionCount += next.index
	r.finishBlock(entry.Block)
}

// executeRequest reports whether the request executed instructions. storedResults is nil if the
// replica executed none.
func (r *replay) executeRequest(request *protocol.Request, at position, storedResults []byte) bool {
	describeRequest := func() string {
		return fmt.Sprintf("request %d of key %d, session %d, in block %d", request.Number, request.Key, request.Session, at.sequence)
	}
	if int(request.Key) >= len(r.committee.ClientKeys) {
		r.violations.Add(Unrequested, "%s has an unknown key", describeRequest())
		return false
	}
	rule := sessionNotOpen
	if !r.committee.ClientKeys[request.Key].IsRetired {
		rule = r.sessions.applyRequest(request)
	}
	if rule != mustExecute {
		if storedResults != nil {
			kind := Duplicated
			if rule == orderedEarly {
				kind = Reordered
			}
			r.violations.Add(kind, "the replica executed %s, which is %s", describeRequest(), rule)
		}
		return false
	}
	if request.Kind == protocol.RequestGovern {
		r.votes.ExecuteRequest(r.getGovernanceContext(), request)
		return false
	}
	if request.InstructionCount == 0 {
		return false
	}
	r.executeInstructions(request, at)
	if storedResults == nil {
		r.violations.Add(Lost, "the replica skipped %s, which is %s", describeRequest(), mustExecute)
	} else if !bytes.Equal(storedResults, r.results) {
		r.violations.Add(WrongOutcome, "the stored results of %s differ from the sequential ledger's", describeRequest())
	}
	isRefused, isUnsaved := r.isRefused[shortenDigest(request.Digest)]
	if isRefused {
		r.violations.Add(Unrequested, "%s executed although its client was told that it was refused", describeRequest())
	}
	// Like a vote, the handover of a rotation comes from the member's command, which records no client history.
	isHandover := request.InstructionCount == 1 && r.ledger.instruction.Kind == payment.KindHandOverKey
	if !isUnsaved && !isHandover {
		r.groups.addRequest(&executedRequest{
			key: uint32(request.Key), session: request.Session, number: request.Number, digest: request.Digest,
			position: at, instructions: request.Payload, results: r.results,
		})
	}
	return true
}

func (r *replay) executeInstructions(request *protocol.Request, at position) {
	call := ledgerCall{committee: r.committee, position: at, time: r.blockTime, key: request.Key, session: request.Session}
	r.results = r.results[:0]
	for instruction, rest, ok := protocol.CutItem(request.Payload); ok; instruction, rest, ok = protocol.CutItem(rest) {
		r.result = r.ledger.executeInstruction(r.result[:0], &call, instruction)
		r.results = protocol.AppendItem(r.results, r.result)
		call.index++
	}
	r.results = r.ledger.finishRequest(r.committee.Version, request, r.results)
}
