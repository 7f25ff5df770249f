package commit

import (
	"fmt"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// recentStateCount is the number of blocks by which a peer may trail and still be compared.
const recentStateCount = 1024

// resultClaim is the result chain of one replica after one block.
type resultClaim struct {
	sequence    protocol.Sequence
	resultChain protocol.Hash
}

type comparison struct {
	// pending is the peer's oldest claim that is ahead of this replica.
	pending resultClaim
	// isDifferent is the outcome of the last comparison. Result chains that differ never agree again.
	isDifferent bool
}

// DivergenceDetector compares this replica's result chain with those in the statuses of its peers. It takes
// f+1 voters with other results to report a divergence, so one of them is correct.
type DivergenceDetector struct {
	peers        *peers.Table
	onDivergence func(cause error)

	lastSequence protocol.Sequence
	// recent is indexed by sequence modulo its length, and comparisons by member.
	recent      [recentStateCount]resultClaim
	comparisons []comparison
}

// NewDivergenceDetector returns a detector that may call onDivergence any number of times.
func NewDivergenceDetector(table *peers.Table, onDivergence func(cause error)) *DivergenceDetector {
	return &DivergenceDetector{peers: table, onDivergence: onDivergence}
}

// RecordState takes each state that this replica reaches.
func (d *DivergenceDetector) RecordState(state State) {
	d.lastSequence, d.recent[state.Sequence%recentStateCount] = state.Sequence, resultClaim{state.Sequence, state.ResultChain}
	for peer := range d.comparisons {
		if claim := d.comparisons[peer].pending; claim.sequence > 0 && claim.sequence <= state.Sequence {
			d.comparisons[peer].pending = resultClaim{}
			d.compareClaim(protocol.MemberID(peer), claim)
		}
	}
}

// HandleStatus compares the result chain of a member, now or once this replica has executed as far.
func (d *DivergenceDetector) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	d.comparisons = peers.ExtendList(d.comparisons, d.peers.Committee())
	claim := resultClaim{status.LastExecuted, status.ResultChain}
	if claim.sequence <= d.lastSequence {
		d.compareClaim(from, claim)
	} else if d.comparisons[from].pending.sequence == 0 {
		d.comparisons[from].pending = claim
	}
}

func (d *DivergenceDetector) compareClaim(peer protocol.MemberID, claim resultClaim) {
	own := d.recent[claim.sequence%recentStateCount]
	if own.sequence != claim.sequence {
		return
	}
	if d.comparisons[peer].isDifferent = own != claim; own == claim {
		return
	}
	committee := d.peers.Committee()
	var different []protocol.MemberID
	for _, voter := range committee.ListVoters() {
		if int(voter) < len(d.comparisons) && d.comparisons[voter].isDifferent {
			different = append(different, voter)
		}
	}
	if len(different) >= committee.WeakQuorum() {
		d.onDivergence(fmt.Errorf("the results up to sequence %d differ from those of replicas %v", d.lastSequence, different))
	}
}
