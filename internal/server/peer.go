package server

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
)

// budgetPollInterval is how often a throttled origin's budget is checked, since a commit may restore it.
const budgetPollInterval = 50 * time.Millisecond

// waitForNode blocks during disk recovery, and reports whether that has succeeded.
func (s *server) waitForNode() bool {
	if s.node.Load() == nil {
		<-s.recoveryEnded
	}
	return s.node.Load() != nil
}

// HandleFrame implements transport.Handler. Decoding and hashing happen outside the loop.
func (s *server) HandleFrame(from protocol.MemberID, class protocol.Class, payload []byte) (transport.Work, error) {
	if !s.waitForNode() {
		return transport.Work{}, nil
	}
	meter := &s.workMeters[from]
	isFromLeader, err := s.deliverFrame(meter, from, class, payload)
	work := meter.takeWork()
	work.IsForLeader = isFromLeader
	return work, err
}

func (s *server) deliverFrame(meter *workMeter, from protocol.MemberID, class protocol.Class, payload []byte) (isFromLeader bool, err error) {
	n, wasQuarantined := s.node.Load(), &s.wasQuarantined[from]
	updateQuarantine := func() { wasQuarantined.Store(n.IsQuarantined(from)) }
	if wasQuarantined.Load() {
		isDropped := true
		s.loop.runMeteredEvent(meter, func() {
			isDropped = n.IsDropping(from, class)
			updateQuarantine()
		})
		if isDropped {
			return false, nil
		}
	}
	var epoch protocol.Epoch
	var message protocol.Message
	meter.runWork(func() { epoch, message, err = decodeFrame(class, payload) })
	if err != nil {
		s.loop.runEvent(func() {
			n.HandleUndecodableMessage(from, err)
			updateQuarantine()
		})
		return false, err
	}
	s.counters.receivedMessages[message.Kind()].Inc()
	isOverBudget := false
	checkBudget := func() { isOverBudget = class == protocol.ClassBatch && n.IsOverBudget(from) }
	s.loop.runPeerEvent(meter, func() {
		// The control connection is never left unread, so the budget drops a batch that has arrived on it.
		if class != message.Kind().Class() && n.IsOverBudget(from) {
			s.counters.countEvent("origin_throttled")
		} else if s.interceptor == nil || s.interceptor.AcceptMessage(from, message) {
			n.HandleMessage(from, epoch, message)
		}
		isFromLeader = n.GetLeader() == from
		checkBudget()
		updateQuarantine()
	})
	for isOverBudget {
		s.counters.countEvent("origin_throttled")
		s.loop.Sleep(budgetPollInterval)
		if !s.loop.runEvent(checkBudget) {
			break
		}
	}
	return isFromLeader, nil
}

// decodeFrame rejects a message in another class than its own, which would evade that class's limits.
func decodeFrame(class protocol.Class, payload []byte) (protocol.Epoch, protocol.Message, error) {
	epoch, message, err := protocol.DecodeMessage(payload)
	if err != nil {
		return 0, nil, err
	}
	isSmallBatch := class == protocol.ClassControl && protocol.MayUseControlClass(payload)
	if kind := message.Kind(); kind.Class() != class && !isSmallBatch {
		return 0, nil, fmt.Errorf("%s message arrived in class %d, expected class %d", kind, class, kind.Class())
	}
	return epoch, message, nil
}

// HandlePeerConnected implements transport.Handler.
func (s *server) HandlePeerConnected(id protocol.MemberID) {
	if s.waitForNode() {
		s.loop.runEvent(func() { s.node.Load().HandlePeerConnected(id) })
	}
}

// HandlePeerDown implements transport.Handler.
func (s *server) HandlePeerDown(id protocol.MemberID) {
	if s.waitForNode() {
		s.loop.runEvent(func() { s.node.Load().HandlePeerDown(id) })
	}
}
