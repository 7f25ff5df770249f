package node

import (
	"time"

	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
)

// State summarizes what a replica is doing.
type State string

// States.
const (
	StateStarting   State = "starting"
	StateRecovering State = "recovering"
	StateSyncing    State = "syncing"
	StateViewChange State = "view_change"
	StateActive     State = "active"
	StateDiverged   State = "diverged"
)

// Status describes a replica. It holds no payment data.
type Status struct {
	ID    int   `json:"id"`
	State State `json:"state"`
	// Reason says why the state is not active.
	Reason string `json:"reason,omitempty"`
	// RefusalReason says why the replica sends clients to another one.
	RefusalReason   string `json:"refusal_reason,omitempty"`
	Voting          bool   `json:"voting"`
	Epoch           uint32 `json:"epoch"`
	ProtocolVersion int    `json:"protocol_version"`
	// AnnouncedVersion is the highest protocol version whose activation this replica supports.
	AnnouncedVersion protocol.Version `json:"announced_version"`
	// View is the installed view. EnteredView is higher during a view change.
	View                 uint64 `json:"view"`
	EnteredView          uint64 `json:"entered_view"`
	Leader               int    `json:"leader"`
	LastCommitted        uint64 `json:"last_committed"`
	LastExecuted         uint64 `json:"last_executed"`
	BlockHash            string `json:"block_hash"`
	ResultChain          string `json:"result_chain"`
	ExecutedInstructions uint64 `json:"executed_instructions"`
	HistoryComplete      bool   `json:"history_complete"`
	StateTransfers       int    `json:"state_transfers"`
	// LastCertified is the highest sequence with a verified commit certificate.
	LastCertified uint64 `json:"last_certified"`
	// Checkpoint is the newest certified checkpoint.
	Checkpoint        uint64          `json:"checkpoint"`
	Transfer          *TransferStatus `json:"transfer,omitempty"`
	ClusterID         string          `json:"cluster_id"`
	Quorum            int             `json:"quorum"`
	IsQuorumReachable bool            `json:"quorum_reachable"`
	TimeoutMs         float64         `json:"timeout_ms"`
	RoundTripMs       float64         `json:"round_trip_ms"`
	// LogStall is positive while the log is too slow for this replica to vote.
	LogStall time.Duration `json:"log_stall"`
	// The machine's clock is ClockStep ahead of the time that this replica signs, and ClockSkew ahead of f+1 voters.
	ClockStep time.Duration `json:"clock_step"`
	ClockSkew time.Duration `json:"clock_skew"`
	// HasOwnRequests is Node.HasOwnRequests.
	HasOwnRequests bool `json:"has_own_requests"`
	// PoolWeight is the weight of the unordered batches that are held.
	PoolWeight int           `json:"pool_weight"`
	History    HistoryStatus `json:"history"`
	Sync       SyncStatus    `json:"sync"`
	// Equivocators lists the replicas against which signed evidence is held.
	Equivocators []int        `json:"equivocators,omitempty"`
	Peers        []PeerStatus `json:"peers,omitempty"`
}

// TransferStatus is the progress of a snapshot transfer. TotalBytes is 0 until the manifest arrives.
type TransferStatus struct {
	Sequence     uint64 `json:"sequence"`
	FetchedBytes uint64 `json:"fetched_bytes"`
	TotalBytes   uint64 `json:"total_bytes"`
}

// PeerStatus is what this replica has observed of a peer.
type PeerStatus struct {
	ID          int  `json:"id"`
	Reachable   bool `json:"reachable"`
	Quarantined bool `json:"quarantined,omitempty"`
	// HeardAgoMs is -1 if the peer has not been heard.
	HeardAgoMs int64 `json:"heard_ago_ms"`
	// ClockOffset is how far the time that the peer claims is ahead of this replica's. It is 0 if unknown.
	ClockOffset time.Duration `json:"clock_offset"`
	// Claim is the peer's last status, which nobody has verified.
	Claim *PeerClaim `json:"claim,omitempty"`
}

// PeerClaim is what a peer says about itself.
type PeerClaim struct {
	Epoch         uint32 `json:"epoch"`
	Voting        bool   `json:"voting"`
	View          uint64 `json:"view"`
	LastCommitted uint64 `json:"last_committed"`
	LastExecuted  uint64 `json:"last_executed"`
	// AnnouncedVersion is the peer's Status.AnnouncedVersion.
	AnnouncedVersion protocol.Version `json:"announced_version"`
	// UnreachableVoters lists the voters to which the peer has no working link.
	UnreachableVoters []int `json:"unreachable_voters,omitempty"`
}

// GetCheckpointCertificate returns the newest verified certificate of this epoch, or nil.
func (n *Node) GetCheckpointCertificate() *protocol.CheckpointCertificate {
	return n.stateSync.GetCertificate()
}

// GetLastExecuted returns the sequence of the last executed block.
func (n *Node) GetLastExecuted() protocol.Sequence { return n.pipeline.Executed().Sequence }

// IsVoting reports whether this replica takes part in quorums. A vote leaves only once it is durable.
func (n *Node) IsVoting() bool {
	return n.CanCompleteQuorum() && n.log.GetStall() == 0
}

// CanCompleteQuorum is IsVoting, but also holds for a disk that is slow and not hung, like the approval of an epoch.
func (n *Node) CanCompleteQuorum() bool {
	return n.startup.MayVote() && n.startup.IsRecoveryDurable() && !n.chain.IsBehind() && !n.log.IsHung()
}

// GetEvidence returns the proofs of equivocation that this replica holds.
func (n *Node) GetEvidence() []protocol.Equivocation { return n.evidence.ListProofs() }

// GetState returns Status.State.
func (n *Node) GetState() State {
	state, _ := n.getState()
	return state
}

func (n *Node) getState() (State, string) {
	switch {
	case n.divergence != nil:
		return StateDiverged, n.divergence.Error()
	case !n.identity.IsActive():
		return StateRecovering, n.getInactiveReason()
	case n.pipeline.IsLoading():
		return StateStarting, "loading the state"
	case n.startup.Phase() == safety.PhaseProbing:
		return StateStarting, "waiting for a quorum to confirm that the disk is current"
	case n.startup.IsVerifyingGenesis():
		return StateStarting, "the directory was copied or changed before setup join, or an earlier release ran setup keys; waiting for every voter to confirm that the cluster is new, or for a block"
	case !n.startup.IsCaughtUp() && !n.peers.IsQuorumReachable():
		return StateSyncing, "waiting for a quorum to confirm the latest block"
	case !n.startup.IsCaughtUp() || n.chain.IsBehind():
		return StateSyncing, "catching up with the committed blocks"
	case n.startup.Phase() == safety.PhaseRecovering:
		return StateRecovering, "the disk lost votes; waiting for a quorum of the other replicas to commit the recovery block"
	case !n.instance.IsViewInstalled():
		return StateViewChange, "waiting for the next leader's NEW-VIEW"
	}
	return StateActive, ""
}

// GetStatus describes the replica and its view of its peers.
func (n *Node) GetStatus() Status {
	committee, timing, executed, view := n.identity.Committee, n.peers.Timing(), n.pipeline.Executed(), n.instance.GetInstalledView()
	status := Status{
		ID: int(n.identity.Self), Voting: n.IsVoting(), Epoch: uint32(committee.Epoch), ProtocolVersion: int(committee.Version),
		View: uint64(view), EnteredView: uint64(n.instance.GetEnteredView()), Leader: int(committee.Leader(view)),
		LastCommitted: uint64(n.chain.Tip().Sequence), LastCertified: uint64(n.chain.GetCertifiedID().Sequence),
		LastExecuted: uint64(executed.Sequence), BlockHash: executed.BlockHash.String(), ResultChain: executed.ResultChain.String(),
		ExecutedInstructions: executed.InstructionCount,
		HistoryComplete:      n.backfill.IsComplete() && !n.startup.IsHistoryUnknown(), StateTransfers: n.stateSync.GetProgress().StartedCount,
		ClusterID: committee.ClusterID.String(), Quorum: committee.Quorum(), IsQuorumReachable: n.peers.IsQuorumReachable(),
		TimeoutMs: n.instance.GetViewTimeout().Seconds() * 1000, RoundTripMs: timing.RoundTrip().Seconds() * 1000, PoolWeight: n.instance.Lanes().GetWeight(),
	}
	status.State, status.Reason = n.getState()
	status.LogStall, status.HasOwnRequests = n.log.GetStall(), n.HasOwnRequests()
	status.AnnouncedVersion = n.getAnnouncedVersion()
	status.RefusalReason = n.getRefusalReason()
	status.ClockSkew, status.ClockStep = n.getClockSkew(), n.clock.filter.GetStep()
	status.History, status.Sync = n.getHistoryStatus(), n.getSyncStatus()
	if certificate := n.stateSync.GetCertificate(); certificate != nil {
		status.Checkpoint = uint64(certificate.Checkpoint.Sequence)
	}
	if progress := n.stateSync.GetProgress(); progress.Target > 0 {
		status.Transfer = &TransferStatus{Sequence: uint64(progress.Target), FetchedBytes: progress.FetchedBytes, TotalBytes: progress.TotalBytes}
	}
	for _, evidence := range n.GetEvidence() {
		status.Equivocators = append(status.Equivocators, int(evidence.Signer))
	}
	for index := range committee.Members {
		if id := protocol.MemberID(index); id != n.identity.Self {
			status.Peers = append(status.Peers, n.getPeerStatus(id))
		}
	}
	return status
}

func (n *Node) getPeerStatus(id protocol.MemberID) PeerStatus {
	peer := n.peers.GetPeer(id)
	status := PeerStatus{ID: int(id), Reachable: n.peers.IsReachable(id), Quarantined: n.verifier.IsQuarantined(id), HeardAgoMs: -1}
	if peer.HeardAt > 0 {
		status.HeardAgoMs = (n.runtime.Now() - peer.HeardAt).Milliseconds()
	}
	status.ClockOffset, _ = n.getClockOffset(id, n.runtime.ReadWallClock().ToTime())
	if claim := peer.Status; claim != nil {
		status.Claim = &PeerClaim{
			Epoch: uint32(claim.Epoch), Voting: claim.Voting, View: uint64(claim.InstalledView),
			LastCommitted: uint64(claim.LastCommitted), LastExecuted: uint64(claim.LastExecuted), AnnouncedVersion: claim.MaxVersion,
		}
		for _, voter := range n.identity.Committee.ListVoters() {
			if voter != id && (int(voter) >= len(claim.Distances) || claim.Distances[voter] == protocol.DistanceUnreachable) {
				status.Claim.UnreachableVoters = append(status.Claim.UnreachableVoters, int(voter))
			}
		}
	}
	return status
}

// GetLeader returns the leader of the current view.
func (n *Node) GetLeader() protocol.MemberID { return n.instance.GetLeader() }

// GetInstalledView returns the view of the newest verified NEW-VIEW.
func (n *Node) GetInstalledView() protocol.View { return n.instance.GetInstalledView() }
