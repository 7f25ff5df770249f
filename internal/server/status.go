package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/admin"
)

func (s *server) getNodeStatus() node.Status {
	status, _ := s.inspectNode()
	return status
}

// inspectNode returns the node's status with the committee of that moment. It does not wait for the
// loop during disk recovery.
func (s *server) inspectNode() (status node.Status, committee *protocol.Committee) {
	defer s.loopStall.TrackOperation("a status request to the event loop")()
	n := s.node.Load()
	if n != nil && s.loop.runEvent(func() {
		status, committee = n.GetStatus(), n.GetEpochs().Latest()
		s.lastStatus.Store(new(status))
	}) {
		return status, committee
	}
	committee = s.epochs.Load().Latest()
	if last := s.lastStatus.Load(); n != nil && last != nil {
		status = *last
		status.State, status.Reason, status.Voting = node.StateStarting, errStopped.Error(), false
		return status, committee
	}
	return node.Status{
		ID: int(s.identity.Self), State: node.StateStarting, Reason: "reading the data directory",
		ClusterID: committee.ClusterID.String(), Quorum: committee.Quorum(),
	}, committee
}

func (s *server) getStatus() admin.Status {
	n, committee := s.inspectNode()
	status := admin.Status{
		ID: n.ID, State: string(n.State), Reason: n.Reason, RefusalReason: n.RefusalReason, Voting: n.Voting, View: n.View, Leader: n.Leader,
		LastCommitted: n.LastCommitted, LastExecuted: n.LastExecuted, BlockHash: n.BlockHash,
		ExecutedInstructions: n.ExecutedInstructions, HistoryComplete: n.HistoryComplete, StateTransfers: uint64(n.StateTransfers),
		EnteredView: n.EnteredView, ResultChain: n.ResultChain, Checkpoint: n.Checkpoint, TimeoutMs: n.TimeoutMs, RoundTripMs: n.RoundTripMs,
		History: n.History, Sync: n.Sync, HasOwnRequests: n.HasOwnRequests,
		ClusterName: s.directory.Cluster.Name, Fingerprint: n.ClusterID, Quorum: n.Quorum, MaxFaulty: committee.MaxFaulty(), VoterCount: committee.VoterCount(),
		LogStallMs: n.LogStall.Milliseconds(), Epoch: n.Epoch, ProtocolVersion: n.ProtocolVersion, GatewayEmbedded: s.RunGateway != nil,
		ClockStepMs: n.ClockStep.Milliseconds(), ClockSkewMs: n.ClockSkew.Milliseconds(), Problems: s.Health.ListProblems(),
	}
	if s.CheckGatewayRecovery != nil {
		if err := s.CheckGatewayRecovery(); err != nil {
			status.GatewayRecoveryRisk = err.Error()
		}
	}
	if n.Transfer != nil {
		status.Transfer = &admin.Transfer{Sequence: n.Transfer.Sequence, FetchedBytes: n.Transfer.FetchedBytes, TotalBytes: n.Transfer.TotalBytes}
	}
	for id, member := range committee.Members {
		status.Replicas = append(status.Replicas, admin.Replica{
			ID: id, Name: cmp.Or(s.getMemberEntry(protocol.MemberID(id)).Name, fmt.Sprint("member-", id)),
			Role: member.Role.String(), Equivocated: slices.Contains(n.Equivocators, id),
		})
	}
	self := &status.Replicas[n.ID]
	self.Connected = true
	self.Software = applyVersionLimit(new(handshake.GetOwnSoftware()), n.AnnouncedVersion)
	self.Claim = &admin.Claim{Epoch: n.Epoch, Voting: n.Voting, View: n.View, LastCommitted: n.LastCommitted, LastExecuted: n.LastExecuted}
	for _, peer := range n.Peers {
		row := &status.Replicas[peer.ID]
		row.Connected = s.transport.IsConnected(protocol.MemberID(peer.ID)) && !peer.Quarantined
		row.Software = s.transport.GetSoftware(protocol.MemberID(peer.ID))
		if err := s.transport.GetFailure(protocol.MemberID(peer.ID)); err != nil && !row.Connected {
			row.ConnectionError, row.Down = fmt.Sprintf("%.300s", err), errors.Is(err, syscall.ECONNREFUSED)
		}
		if claim := peer.Claim; claim != nil {
			row.Software = applyVersionLimit(row.Software, claim.AnnouncedVersion)
			row.Claim = &admin.Claim{
				AgeMilliseconds: peer.HeardAgoMs, Epoch: claim.Epoch, Voting: claim.Voting, View: claim.View,
				LastCommitted: claim.LastCommitted, LastExecuted: claim.LastExecuted, ClockOffsetMs: peer.ClockOffset.Milliseconds(),
				UnreachableVoters: claim.UnreachableVoters,
			}
		}
	}
	return status
}

// applyVersionLimit returns software with the protocol version that its replica announces, so that the status shows who
// defers an activation. software may be nil.
func applyVersionLimit(software *handshake.Software, announced protocol.Version) *handshake.Software {
	if software == nil || announced == 0 {
		return software
	}
	limited := *software
	limited.MaxProtocolVersion = announced
	return &limited
}

func (s *server) getLastExecuted() (sequence protocol.Sequence, hasCaughtUp bool) {
	n, state := s.node.Load(), node.StateStarting
	if n == nil || !s.loop.runEvent(func() { sequence, state = n.GetLastExecuted(), n.GetState() }) {
		return protocol.Sequence(s.getNodeStatus().LastExecuted), false
	}
	return sequence, state != node.StateStarting && state != node.StateSyncing && state != node.StateDiverged
}

func (s *server) isCaughtUp() bool {
	_, hasCaughtUp := s.getLastExecuted()
	return hasCaughtUp
}

func (s *server) getEvidence() (evidence admin.Evidence, isAvailable bool) {
	n := s.node.Load()
	isAvailable = n != nil && s.loop.runEvent(func() { evidence = admin.NewEvidence(n.GetEpochs(), n.GetEvidence()) })
	return evidence, isAvailable
}
