package protocol

import (
	"slices"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Committee is the configuration in force during one epoch. It is immutable.
type Committee struct {
	Configuration
	// ClusterID is the fingerprint of the genesis cluster file, in every epoch.
	ClusterID Hash
	// Base is the last block of the previous epoch, or the genesis block.
	Base     *Block
	Verifier signing.Verifier
	// GenesisParticipants are those of the cluster file, in every epoch.
	GenesisParticipants []Applicant

	voters, active []MemberID
}

// NewCommittee returns the committee of a cluster's first epoch.
func NewCommittee(clusterID Hash, configuration Configuration, verifier signing.Verifier) *Committee {
	return &Committee{
		Configuration: configuration, ClusterID: clusterID, Base: &Block{}, Verifier: verifier,
		voters: configuration.listMembers(configuration.IsVoter), active: configuration.listMembers(configuration.IsActive),
	}
}

// GetNext returns the committee in force after block, which c has committed.
func (c *Committee) GetNext(block *Block) *Committee {
	if block.Change == nil {
		return c
	}
	next := NewCommittee(c.ClusterID, block.Change.Next, c.Verifier)
	next.Base = block
	next.GenesisParticipants = c.GenesisParticipants
	return next
}

// ListVoters returns the voters in ascending order. The caller must not modify the list.
func (c *Committee) ListVoters() []MemberID { return c.voters }

// ListActive returns the voters and observers in ascending order. The caller must not modify the list.
func (c *Committee) ListActive() []MemberID { return c.active }

// VoterCount returns n.
func (c *Committee) VoterCount() int { return len(c.voters) }

// MaxFaulty returns f, the number of faulty voters tolerated.
func (c *Committee) MaxFaulty() int { return (c.VoterCount() - 1) / 3 }

// Quorum returns the smallest size at which any two sets of voters share f+1.
func (c *Committee) Quorum() int { return (c.VoterCount() + c.MaxFaulty() + 2) / 2 }

// WeakQuorum returns f+1, the smallest size at which a set includes a correct voter.
func (c *Committee) WeakQuorum() int { return c.MaxFaulty() + 1 }

// FirstView returns the view that the epoch enters without a timeout certificate. It is that of Base,
// so a block never has a lower view than its parent, and an unchanged set of voters keeps its leader.
func (c *Committee) FirstView() View { return c.Base.View }

// Leader returns the leader of view.
func (c *Committee) Leader(view View) MemberID { return c.voters[view%View(len(c.voters))] }

// IsVerifier reports whether voter is one of the n-quorum+f+1 voters that must check the signatures of
// the batch with this digest. Every quorum includes f+1 of them.
func (c *Committee) IsVerifier(voter MemberID, digest Hash) bool {
	index, isVoter := slices.BinarySearch(c.voters, voter)
	offset := int(digest[0])<<8 | int(digest[1])
	return isVoter && (index+offset)%c.VoterCount() < c.VoterCount()-c.Quorum()+c.WeakQuorum()
}

// mandatoryCheckpointIntervals is the number of byte intervals after which no leader can defer a checkpoint.
const mandatoryCheckpointIntervals = 8

// IsCheckpoint reports whether a checkpoint follows block.
func (c *Committee) IsCheckpoint(block *Block) bool {
	parentBytes := block.TotalBytes - block.PayloadSize()
	interval, parentInterval := block.TotalBytes/c.CheckpointBytes, parentBytes/c.CheckpointBytes
	if block.DefersCheckpoint {
		interval, parentInterval = interval/mandatoryCheckpointIntervals, parentInterval/mandatoryCheckpointIntervals
	}
	return uint64(block.Sequence)%c.CheckpointBlocks == 0 || interval != parentInterval
}
