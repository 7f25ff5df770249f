package server

import (
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

// enterEpoch runs on the loop. It stores epochs last, so their readers find every member in the transport.
func (s *server) enterEpoch(epochs *protocol.Epochs) {
	s.transport.EnterEpoch(epochs)
	s.frontend.EnterEpoch(epochs)
	s.epochs.Store(epochs)
}

// HandleEpochs implements transport.Handler.
func (s *server) HandleEpochs(epochs *protocol.Epochs) {
	s.loop.runEvent(func() { s.node.Load().HandleEpochs(epochs) })
}

// getMemberEntry returns the name and addresses of member, which are empty unless the cluster file lists it.
func (s *server) getMemberEntry(member protocol.MemberID) config.Replica {
	if replicas := s.directory.Cluster.Replicas; int(member) < len(replicas) {
		return replicas[member]
	}
	return config.Replica{}
}

func (s *server) getPeerAddress(member protocol.MemberID) string {
	return s.getMemberEntry(member).PeerAddress
}
