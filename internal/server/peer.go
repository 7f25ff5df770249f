package server

import (
	"fmt"
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
)

// concurrentCertificateChecks is the number of one peer's certificates that are checked while its
// connection is read further. A leader sends two per block, and each takes about half a millisecond,
// which would delay its next proposal; see journal/event-loop.md.
const concurrentCertificateChecks = 2

// peer is the state of the goroutines that read from one peer.
type peer struct {
	certificateSemaphore chan struct{}
	// wasQuarantined is the node's verdict at the peer's last frame. It spares correct peers a second
	// entry into the loop, and the replica the decoding of a faulty peer's frames.
	wasQuarantined atomic.Bool
}

func newPeer() *peer {
	return &peer{certificateSemaphore: make(chan struct{}, concurrentCertificateChecks)}
}

// HandleFrame implements transport.Handler. Decoding and hashing happen outside the loop.
func (s *server) HandleFrame(from protocol.ReplicaID, class protocol.Class, payload []byte) error {
	n, p := s.node.Load(), s.peers[from]
	updateQuarantine := func() { p.wasQuarantined.Store(n.IsQuarantined(from)) }
	if p.wasQuarantined.Load() {
		if s.loop.runEvent(updateQuarantine); p.wasQuarantined.Load() {
			return nil
		}
	}
	message, err := decodeFrame(class, payload)
	if err != nil {
		s.loop.runEvent(func() {
			n.HandleUndecodableMessage(from, err)
			updateQuarantine()
		})
		return err
	}
	s.counters.receivedMessages[message.Kind()].Inc()
	var semaphore chan struct{}
	if message.Kind() == protocol.KindCertificate {
		semaphore = p.certificateSemaphore
	}
	s.loop.runPeerEvent(func() {
		if s.interceptor == nil || s.interceptor.AcceptMessage(from, message) {
			n.HandleMessage(from, message)
		}
		updateQuarantine()
	}, semaphore)
	return nil
}

// decodeFrame rejects a message in another class than its own, which would evade that class's budget.
func decodeFrame(class protocol.Class, payload []byte) (protocol.Message, error) {
	message, err := protocol.DecodeMessage(payload)
	if err != nil {
		return nil, err
	}
	if kind := message.Kind(); kind.Class() != class {
		return nil, fmt.Errorf("%s message arrived in class %d, expected class %d", kind, class, kind.Class())
	}
	return message, nil
}

// HandlePeerConnected implements transport.Handler.
func (s *server) HandlePeerConnected(id protocol.ReplicaID) {
	s.loop.runEvent(func() { s.node.Load().HandlePeerConnected(id) })
}

// HandlePeerDown implements transport.Handler.
func (s *server) HandlePeerDown(id protocol.ReplicaID) {
	s.loop.runEvent(func() { s.node.Load().HandlePeerDown(id) })
}
