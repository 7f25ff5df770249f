package link

import (
	"context"
	"net"
	"sync"
	"time"

	"mirova.example/viewsync/internal/network/listener"
)

// Acceptor accepts connections and bounds those that are not yet authenticated.
type Acceptor struct {
	// GetHandshakeLimit bounds concurrent handshakes. At the limit, the oldest handshake of the IP address
	// that has the most is cancelled, so idle or flooding connections cannot lock others out.
	GetHandshakeLimit func() int
	HandshakeTimeout  time.Duration
	// Authenticate runs on a new goroutine for each connection and must return when its context ends.
	// It owns tcp. The function that it returns, if not nil, then runs on the same goroutine.
	Authenticate func(ctx context.Context, tcp *net.TCPConn) (serve func())
}

// Run accepts until ctx ends, then closes source and waits for the goroutines that it started.
func (a *Acceptor) Run(ctx context.Context, source listener.TCPSource) {
	handshakes := listener.NewPool(a.GetHandshakeLimit)
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { _ = source.Close() })()
	for {
		tcp, err := listener.RetryAccept(source.AcceptTCP)
		if err != nil {
			return
		}
		// A process that resumes after a pause finds thousands of abandoned attempts in its backlog.
		if isReset(tcp) {
			_ = tcp.Close()
			continue
		}
		handshakeContext, cancel := context.WithTimeout(ctx, a.HandshakeTimeout)
		entry := handshakes.Add(pendingConnection{tcp, cancel})
		group.Go(func() {
			serve := a.Authenticate(handshakeContext, tcp)
			entry.Remove()
			cancel()
			if serve != nil {
				serve()
			}
		})
	}
}

// pendingConnection cancels its handshake when it is evicted.
type pendingConnection struct {
	*net.TCPConn
	cancel context.CancelFunc
}

func (c pendingConnection) Close() error {
	c.cancel()
	return c.TCPConn.Close()
}
