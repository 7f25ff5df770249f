package httpserver

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A gateway accepts startupBurst connections at once. Further ones follow at startingAcceptRate a second until it has
	// started, and then at startedAcceptRate, which takes about one core together with their callers, until the backlog has ended.
	startupBurst       = 256
	startingAcceptRate = 500
	startedAcceptRate  = 2000
	// startupDuration ends those limits, even if the replica or the cluster takes longer.
	startupDuration     = 15 * time.Second
	startupPollInterval = 20 * time.Millisecond
)

// startupListener leaves a backlog of connections waiting while the process starts. After an outage the callers retry
// on thousands, whose goroutines would take the processors from the rejoin. See journal/gateway-priority.md.
type startupListener struct {
	net.Listener
	hasStarted func() bool
	// onBacklog is called once in each startupPollInterval in which connections wait for limit.
	onBacklog func()
	limit     *rate.Limiter
	// Only the one caller of Accept uses these fields.
	endTime, pollTime time.Time
}

func newStartupListener(inner net.Listener, hasStarted func() bool, onBacklog func()) *startupListener {
	return &startupListener{
		Listener: inner, hasStarted: hasStarted, onBacklog: onBacklog,
		limit: rate.NewLimiter(startingAcceptRate, startupBurst), endTime: time.Now().Add(startupDuration),
	}
}

// newFairStartupListener serves the backlog by class once the replica has caught up. Until then, the kernel holds it at no cost.
func newFairStartupListener(socket *net.TCPListener, hasStarted, isReplicaCaughtUp func() bool, countFreeConnections func() int) net.Listener {
	fair := newFairListener(socket)
	return newStartupListener(fair, hasStarted, func() {
		if isReplicaCaughtUp() {
			fair.queueBacklog(countFreeConnections())
		}
	})
}

func (l *startupListener) Accept() (net.Conn, error) {
	if now := time.Now(); now.Before(l.endTime) {
		l.updateLimit(now)
		_ = l.limit.Wait(context.Background()) // It fails only for a context that ends.
	}
	return l.Listener.Accept()
}

func (l *startupListener) updateLimit(now time.Time) {
	hasBacklog := l.limit.TokensAt(now) < startupBurst
	if now.Sub(l.pollTime) >= startupPollInterval {
		l.pollTime = now
		if l.limit.Limit() != startedAcceptRate && l.hasStarted() {
			l.limit.SetLimit(startedAcceptRate)
		}
		if hasBacklog {
			l.onBacklog()
		}
	}
	if l.limit.Limit() == startedAcceptRate && !hasBacklog {
		l.endTime = now
	}
}

// hasStarted reports whether the replica of the process has caught up, and payments need not wait for a paying session.
func (c *Config) hasStarted() bool {
	route := c.Elector.GetRoute()
	return (route.Term != nil || route.Peer != nil) && c.IsReplicaCaughtUp()
}
