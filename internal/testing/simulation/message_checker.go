package simulation

import (
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// slot is a position in the chain of one view.
type slot struct {
	view     protocol.View
	sequence protocol.Sequence
}

// isBelow orders blocks by view, then sequence.
func isBelow(a, b protocol.BlockID) bool {
	return a.View < b.View || a.View == b.View && a.Sequence < b.Sequence
}

// voterRecord is what a correct replica has signed, across restarts.
type voterRecord struct {
	prepared map[slot]protocol.Hash
	proposed map[slot]protocol.Hash
	// highestCommit is the highest block for which it sent COMMIT.
	highestCommit protocol.BlockID
	// highestClaimView is the highest view for which it sent VIEW-CHANGE.
	highestClaimView protocol.View
}

// viewEvidence is what a process has received that justifies installing a view.
type viewEvidence struct {
	newViews map[protocol.View]bool
	// claimants lists, for views that the process leads, the replicas whose VIEW-CHANGE it received.
	claimants map[protocol.View][]protocol.MemberID
}

// messageChecker checks what correct replicas send in one epoch. It counts signatures and orders blocks itself, so
// that it does not share an error in those rules with the protocol.
type messageChecker struct {
	simulation *Simulation
	committee  *protocol.Committee
	quorum     int
	// voters and evidence are indexed by address.
	voters   []voterRecord
	evidence []viewEvidence
	// suspected holds the highest view that each replica has suspected; the maximum for a faulty one.
	suspected []protocol.View
	// committed holds the block for which any correct replica sent COMMIT.
	committed map[slot]protocol.Hash
	// decided and anchors hold, by view, the highest sequence with a commit certificate and the
	// anchors of the NEW-VIEWs that correct replicas sent.
	decided        map[protocol.View]protocol.Sequence
	anchors        map[protocol.View][]protocol.BlockID
	installedViews map[protocol.View]bool
	// closingBlocks holds the proposed blocks that end the epoch or descend from one that does. The value is
	// true for a descendant with content.
	closingBlocks map[protocol.Hash]bool
	// firstProtectedView, unless it is 0, is the first view whose leader must not be suspected if correct.
	firstProtectedView protocol.View
}

func newMessageChecker(s *Simulation) *messageChecker {
	size := s.Committee.VoterCount()
	checker := &messageChecker{
		simulation: s, committee: s.Committee, quorum: (size+(size-1)/3)/2 + 1, suspected: make([]protocol.View, len(s.processes)),
		voters: make([]voterRecord, len(s.processes)), committed: map[slot]protocol.Hash{},
		decided: map[protocol.View]protocol.Sequence{}, anchors: map[protocol.View][]protocol.BlockID{},
		installedViews: map[protocol.View]bool{}, closingBlocks: map[protocol.Hash]bool{},
	}
	for _, p := range s.processes {
		checker.forgetVotes(p)
		checker.evidence = append(checker.evidence, viewEvidence{map[protocol.View]bool{}, map[protocol.View][]protocol.MemberID{}})
		if p.isFaulty {
			checker.suspected[p.replica] = math.MaxUint64
		}
	}
	return checker
}

func (m *messageChecker) forgetVotes(p *process) {
	m.voters[p.address] = voterRecord{prepared: map[slot]protocol.Hash{}, proposed: map[slot]protocol.Hash{}}
}

func (m *messageChecker) checkSent(sender *process, message protocol.Message) {
	if status, isStatus := message.(*protocol.Status); isStatus {
		m.simulation.times.recordWriteDelay(sender, status.WriteDelay)
	}
	if sender.isFaulty {
		return
	}
	switch typed := message.(type) {
	case *protocol.Status:
		m.checkInstalledView(sender, typed.InstalledView)
	case *protocol.Proposal:
		if typed.Signer == sender.replica {
			m.checkMayVote(sender, typed.Block.View)
			m.recordUnique(sender, "proposed", m.voters[sender.address].proposed, typed.Block.ID())
			m.simulation.times.recordPrepare(sender, typed.Block.ID())
		}
	case *protocol.Vote:
		m.checkVote(sender, typed)
	case *protocol.Certificate:
		m.checkCertificate(sender, typed)
	case *protocol.Suspect:
		m.checkSuspect(sender, typed.View)
		m.suspected[typed.Signer] = max(m.suspected[typed.Signer], typed.View)
	case *protocol.TimeoutCertificate:
		for _, suspect := range typed.Suspects {
			if m.committee.VerifySigned(&suspect) == nil {
				m.suspected[suspect.Signer] = max(m.suspected[suspect.Signer], suspect.View)
			}
		}
	case *protocol.RecoveryRequest:
		if typed.Signer == sender.replica && !sender.mayLoseVotes {
			m.simulation.Failf("recovery: replica %d gave up its votes although its disk is intact", sender.replica)
		}
	case *protocol.ViewChange:
		m.checkClaim(sender, &typed.Claim)
	case *protocol.NewView:
		m.checkNewView(sender, typed)
	}
}

func (m *messageChecker) recordUnique(sender *process, action string, hashes map[slot]protocol.Hash, block protocol.BlockID) {
	key := slot{block.View, block.Sequence}
	if previous, found := hashes[key]; found && previous != block.Hash {
		m.simulation.Failf("conflicting votes: replica %d %s a second block in view %d at sequence %d", sender.replica, action, block.View, block.Sequence)
	}
	hashes[key] = block.Hash
}

func (m *messageChecker) checkMayVote(sender *process, view protocol.View) {
	m.checkInstalledView(sender, view)
	m.checkIsVoter(sender)
	if claimView := m.voters[sender.address].highestClaimView; view < claimView {
		m.simulation.Failf("broken promise: replica %d voted in view %d after its VIEW-CHANGE for view %d", sender.replica, view, claimView)
	}
}

func (m *messageChecker) checkVote(sender *process, vote *protocol.Vote) {
	voter := &m.voters[sender.address]
	m.checkMayVote(sender, vote.Block.View)
	m.checkDurable(sender, vote)
	if m.closingBlocks[vote.Block.Hash] {
		m.simulation.Failf("validity: replica %d voted for sequence %d, which follows the last block of its epoch and is not empty", sender.replica, vote.Block.Sequence)
	}
	if vote.Phase == protocol.PhasePrepare {
		m.recordUnique(sender, "prepared", voter.prepared, vote.Block)
		m.simulation.times.recordPrepare(sender, vote.Block)
		return
	}
	m.recordUnique(sender, "sent COMMIT for", m.committed, vote.Block)
	if isBelow(voter.highestCommit, vote.Block) {
		voter.highestCommit = vote.Block
	}
}

func (m *messageChecker) checkClaim(sender *process, claim *protocol.Claim) {
	s, voter := m.simulation, &m.voters[sender.address]
	m.checkIsVoter(sender)
	m.checkDurable(sender, claim)
	if claim.View > voter.highestCommit.View && isBelow(claim.Highest, voter.highestCommit) {
		s.Failf("broken promise: replica %d claims view %d, sequence %d after its COMMIT for view %d, sequence %d", sender.replica,
			claim.Highest.View, claim.Highest.Sequence, voter.highestCommit.View, voter.highestCommit.Sequence)
	}
	voter.highestClaimView = max(voter.highestClaimView, claim.View)
	if permitted := m.getSuspectedView(); claim.View-1 > permitted && claim.View != m.committee.FirstView() {
		s.Failf("view change without a quorum: replica %d entered view %d, but a quorum suspects only view %d", sender.replica, claim.View, permitted)
	}
}

// getSuspectedView returns the highest view that a quorum of voters has suspected.
func (m *messageChecker) getSuspectedView() protocol.View {
	var views []protocol.View
	for _, voter := range m.committee.ListVoters() {
		views = append(views, m.suspected[voter])
	}
	slices.Sort(views)
	return views[len(views)-m.quorum]
}

func (m *messageChecker) checkIsVoter(sender *process) {
	if !m.committee.IsVoter(sender.replica) {
		m.simulation.Failf("role: replica %d voted in epoch %d, of which it is no voter", sender.replica, m.committee.Epoch)
	}
	sender.recordVote()
}

func (m *messageChecker) checkSuspect(sender *process, view protocol.View) {
	s := m.simulation
	if leader := s.processes[m.committee.Leader(view)]; m.firstProtectedView > 0 && view >= m.firstProtectedView && !leader.isFaulty {
		s.Failf("stability: replica %d suspects view %d although its leader %d is correct and the network is healthy\n%s",
			sender.replica, view, leader.replica, s.describeProcesses())
	}
}

// countSigners returns the number of distinct replicas with a valid signature among statements.
func countSigners[T protocol.Signed](committee *protocol.Committee, statements []T) int {
	signers := map[protocol.MemberID]bool{}
	for _, statement := range statements {
		if committee.IsVoter(statement.GetSigner()) && committee.VerifySigned(statement) == nil {
			signers[statement.GetSigner()] = true
		}
	}
	return len(signers)
}

func (m *messageChecker) countVoters(certificate *protocol.Certificate) int {
	votes := make([]*protocol.Vote, len(certificate.Signatures))
	for index, signature := range certificate.Signatures {
		votes[index] = &protocol.Vote{Phase: certificate.Phase, Block: certificate.Block, ReplicaSignature: signature}
	}
	return countSigners(m.committee, votes)
}

func (m *messageChecker) checkCertificate(sender *process, certificate *protocol.Certificate) {
	block := certificate.Block
	if certificate.Phase != protocol.PhaseCommit || block.Sequence <= m.decided[block.View] {
		return
	}
	if count := m.countVoters(certificate); count < m.quorum {
		m.simulation.Failf("quorum: replica %d sent a commit certificate with %d signers, expected at least %d", sender.replica, count, m.quorum)
	}
	m.decided[block.View] = block.Sequence
	m.checkAnchors()
}

func (m *messageChecker) isAuthentic(newView *protocol.NewView) bool {
	var claims []*protocol.Claim
	for index := range newView.Claims {
		if claim := &newView.Claims[index]; claim.View == newView.View {
			claims = append(claims, claim)
		}
	}
	return countSigners(m.committee, claims) >= m.quorum
}

func (m *messageChecker) checkNewView(sender *process, newView *protocol.NewView) {
	anchor := newView.Anchor.ID()
	if slices.Contains(m.anchors[newView.View], anchor) {
		return
	}
	if !m.isAuthentic(newView) {
		m.simulation.Failf("quorum: replica %d sent a NEW-VIEW for view %d without a quorum of claims", sender.replica, newView.View)
	}
	m.anchors[newView.View] = append(m.anchors[newView.View], anchor)
	m.checkAnchors()
}

// checkAnchors requires that no view starts below a block that an earlier view committed. It finds a
// fork before any replica executes it.
func (m *messageChecker) checkAnchors() {
	for view, anchors := range m.anchors {
		for decidedView, sequence := range m.decided {
			decided := protocol.BlockID{View: decidedView, Sequence: sequence}
			if decidedView < view && slices.ContainsFunc(anchors, func(anchor protocol.BlockID) bool { return isBelow(anchor, decided) }) {
				m.simulation.Failf("agreement: view %d starts below sequence %d, which view %d committed", view, sequence, decidedView)
			}
		}
	}
}

func (m *messageChecker) recordReceived(receiver *process, message protocol.Message) {
	evidence, committee := &m.evidence[receiver.address], m.committee
	switch typed := message.(type) {
	case *protocol.Proposal:
		// Every header of sequence 0 has the hash of genesis.
		block := typed.Block
		if _, isDescendant := m.closingBlocks[block.Parent]; block.Sequence > 0 && (isDescendant || block.Change != nil && block.Epoch == committee.Epoch) {
			m.closingBlocks[block.Hash] = isDescendant && (len(block.Batches)+len(block.RecoveryRequests) > 0 || block.Change != nil)
		}
	case *protocol.NewView:
		if !evidence.newViews[typed.View] && m.isAuthentic(typed) {
			evidence.newViews[typed.View] = true
		}
	case *protocol.ViewChange:
		claim := &typed.Claim
		if committee.Leader(claim.View) == receiver.replica && !slices.Contains(evidence.claimants[claim.View], claim.Signer) {
			evidence.claimants[claim.View] = append(evidence.claimants[claim.View], claim.Signer)
		}
	}
}

// checkInstalledView requires that p has received a NEW-VIEW for view or, as its leader, enough
// claims to build one with its own.
func (m *messageChecker) checkInstalledView(p *process, view protocol.View) {
	if view == 0 {
		return
	}
	s, evidence := m.simulation, &m.evidence[p.address]
	if !evidence.newViews[view] && len(evidence.claimants[view])+1 < m.quorum {
		s.Failf("view without a certificate: replica %d is in view %d but has received no NEW-VIEW for it", p.replica, view)
	}
	if !m.installedViews[view] && len(m.installedViews) > 0 {
		s.result.ViewChangeCount++
	}
	m.installedViews[view] = true
}
