package listener

import (
	"net"
	"net/http"
	"time"
)

// net/http holds an incomplete header in up to 450 KiB. The bytes that were read do not reveal one, because it may share a
// TLS record with the previous request. So an admitted connection needs an entry whenever it reads in the middle of a header.

// headerState is the position of a connection relative to its next request header.
type headerState int

const (
	headerComplete headerState = iota
	// After http.StateIdle, net/http sets the read deadline for IdleTimeout, waits for the first bytes of a request,
	// and sets the one for ReadHeaderTimeout.
	headerBeforeIdleDeadline
	headerAwaited
	headerIncomplete
)

// TrackHeaders is the ConnState of an http.Server on a Queueing listener. The server must have a ReadHeaderTimeout.
func TrackHeaders(connection net.Conn, state http.ConnState) {
	if state == http.StateIdle {
		setHeaderState(connection, headerBeforeIdleDeadline)
	} else {
		setHeaderState(connection, headerComplete)
	}
}

// BeginHeader reports the first bytes of a request on an admitted connection that an http.Server has accepted again.
func BeginHeader(connection net.Conn) { setHeaderState(connection, headerIncomplete) }

func setHeaderState(connection net.Conn, state headerState) {
	switch connection := connection.(type) {
	case *queuedConnection:
		connection.input.update(func() { connection.input.headerState = state })
	case interface{ NetConn() net.Conn }:
		setHeaderState(connection.NetConn(), state)
	}
}

func (c *queuedConnection) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() {
		switch c.input.headerState {
		case headerBeforeIdleDeadline:
			c.input.headerState = headerAwaited
		case headerAwaited:
			c.input.headerState = headerIncomplete
		case headerComplete, headerIncomplete:
		}
	})
	return c.Conn.SetReadDeadline(deadline)
}
