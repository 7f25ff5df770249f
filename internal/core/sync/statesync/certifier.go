package statesync

import (
	"cmp"
	"slices"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// keptVoteCount is the number of checkpoints by which the voters that certify one may differ in progress.
const keptVoteCount = 4

// certifier keeps the newest checkpoint that f+1 voters of one epoch have signed.
type certifier struct {
	Config
	committee   *protocol.Committee
	onCertified func(*protocol.CheckpointCertificate)

	certificate *protocol.CheckpointCertificate
	// votes holds each voter's latest votes, newest first.
	votes [keptVoteCount]*protocol.Collector[*protocol.CheckpointVote]
	// dueCheckpoints have received a vote since they were last counted.
	dueCheckpoints []protocol.Checkpoint
	isVerifying    bool
}

func newCertifier(config Config, committee *protocol.Committee, onCertified func(*protocol.CheckpointCertificate)) *certifier {
	c := &certifier{Config: config, committee: committee, onCertified: onCertified, dueCheckpoints: make([]protocol.Checkpoint, committee.MemberCount())}
	for index := range c.votes {
		c.votes[index] = protocol.NewCollector[*protocol.CheckpointVote](committee)
	}
	return c
}

func (c *certifier) getCertifiedSequence() protocol.Sequence {
	if c.certificate == nil {
		return 0
	}
	return c.certificate.Checkpoint.Sequence
}

func (c *certifier) handleVote(from protocol.MemberID, vote *protocol.CheckpointVote) {
	if !c.Verifier.IsSignedBySender(from, vote) || !c.committee.IsVoter(from) || vote.Checkpoint.Sequence <= c.getCertifiedSequence() {
		return
	}
	c.dueCheckpoints[from] = vote.Checkpoint
	for _, collector := range c.votes {
		previous := collector.Get(from)
		if collector.Put(vote); previous == nil || previous.Checkpoint == c.dueCheckpoints[from] {
			break
		}
		vote = previous
	}
	c.countVotes()
}

// countVotes checks the signatures on a due checkpoint that f+1 voters agree on.
func (c *certifier) countVotes() {
	for member, checkpoint := range c.dueCheckpoints {
		if c.isVerifying || checkpoint.Sequence <= c.getCertifiedSequence() {
			continue
		}
		var matching []*protocol.CheckpointVote
		for _, collector := range c.votes {
			matching = append(matching, collector.Select(1, func(vote *protocol.CheckpointVote) bool { return vote.Checkpoint == checkpoint })...)
		}
		if len(matching) < c.committee.WeakQuorum() {
			c.dueCheckpoints[member] = protocol.Checkpoint{}
			continue
		}
		slices.SortFunc(matching, func(a, b *protocol.CheckpointVote) int { return cmp.Compare(a.Signer, b.Signer) })
		c.verifyVotes(matching[:c.committee.WeakQuorum()])
	}
}

func (c *certifier) verifyVotes(votes []*protocol.CheckpointVote) {
	c.isVerifying = true
	peers.VerifySelection(c.Verifier, c.votes[0], votes, func(areValid bool) {
		c.isVerifying = false
		certificate := &protocol.CheckpointCertificate{Checkpoint: votes[0].Checkpoint}
		for _, vote := range votes {
			certificate.Signatures = append(certificate.Signatures, vote.ReplicaSignature)
			for _, collector := range c.votes {
				if c.Verifier.IsQuarantined(vote.Signer) {
					collector.Remove(vote)
				}
			}
		}
		if areValid {
			c.addCertificate(certificate)
		}
		c.countVotes()
	})
}

func (c *certifier) handleCertificate(from protocol.MemberID, certificate *protocol.CheckpointCertificate) {
	if certificate.Checkpoint.Sequence > c.getCertifiedSequence() {
		c.Verifier.Verify(from, func() error { return c.committee.VerifyCheckpointCertificate(certificate) }, func() { c.addCertificate(certificate) })
	}
}

func (c *certifier) addCertificate(certificate *protocol.CheckpointCertificate) {
	if certificate.Checkpoint.Sequence > c.getCertifiedSequence() && c.committee.Epoch == c.Peers.Committee().Epoch {
		c.certificate = certificate
		c.onCertified(certificate)
	}
}
