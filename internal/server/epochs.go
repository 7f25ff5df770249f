package server

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

// enterEpoch runs on the loop. It stores epochs first, since they give the addresses and client keys that
// the transport and the frontend then use.
func (s *server) enterEpoch(epochs *protocol.Epochs) {
	if key := s.keys.findKey(epochs.Latest().Members[s.identity.Self].ReplicaKey); key != nil && s.keys.current.Swap(key) != key {
		if err := errors.Join(s.transport.SetKey(key.standard), s.frontend.SetKey(key.standard)); err != nil {
			s.reportFailure(err)
		}
	}
	s.epochs.Store(epochs)
	s.monitor.SetWindow(getMonitorWindow(epochs))
	s.transport.EnterEpoch(epochs)
	s.restrictClients(epochs.Latest().Version)
	s.frontend.EnterEpoch(epochs)
}

func getMonitorWindow(epochs *protocol.Epochs) time.Duration {
	return monitorWindowIntervals * epochs.Latest().StatusInterval
}

// HandleEpochs implements transport.Handler.
func (s *server) HandleEpochs(epochs *protocol.Epochs) {
	if s.waitForNode() {
		s.loop.runEvent(func() { s.node.Load().HandleEpochs(epochs) })
	}
}

// getMemberEntry returns the current name and addresses of member.
func (s *server) getMemberEntry(member protocol.MemberID) config.Replica {
	return s.directory.Cluster.GetMember(s.epochs.Load().Latest(), member)
}

func (s *server) getPeerAddress(member protocol.MemberID) string {
	return s.getMemberEntry(member).PeerAddress
}
