package transport

import "time"

// liveness is the state of checkLiveness for one session. It counts ticks instead of time, so that a
// process that was paused or starved of CPU does not blame its peers.
type liveness struct {
	receivedSize uint64
	silentTicks  int
	idleTicks    int
}

// checkLiveness runs once per tick. It sends heartbeats and detects stalled and dead connections.
func (p *peer) checkLiveness() {
	for _, c := range p.channels {
		if s := c.current.Load(); s != nil {
			c.sendHeartbeat(s)
			c.checkSilence(s)
		}
	}
}

func (c *channel) sendHeartbeat(s *session) {
	if s.hasSent.Swap(false) {
		s.liveness.idleTicks = 0
		return
	}
	if s.liveness.idleTicks++; s.liveness.idleTicks >= c.limit.heartbeatTicks && s.QueuedSize() == 0 {
		s.liveness.idleTicks = 0
		s.Send(nil)
	}
}

func (c *channel) checkSilence(s *session) {
	if receivedSize := s.ReceivedSize(); receivedSize != s.liveness.receivedSize || !s.isReading.Load() {
		s.liveness.receivedSize, s.liveness.silentTicks = receivedSize, 0
		if s.isStalled.Swap(false) {
			c.peer.notifyDialers() // The other classes do not dial while control is stalled.
		}
		return
	}
	if s.liveness.silentTicks++; s.liveness.silentTicks < c.limit.stallTicks {
		return
	}
	t := c.peer.transport
	stallTicks := c.limit.stallTicks + int(stallRoundTrips*s.RoundTripTime()/t.tickInterval)
	switch {
	case s.liveness.silentTicks >= deadFactor*stallTicks:
		if c.peer.removeSession(c, s) {
			t.Logger.Info("closed a silent peer connection", "peer", c.peer.id, "class", ClassNames[c.class],
				"silence", time.Duration(s.liveness.silentTicks)*t.tickInterval)
		}
	case s.liveness.silentTicks >= stallTicks:
		s.isStalled.Store(true)
		c.peer.notifyDialers()
	}
}
