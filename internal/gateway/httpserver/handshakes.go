package httpserver

import (
	"context"
	"net"

	"golang.org/x/time/rate"

	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/idlegate"
)

// surplusHandshakesPerSecond applies to connections that will be closed after one request. A pool replaces each at once,
// and without a bound the handshakes take all CPU time of the gateway or of the pool's host.
const surplusHandshakesPerSecond = 1500

// handshakeListener delays the connections that are about to make a TLS handshake, which costs as much as ten single
// payments, so that the open connections are served first. See journal/gateway-priority.md.
type handshakeListener struct {
	*listener.Queueing
	idleGate     *idlegate.Gate
	surplusLimit *rate.Limiter
}

func newHandshakeListener(inner *listener.Queueing, idleGate *idlegate.Gate) *handshakeListener {
	return &handshakeListener{Queueing: inner, idleGate: idleGate, surplusLimit: rate.NewLimiter(surplusHandshakesPerSecond, surplusHandshakesPerSecond/10)}
}

func (l *handshakeListener) Accept() (net.Conn, error) {
	accepted, err := l.Queueing.Accept()
	if err != nil {
		return nil, err
	}
	// Both waits are short, and fail only once the gateway has stopped.
	if !l.AdmitsPersistent() {
		_ = l.surplusLimit.Wait(context.Background())
	}
	_ = l.idleGate.Wait(context.Background())
	return accepted, nil
}
