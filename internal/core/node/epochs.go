package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/core/ordering"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// ErrUnsupportedVersion stops a replica whose build is too old for the cluster's protocol version.
var ErrUnsupportedVersion = errors.New("this build is too old for the cluster; upgrade it and start it again")

func checkVersion(committee *protocol.Committee) error {
	if committee.Version > protocol.MaxVersion {
		return fmt.Errorf("epoch %d has protocol version %d, expected at most %d: %w", committee.Epoch, committee.Version, protocol.MaxVersion, ErrUnsupportedVersion)
	}
	return nil
}

// GetEpochs returns the committees that this replica has proofs of.
func (n *Node) GetEpochs() *protocol.Epochs { return n.epochs }

// WasMembershipConfirmed reports whether, at some time since the start, a quorum claimed no later epoch than this replica's.
// It is false at a replica that started after its removal, although peers still connect to that for one epoch.
func (n *Node) WasMembershipConfirmed() bool { return n.wasMembershipConfirmed }

func (n *Node) confirmMembership() {
	if n.wasMembershipConfirmed {
		return
	}
	committee := n.identity.Committee
	n.wasMembershipConfirmed = committee.IsActive(n.identity.Self) && n.hasEpochQuorum(func(claimed protocol.Epoch) bool { return claimed <= committee.Epoch })
}

// IsRemovalKnownToQuorum reports whether this member has left, and a quorum of its successors has the proof of that.
// Until then this replica may be the only source of the proof, without which the others stay in the previous epoch.
// Without its key of that epoch it is no source, because no peer accepts it, so it waits for no quorum.
func (n *Node) IsRemovalKnownToQuorum() bool {
	committee, self := n.identity.Committee, n.identity.Self
	if committee.IsActive(self) {
		return false
	}
	previous := n.epochs.GetCommittee(committee.Epoch - 1)
	return !previous.IsActive(self) || n.findSigner(previous.Members[self].ReplicaKey) == nil ||
		n.hasEpochQuorum(func(claimed protocol.Epoch) bool { return claimed >= committee.Epoch })
}

// hasEpochQuorum reports whether a quorum consists of this replica and of voters whose claimed epoch matches.
func (n *Node) hasEpochQuorum(matches func(claimed protocol.Epoch) bool) bool {
	committee, count := n.identity.Committee, 0
	for _, voter := range committee.ListVoters() {
		if status := n.peers.GetStatus(voter); voter == n.identity.Self || status != nil && matches(status.Epoch) {
			count++
		}
	}
	return count >= committee.Quorum()
}

// ApproveChange makes this replica approve next without a vote, instead of any earlier argument. The
// simulator reaches configurations with it that differ from the current one in more than one proposal.
func (n *Node) ApproveChange(next protocol.Configuration) error {
	if err := n.identity.Committee.ValidateSuccessor(&next); err != nil {
		return err
	}
	n.requestedChange = &protocol.Candidate{Next: next}
	n.updateCandidates()
	return nil
}

// updateCandidates approves what the members have decided, and each protocol version that every voter supports.
// The epoch ends once a quorum of its voters and a quorum of the next have approved one candidate.
func (n *Node) updateCandidates() {
	candidates := append([]*protocol.Candidate{n.requestedChange}, n.listUpgradeCandidates()...)
	if decided := n.pipeline.Executed().Candidates; decided != nil {
		candidates = append(candidates, *decided...)
	}
	n.instance.SetCandidates(slices.DeleteFunc(candidates, func(candidate *protocol.Candidate) bool {
		return candidate == nil || !n.canRunEpoch(&candidate.Next)
	}))
}

// canRunEpoch reports whether an approval of next may count this replica as available in it.
func (n *Node) canRunEpoch(next *protocol.Configuration) bool {
	self := n.identity.Self
	return next.Epoch == n.identity.Committee.Epoch+1 && next.Version <= n.getAnnouncedVersion() &&
		(!next.IsVoter(self) || n.findSigner(next.Members[self].ReplicaKey) != nil)
}

// getAnnouncedVersion returns the highest protocol version that this replica approves. Despite Config.VersionLimit,
// it follows a version that a quorum has activated without it.
func (n *Node) getAnnouncedVersion() protocol.Version {
	return max(cmp.Or(n.versionLimit, protocol.MaxVersion), n.identity.Committee.Version)
}

// getCommonVersion returns the highest protocol version that every voter supports. The handshake refuses a replica
// without Version4, so any quorum reaches that version, which gateways need, without a status of the other voters.
func (n *Node) getCommonVersion() protocol.Version {
	version := n.getAnnouncedVersion()
	for _, voter := range n.identity.Committee.ListVoters() {
		if status := n.peers.GetStatus(voter); status != nil {
			version = min(version, max(status.MaxVersion, protocol.Version4))
		} else if voter != n.identity.Self {
			version = protocol.Version4
		}
	}
	return version
}

// listUpgradeCandidates returns each later protocol version up to getCommonVersion, highest first. Replicas may
// hold different statuses of one voter, so the highest alone might lack a quorum. Version1 is followed by Version2.
func (n *Node) listUpgradeCandidates() (candidates []*protocol.Candidate) {
	committee := n.identity.Committee
	version := n.getCommonVersion()
	if committee.Version == protocol.Version1 {
		version = protocol.Version2
	}
	for ; version > committee.Version; version-- {
		candidate := &protocol.Candidate{Next: committee.NewSuccessor()}
		candidate.Next.Version = version
		candidates = append(candidates, candidate)
	}
	return candidates
}

func (n *Node) handleEpochProofs(from protocol.MemberID, message *protocol.EpochProofs) {
	epochs := n.epochs
	if !slices.ContainsFunc(message.Proofs, func(proof *protocol.EpochProof) bool { return proof.Last.Epoch == epochs.Latest().Epoch }) {
		return
	}
	n.verifier.Verify(from, func() (err error) {
		epochs, err = epochs.VerifyAndAppend(message.Proofs...)
		return err
	}, func() { n.adoptEpochs(epochs) })
}

// HandleEpochs takes epochs that the driver has verified from this node's own.
func (n *Node) HandleEpochs(epochs *protocol.Epochs) {
	n.adoptEpochs(epochs)
	n.advance()
}

// adoptEpochs is the only function that changes the epoch of a running node. epochs is verified.
func (n *Node) adoptEpochs(epochs *protocol.Epochs) {
	proofs := epochs.ListProofs(n.identity.Committee.Epoch)
	if len(proofs) == 0 {
		return
	}
	// The proofs precede every vote of the new epoch in the log's queue.
	n.log.Write(0, func(store *storage.Store) { store.SaveEpochProofs(proofs) })
	committee := epochs.Latest()
	if err := checkVersion(committee); err != nil {
		n.runtime.Fail(err)
		return
	}
	n.runtime.Mark("epoch_adopted")
	n.runtime.Logger.Info("epoch adopted", "epoch", committee.Epoch, "protocol_version", committee.Version,
		"after_sequence", committee.Base.Sequence, "voter_count", committee.VoterCount())
	n.enterEpoch(epochs)
	n.setInstance(ordering.Replace(n.orderingConfig, n.identity, n.instance))
	if n.isStopping {
		n.instance.BeginShutdown()
	}
	n.earlyMessages.deliver(committee.Epoch, n.routeMessage)
}

// enterEpoch moves the follower to the latest of epochs.
func (n *Node) enterEpoch(epochs *protocol.Epochs) {
	committee, self := epochs.Latest(), n.peers.Self()
	n.epochs, n.identity = epochs, &protocol.Identity{Committee: committee, Self: self, Signer: n.findSigner(committee.Members[self].ReplicaKey)}
	if !n.identity.IsActive() {
		n.runtime.Logger.Error("this replica signs nothing in the current epoch", "epoch", committee.Epoch, "cause", n.getInactiveReason())
	}
	n.limitIntervals()
	n.runtime.EnterEpoch(epochs)
	n.peers.EnterEpoch(committee)
	n.chain.EnterEpoch(committee)
	n.startup.EnterEpoch(epochs, n.identity)
	n.peerCounters.EnterEpoch(epochs)
	n.stateSync.EnterEpoch(n.identity)
	n.repair.EnterEpoch()
	n.scheduler.EnterEpoch()
}

// limitIntervals keeps the batch and block intervals within half of a base timeout that a vote has lowered. The settings
// are validated against that of genesis, so that neither a vote nor a restore makes them invalid.
func (n *Node) limitIntervals() {
	batchInterval, blockInterval := n.configuredTuning.BatchInterval, n.configuredTuning.BlockInterval
	if timeout := n.identity.Committee.BaseTimeout; timeout < n.epochs.GetCommittee(0).BaseTimeout {
		batchInterval, blockInterval = min(batchInterval, timeout/2), min(blockInterval, timeout/2)
	}
	n.tuning.BatchInterval, n.tuning.BlockInterval = batchInterval, blockInterval
}

// findMissingSigner looks again for a key that could not be read when the epoch began. Every part of the node shares
// the identity, and has kept its state without signing, as if its messages had been lost.
func (n *Node) findMissingSigner() {
	committee, self := n.identity.Committee, n.identity.Self
	if n.identity.Signer != nil || !committee.IsActive(self) {
		return
	}
	if signer := n.findSigner(committee.Members[self].ReplicaKey); signer != nil {
		n.identity.Signer = signer
		n.runtime.Logger.Info("read the replica key of the current epoch", "epoch", committee.Epoch)
		n.runtime.EnterEpoch(n.epochs) // The connections need the key too.
	}
}

func (n *Node) setInstance(instance *ordering.Instance) {
	n.instance = instance
	n.discovery.EnterEpoch(n.epochs, instance)
}

func (n *Node) getInactiveReason() string {
	if n.identity.Committee.IsActive(n.identity.Self) {
		return "the member's replica key has been replaced, and this directory does not hold the new one, or it cannot be read"
	}
	return "the member has left the cluster"
}
