package server

import (
	"slices"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server/admin"
)

// getNodeStatus does not wait for the loop during disk recovery.
func (s *server) getNodeStatus() (status node.Status) {
	if n := s.node.Load(); n != nil && s.loop.runEvent(func() { status = n.GetStatus() }) {
		return status
	}
	committee := s.identity.Committee
	return node.Status{
		ID: int(s.identity.Self), State: node.StateStarting, Reason: "reading the data directory",
		ClusterID: committee.ClusterID.String(), Quorum: committee.Quorum(),
	}
}

func (s *server) getStatus() admin.Status {
	n := s.getNodeStatus()
	status := admin.Status{
		ID: n.ID, State: string(n.State), Reason: n.Reason, Voting: n.Voting, View: n.View, Leader: n.Leader,
		LastCommitted: n.LastCommitted, LastExecuted: n.LastExecuted, BlockHash: n.BlockHash,
		ExecutedInstructions: n.ExecutedInstructions, HistoryComplete: n.HistoryComplete, StateTransfers: uint64(n.StateTransfers),
		EnteredView: n.EnteredView, ResultChain: n.ResultChain, Checkpoint: n.Checkpoint, TimeoutMs: n.TimeoutMs, RoundTripMs: n.RoundTripMs,
		ClusterName: s.directory.Cluster.Name, Fingerprint: n.ClusterID, Quorum: n.Quorum, MaxFaulty: s.identity.Committee.MaxFaulty(),
		History: n.History, Sync: n.Sync,
		Problems: s.Health.ListProblems(),
	}
	if n.Transfer != nil {
		status.Transfer = &admin.Transfer{Sequence: n.Transfer.Sequence, FetchedBytes: n.Transfer.FetchedBytes, TotalBytes: n.Transfer.TotalBytes}
	}
	for id, replica := range s.directory.Cluster.Replicas {
		status.Replicas = append(status.Replicas, admin.Replica{ID: id, Name: replica.Name, Equivocated: slices.Contains(n.Equivocators, id)})
	}
	self := &status.Replicas[n.ID]
	self.Connected = true
	self.Claim = &admin.Claim{Voting: n.Voting, View: n.View, LastCommitted: n.LastCommitted, LastExecuted: n.LastExecuted}
	for _, peer := range n.Peers {
		row := &status.Replicas[peer.ID]
		row.Connected = s.transport.IsConnected(protocol.MemberID(peer.ID)) && !peer.Quarantined
		if claim := peer.Claim; claim != nil {
			row.Claim = &admin.Claim{
				AgeMilliseconds: peer.HeardAgoMs, Voting: claim.Voting, View: claim.View,
				LastCommitted: claim.LastCommitted, LastExecuted: claim.LastExecuted,
			}
		}
	}
	return status
}

func (s *server) getLastExecuted() (sequence protocol.Sequence, hasCaughtUp bool) {
	status := s.getNodeStatus()
	return protocol.Sequence(status.LastExecuted), status.State != node.StateStarting && status.State != node.StateSyncing && status.State != node.StateDiverged
}

func (s *server) getEvidence() (evidence admin.Evidence, isAvailable bool) {
	n := s.node.Load()
	isAvailable = n != nil && s.loop.runEvent(func() { evidence = admin.NewEvidence(s.identity.Committee, n.GetEvidence()) })
	return evidence, isAvailable
}
