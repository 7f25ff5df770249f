package byzantine

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// maxForkLength bounds the blocks, and so the memory, of the conflicting chain in one view.
const maxForkLength = 64

// fork is a second chain of empty blocks that a faulty leader shows to one group of replicas. The
// leader collects the votes for it and sends a certificate whenever they reach a quorum.
type fork struct {
	byzantineReplica *Replica
	view             protocol.View
	tip              *protocol.Block
	// lastReplaced is the sequence of the last true proposal that a block of the fork replaced.
	lastReplaced protocol.Sequence
	length       int
	isShownToAll bool
	votes        map[voteSubject][]protocol.ReplicaSignature
}

type voteSubject struct {
	phase protocol.Phase
	block protocol.BlockID
}

func (f *fork) begin(view protocol.View, base *protocol.Block) {
	*f = fork{byzantineReplica: f.byzantineReplica, view: view, tip: base, votes: map[voteSubject][]protocol.ReplicaSignature{}}
}

// showBlock begins a fork of one block for every replica.
func (f *fork) showBlock(block *protocol.Block) {
	f.begin(block.View, block)
	f.isShownToAll = true
	f.collectVotes()
}

// covers reports whether the fork replaces the true proposals of view for replica.
func (f *fork) covers(view protocol.View, replica protocol.MemberID) bool {
	return f.tip != nil && f.view == view && (f.isShownToAll || f.byzantineReplica.isInSecondGroup(view, replica))
}

// replaceProposal extends the fork once for each new true proposal, and returns the fork's tip.
func (f *fork) replaceProposal(proposal *protocol.Proposal) *protocol.Proposal {
	if proposal.Block.Sequence > f.lastReplaced && f.length < maxForkLength {
		f.lastReplaced = proposal.Block.Sequence
		f.length++
		f.tip = f.byzantineReplica.Committee.NewChild(f.tip, protocol.BlockContent{View: f.view})
		f.collectVotes()
		for _, colluder := range f.byzantineReplica.config.Colluders {
			if colluder != f.byzantineReplica.Self {
				f.byzantineReplica.Environment.Send(colluder, f.byzantineReplica.NewProposal(f.tip))
			}
		}
	}
	return f.byzantineReplica.NewProposal(f.tip)
}

// collectVotes starts both tallies of the fork's tip with the Byzantine replica's own vote.
func (f *fork) collectVotes() {
	for _, phase := range []protocol.Phase{protocol.PhasePrepare, protocol.PhaseCommit} {
		own := f.byzantineReplica.NewVote(phase, f.tip.ID())
		f.votes[voteSubject{phase, own.Block}] = []protocol.ReplicaSignature{own.ReplicaSignature}
	}
}

// acceptMessage counts the votes for blocks of the fork.
func (f *fork) acceptMessage(_ protocol.MemberID, message protocol.Message) bool {
	vote, ok := message.(*protocol.Vote)
	if !ok {
		return true
	}
	subject := voteSubject{vote.Phase, vote.Block}
	signatures, found := f.votes[subject]
	if !found {
		return true
	}
	index, repeated := slices.BinarySearchFunc(signatures, vote.Signer, func(s protocol.ReplicaSignature, signer protocol.MemberID) int {
		return cmp.Compare(s.Signer, signer)
	})
	if repeated {
		return true
	}
	f.votes[subject] = slices.Insert(signatures, index, vote.ReplicaSignature)
	if len(f.votes[subject]) == f.byzantineReplica.Committee.Quorum() {
		certificate := &protocol.Certificate{Phase: vote.Phase, Block: vote.Block, Signatures: slices.Clone(f.votes[subject])}
		for _, replica := range f.byzantineReplica.correctReplicas {
			if f.covers(f.view, replica) {
				f.byzantineReplica.Environment.Send(replica, certificate)
			}
		}
	}
	return true
}

// newEquivocator proposes, from the first block with batches, a conflicting chain to half of the
// correct replicas. It sometimes sends them both blocks, to test that they prepare only one.
func newEquivocator(b *Replica) behavior {
	chain := &fork{byzantineReplica: b}
	var parent, latest *protocol.Block
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.NewView:
			if latest == nil || latest.View < typed.View {
				latest = b.Committee.GetHeader(typed.Anchor)
			}
		case *protocol.Proposal:
			block := typed.Block
			if latest != nil && block.Parent == latest.Hash {
				parent, latest = latest, block
			}
			if typed.Signer == b.Self && chain.view < block.View && len(block.Batches) > 0 && parent != nil && parent.Hash == block.Parent {
				chain.begin(block.View, parent)
			}
			if chain.covers(block.View, to) {
				forward(to, chain.replaceProposal(typed))
				if b.random.IntN(2) == 0 {
					return
				}
			}
		}
		forward(to, message)
	}
	return b.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}

// newNewViewSplitter sends half of the correct replicas another NEW-VIEW, with the lowest anchor
// that the received claims allow, and a chain that extends it. If the claims allow no lower anchor,
// it sometimes names one anyway, which makes the NEW-VIEW invalid.
func newNewViewSplitter(b *Replica) behavior {
	chain := &fork{byzantineReplica: b}
	var alternative *protocol.NewView
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.NewView:
			if typed.Signer == b.Self && typed.View > chain.view {
				alternative = b.newLowestNewView(typed)
				chain.begin(typed.View, b.Committee.GetHeader(alternative.Anchor))
			}
			if chain.covers(typed.View, to) {
				message = alternative
			}
		case *protocol.Proposal:
			if chain.covers(typed.Block.View, to) {
				message = chain.replaceProposal(typed)
			}
		}
		forward(to, message)
	}
	return b.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}

func (b *Replica) newLowestNewView(genuine *protocol.NewView) *protocol.NewView {
	candidates := []*protocol.ViewChange{b.NewViewChange(genuine.View, protocol.CertifiedBlock{})}
	for _, viewChange := range b.viewChanges {
		if viewChange != nil && viewChange.Claim.View == genuine.View {
			candidates = append(candidates, viewChange)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *protocol.ViewChange) int { return a.Claim.Highest.Compare(b.Claim.Highest) })
	candidates = candidates[:min(len(candidates), b.Committee.Quorum())]
	anchor := candidates[len(candidates)-1].Highest
	if anchor.ID() == genuine.Anchor.ID() && b.random.IntN(2) == 0 {
		anchor = candidates[b.random.IntN(len(candidates))].Highest
	}
	claims := make([]protocol.Claim, len(candidates))
	for index, viewChange := range candidates {
		claims[index] = viewChange.Claim
	}
	slices.SortFunc(claims, func(a, b protocol.Claim) int { return cmp.Compare(a.Signer, b.Signer) })
	return b.NewNewView(genuine.View, claims, anchor)
}
