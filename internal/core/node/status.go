package node

import "mirova.example/viewsync/internal/protocol"

// State summarizes what a replica is doing.
type State string

// States.
const (
	StateStarting   State = "starting"
	StateRecovering State = "recovering"
	StateSyncing    State = "syncing"
	StateViewChange State = "view_change"
	StateActive     State = "active"
)

// Status describes a replica. It holds no payment data.
type Status struct {
	ID    int   `json:"id"`
	State State `json:"state"`
	// Reason says why the state is not active.
	Reason string `json:"reason,omitempty"`
	Voting bool   `json:"voting"`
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
	Checkpoint  uint64          `json:"checkpoint"`
	Transfer    *TransferStatus `json:"transfer,omitempty"`
	ClusterID   string          `json:"cluster_id"`
	Quorum      int             `json:"quorum"`
	HearsQuorum bool            `json:"hears_quorum"`
	TimeoutMs   float64         `json:"timeout_ms"`
	RoundTripMs float64         `json:"round_trip_ms"`
	// PoolWeight is the weight of the unordered batches that are held.
	PoolWeight int `json:"pool_weight"`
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
	// Claim is the peer's last status, which nobody has verified.
	Claim *PeerClaim `json:"claim,omitempty"`
}

// PeerClaim is what a peer says about itself.
type PeerClaim struct {
	Voting        bool   `json:"voting"`
	View          uint64 `json:"view"`
	LastCommitted uint64 `json:"last_committed"`
	LastExecuted  uint64 `json:"last_executed"`
}

// GetCheckpointCertificate implements pacemaker.Local.
func (n *Node) GetCheckpointCertificate() *protocol.CheckpointCertificate {
	return n.checkpoints.Certificate
}

// GetLastExecuted implements pacemaker.Local.
func (n *Node) GetLastExecuted() protocol.Sequence { return n.pipeline.Executed.Sequence }

// IsVoting implements pacemaker.Local.
func (n *Node) IsVoting() bool { return n.engine.IsEnabled() && !n.engine.Chain.IsBehind() }

// GetEvidence returns the proofs of equivocation that this replica holds.
func (n *Node) GetEvidence() []protocol.Equivocation { return n.engine.GetEvidence() }

func (n *Node) getState() (State, string) {
	switch {
	case n.startup.IsProbing():
		return StateStarting, "waiting for a quorum to confirm that the disk is current"
	case !n.startup.IsCaughtUp() || n.engine.Chain.IsBehind():
		return StateSyncing, "catching up with the committed blocks"
	case n.engine.HasLostVotes():
		return StateRecovering, "the disk lost votes; waiting for a quorum of the other replicas to commit the recovery block"
	case !n.engine.IsViewInstalled():
		return StateViewChange, "waiting for the next leader's NEW-VIEW"
	}
	return StateActive, ""
}

// GetStatus describes the replica and its view of its peers.
func (n *Node) GetStatus() Status {
	context, executed, view := n.context, n.pipeline.Executed, n.engine.GetInstalledView()
	status := Status{
		ID: int(context.Self), Voting: n.IsVoting(),
		View: uint64(view), EnteredView: uint64(n.engine.GetEnteredView()), Leader: int(context.Committee.Leader(view)),
		LastCommitted: uint64(n.engine.Chain.Tip.Sequence), LastCertified: uint64(n.engine.Chain.GetCertifiedID().Sequence),
		LastExecuted: uint64(executed.Sequence), BlockHash: executed.BlockHash.String(), ResultChain: executed.ResultChain.String(),
		ExecutedInstructions: executed.InstructionCount,
		HistoryComplete:      n.backfill.IsComplete(), StateTransfers: n.transfer.StartedCount,
		ClusterID: context.Committee.ClusterID.String(), Quorum: context.Committee.Quorum(), HearsQuorum: n.peers.HearsQuorum(),
		TimeoutMs: context.Timeout.Seconds() * 1000, RoundTripMs: context.RoundTrip.Seconds() * 1000, PoolWeight: n.pool.GetWeight(),
	}
	status.State, status.Reason = n.getState()
	if certificate := n.checkpoints.Certificate; certificate != nil {
		status.Checkpoint = uint64(certificate.Checkpoint.Sequence)
	}
	if checkpoint, fetched, total, isActive := n.transfer.GetProgress(); isActive {
		status.Transfer = &TransferStatus{Sequence: uint64(checkpoint.Sequence), FetchedBytes: fetched, TotalBytes: total}
	}
	for _, evidence := range n.GetEvidence() {
		status.Equivocators = append(status.Equivocators, int(evidence.Signer))
	}
	for index := range n.peers.List {
		if id := protocol.MemberID(index); id != context.Self {
			status.Peers = append(status.Peers, n.getPeerStatus(id))
		}
	}
	return status
}

func (n *Node) getPeerStatus(id protocol.MemberID) PeerStatus {
	peer := &n.peers.List[id]
	status := PeerStatus{ID: int(id), Reachable: n.peers.IsReachable(id), Quarantined: n.context.IsQuarantined(id), HeardAgoMs: -1}
	if peer.HeardAt > 0 {
		status.HeardAgoMs = (n.context.Now() - peer.HeardAt).Milliseconds()
	}
	if claim := peer.Status; claim != nil {
		status.Claim = &PeerClaim{
			Voting: claim.Voting, View: uint64(claim.InstalledView),
			LastCommitted: uint64(claim.LastCommitted), LastExecuted: uint64(claim.LastExecuted),
		}
	}
	return status
}
