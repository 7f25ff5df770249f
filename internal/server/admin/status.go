// Package admin serves a replica's read-only HTTP interface: status, health checks, metrics and a web
// page. Nothing that it serves holds payment data or secrets.
package admin

import (
	"fmt"
	"strings"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/support/health"
)

// Values of Status.State.
const (
	StateStarting   = "starting"
	StateRecovering = "recovering"
	StateSyncing    = "syncing"
	StateViewChange = "view_change"
	StateActive     = "active"
	StateDiverged   = "diverged"
)

var states = []string{StateStarting, StateRecovering, StateSyncing, StateViewChange, StateActive, StateDiverged}

// Status is the body of GET /v1/status.
type Status struct {
	ID                   int    `json:"id"`
	State                string `json:"state"`
	Voting               bool   `json:"voting"`
	View                 uint64 `json:"view"`
	Leader               int    `json:"leader"`
	LastCommitted        uint64 `json:"last_committed"`
	LastExecuted         uint64 `json:"last_executed"`
	BlockHash            string `json:"block_hash"`
	ExecutedInstructions uint64 `json:"executed_instructions"`
	HistoryComplete      bool   `json:"history_complete"`
	Epoch                uint32 `json:"epoch"`
	// ProtocolVersion is 0 while the data directory is being read.
	ProtocolVersion int    `json:"protocol_version"`
	StateTransfers  uint64 `json:"state_transfers"`

	// Reason says why State is not active.
	Reason string `json:"reason,omitempty"`
	// RefusalReason says why the replica admits no request. Its clients then use other replicas.
	RefusalReason string `json:"refusal_reason,omitempty"`
	// Problems lists the ways in which the replica or its gateway is stuck.
	Problems []health.Problem `json:"problems"`
	// EnteredView is higher than View during a view change.
	EnteredView uint64 `json:"entered_view"`
	ResultChain string `json:"result_chain"`
	// Checkpoint is the sequence of the newest certified checkpoint.
	Checkpoint uint64  `json:"checkpoint"`
	TimeoutMs  float64 `json:"timeout_ms"`
	// LogStallMs is positive while the log is too slow for this replica to vote.
	LogStallMs  int64   `json:"log_stall_ms"`
	RoundTripMs float64 `json:"round_trip_ms"`
	// The machine's clock is ClockStepMs ahead of the time that this replica signs, and ClockSkewMs ahead of f+1 voters.
	ClockStepMs int64 `json:"clock_step_ms"`
	ClockSkewMs int64 `json:"clock_skew_ms"`

	ClusterName string `json:"cluster_name"`
	Fingerprint string `json:"fingerprint"`
	VoterCount  int    `json:"voter_count"`
	Quorum      int    `json:"quorum"`
	MaxFaulty   int    `json:"max_faulty"`
	// GatewayEmbedded is true if Problems covers the member's gateway.
	GatewayEmbedded bool `json:"gateway_embedded"`
	// GatewayRecoveryRisk, unless it is empty, says why that gateway may be unable to pay after the loss of the disk.
	GatewayRecoveryRisk string `json:"gateway_recovery_risk,omitempty"`
	// HasOwnRequests is true while requests that this replica accepted have yet to commit.
	HasOwnRequests bool `json:"-"`
	// Transfer is nil unless a snapshot transfer is in progress.
	Transfer *Transfer `json:"transfer,omitempty"`
	History  History   `json:"history"`
	Sync     Sync      `json:"sync"`
	// Replicas has one row per replica, this one included, in ID order.
	Replicas []Replica `json:"replicas"`

	// The Monitor computes the remaining fields.

	// AvailableCount is the number of rows with ConditionAvailable.
	AvailableCount int `json:"available_count"`
	// ReachableCount is the number of voters without ConditionUnreachable.
	ReachableCount int `json:"reachable_count"`
	// QuorumMargin is the number of further failures that a quorum survives; below 0 there is none.
	QuorumMargin int `json:"quorum_margin"`
	// CanRestart is true if a quorum of the other available replicas all reach each other.
	CanRestart bool `json:"can_restart"`
	// CanReplaceDisk is true if CanRestart and History.IsRedundant are, and there is no GatewayRecoveryRisk.
	CanReplaceDisk bool `json:"can_replace_disk"`
	// IsQuorumForming is true for two windows after a quorum has become reachable. The conditions then name no replica.
	IsQuorumForming bool `json:"quorum_forming"`
	// Settlement is one of the Settlement constants.
	Settlement string `json:"settlement"`
}

// History describes the range of history with the fewest copies.
type History = node.HistoryStatus

// Sync describes what the replica fetches from its peers.
type Sync = node.SyncStatus

// Values of Status.Settlement.
const (
	SettlementRunning = "running"
	// SettlementHalted means that the replicas' claims rule out a quorum with a leader.
	SettlementHalted = "halted"
	// SettlementUnknown means that this replica is starting, or may be cut off from a working quorum.
	SettlementUnknown = "unknown"
)

// Values of Replica.Role.
const (
	RoleVoter    = "voter"
	RoleObserver = "observer"
	RoleRetired  = "retired"
)

// Transfer is the progress of a snapshot transfer.
type Transfer struct {
	Sequence     uint64 `json:"sequence"`
	FetchedBytes uint64 `json:"fetched_bytes"`
	// TotalBytes is 0 until the manifest arrives.
	TotalBytes uint64 `json:"total_bytes"`
}

// Replica is what this replica knows of one replica.
type Replica struct {
	ID   int    `json:"id"`
	Name string `json:"name"`
	Role string `json:"role"`
	// Software is what the replica last claimed to run, or nil.
	Software *handshake.Software `json:"software"`
	// ConnectionError says why the last attempt to connect failed.
	ConnectionError string `json:"connection_error,omitempty"`
	// Down means that the peer's host refuses connections.
	Down bool `json:"down"`
	// Connected means that the peer is connected and its messages are accepted. It is true for this replica.
	Connected bool `json:"connected"`
	// Claim is the last unverified report of a peer, or nil if there was none. For this replica it is fact.
	Claim *Claim `json:"claim"`
	// Equivocated is true if this replica holds signed evidence that the replica equivocated.
	Equivocated bool `json:"equivocated"`

	// The Monitor computes the remaining fields.

	// LagBlocks is how far Claim.LastExecuted trails the cluster.
	LagBlocks uint64 `json:"lag_blocks"`
	// Condition is one of the Condition constants.
	Condition string `json:"condition"`
}

// Claim is a replica's report about itself.
type Claim struct {
	AgeMilliseconds int64  `json:"age_ms"`
	ClockOffsetMs   int64  `json:"clock_offset_ms"`
	Epoch           uint32 `json:"epoch"`
	Voting          bool   `json:"voting"`
	View            uint64 `json:"view"`
	LastCommitted   uint64 `json:"last_committed"`
	LastExecuted    uint64 `json:"last_executed"`
	// UnreachableVoters lists the voters to which a peer has no working link. For this replica, the conditions show them.
	UnreachableVoters []int `json:"unreachable_voters,omitempty"`
}

// Values of Replica.Condition. The first that applies is used.
const (
	ConditionRetired = "retired"
	// ConditionUnreachable means that there is no connection or no recent claim.
	ConditionUnreachable = "unreachable"
	// ConditionStale means that the replica has not reached the view or sequence that the cluster had a while ago.
	ConditionStale     = "stale"
	ConditionObserving = "observing"
	ConditionNotVoting = "not_voting"
	ConditionAvailable = "available"
)

var conditions = []string{ConditionUnreachable, ConditionStale, ConditionObserving, ConditionNotVoting, ConditionAvailable}

// isCurrent reports whether the replica does what its role requires.
func (r *Replica) isCurrent() bool {
	return r.Condition == ConditionAvailable || r.Condition == ConditionObserving
}

// CountTowardsQuorum returns the number of voters that count towards the quorum, and what they are. A restarted replica
// votes only once it reaches a quorum, so below that it is the unreachable ones that are missing.
func (s *Status) CountTowardsQuorum() (count int, adjective string) {
	if s.AvailableCount < s.ReachableCount && s.ReachableCount < s.Quorum {
		return s.ReachableCount, "reachable"
	}
	return s.AvailableCount, "available"
}

// CheckQuorum returns an error that names the missing voters, unless this replica sees a quorum.
func (s *Status) CheckQuorum() error {
	if s.QuorumMargin >= 0 {
		return nil
	}
	var missing []string
	for _, replica := range s.Replicas {
		if replica.Role == RoleVoter && replica.Condition != ConditionAvailable && (replica.Condition == ConditionUnreachable || s.ReachableCount >= s.Quorum) {
			missing = append(missing, replica.Name+" is "+replica.Condition)
		}
	}
	count, adjective := s.CountTowardsQuorum()
	return fmt.Errorf("%d replicas are %s from this one, expected a quorum of %d: %s", count, adjective, s.Quorum, strings.Join(missing, ", "))
}
