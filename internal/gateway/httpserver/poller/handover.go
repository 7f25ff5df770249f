package poller

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"

	"mirova.example/viewsync/internal/network/listener"
)

// A connection is adopted after its first request for Config.Path, and once it has returned, after readoptionThreshold
// consecutive ones. An adoption and its release cost about as much as a request, so a connection that alternates between
// routes is adopted only once.
const readoptionThreshold = 2

type historyKey struct{}

// history describes the requests that the http.Server has read from a connection since it accepted it.
type history struct {
	consecutiveCount int
	hasReturned      bool
}

// returnedConnection gives the http.Server the input that the poller has read and not served.
type returnedConnection struct {
	net.Conn
	input []byte
	// hasBegun is true once Read has returned the start of a request.
	hasBegun bool
}

// Read skips line breaks before the first request. The http.Server does that only after a request that it has read itself.
func (c *returnedConnection) Read(buffer []byte) (int, error) {
	for !c.hasBegun && len(buffer) > 0 {
		size, err := c.readInput(buffer)
		size = copy(buffer, trimLineBreaks(buffer[:size]))
		c.hasBegun = size > 0
		if c.hasBegun {
			listener.BeginHeader(c.Conn)
		}
		if c.hasBegun || err != nil {
			return size, err
		}
	}
	return c.readInput(buffer)
}

func (c *returnedConnection) readInput(buffer []byte) (int, error) {
	if len(c.input) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.input)
	c.input = c.input[size:]
	return size, nil
}

// NetConn returns the connection as it was first accepted.
func (c *returnedConnection) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http deliver an error response to a caller that is still sending.
func (c *returnedConnection) CloseWrite() error {
	if secured, isTLS := c.Conn.(*tls.Conn); isTLS {
		return secured.CloseWrite()
	}
	return findSocket(c.Conn).GetTCP().CloseWrite()
}

// returnedTLSConnection makes net/http set Request.TLS.
type returnedTLSConnection struct{ *returnedConnection }

func (c returnedTLSConnection) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// unwrapConnection treats a connection that has never been adopted as one that has returned without input.
func unwrapConnection(accepted net.Conn) *returnedConnection {
	switch accepted := accepted.(type) {
	case *returnedConnection:
		return accepted
	case returnedTLSConnection:
		return accepted.returnedConnection
	}
	return &returnedConnection{Conn: accepted}
}

// AddToContext must be called by the ConnContext of the http.Server. It also returns the connection as it was first accepted.
func AddToContext(ctx context.Context, accepted net.Conn) (context.Context, net.Conn) {
	original := unwrapConnection(accepted).Conn
	return context.WithValue(ctx, historyKey{}, &history{hasReturned: original != accepted}), original
}

// Adopt ends each handler of the http.Server, and takes the connection if its recent requests suit the poller. isEligible
// means that the body has been read, and that the complete response has been written with a Content-Length.
func (p *Poller) Adopt(writer http.ResponseWriter, request *http.Request, isEligible bool) {
	recent := request.Context().Value(historyKey{}).(*history)
	isPolledRoute := request.Method == http.MethodPost && request.URL.Path == p.config.Path && request.ContentLength > 0
	isPersistent := request.ProtoAtLeast(1, 1) && !request.Close && writer.Header().Get("Connection") == ""
	if !isSupported || !isEligible || !isPolledRoute || !isPersistent || request.Header.Get("Expect") != "" {
		recent.consecutiveCount = 0
		return
	}
	recent.consecutiveCount++
	controller := http.NewResponseController(writer)
	if recent.hasReturned && recent.consecutiveCount < readoptionThreshold || controller.Flush() != nil {
		return
	}
	hijacked, buffered, err := controller.Hijack()
	if err != nil {
		return
	}
	returned := unwrapConnection(hijacked)
	input, _ := buffered.Peek(buffered.Reader.Buffered()) // Those bytes are in the buffer.
	adopted := &connection{
		poller: p, stream: returned.Conn, socket: findSocket(returned.Conn), remoteAddress: request.RemoteAddr,
		tlsState: request.TLS, chainHash: hashVerifiedChain(request.TLS),
		input: slices.Concat(input, returned.input), waitStartTime: time.Now(), isNew: true,
	}
	adopted.mutex.Lock()
	defer adopted.mutex.Unlock()
	if len(adopted.input) <= p.config.MaxBodySize && !listener.HasLargeInput(request.Context()) && adopted.socket.detach() == nil {
		p.watchConnection(adopted)
	}
	if !adopted.isWatched {
		adopted.release()
	}
}

func hashVerifiedChain(state *tls.ConnectionState) []byte {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	hash := sha256.New()
	for _, certificate := range state.VerifiedChains[0] {
		hash.Write(certificate.Raw)
	}
	return hash.Sum(nil)
}

func (p *Poller) returnConnection(returned *returnedConnection) {
	var accepted net.Conn = returned
	if _, isTLS := returned.Conn.(*tls.Conn); isTLS {
		accepted = returnedTLSConnection{returned}
	}
	transport := findSocket(returned.Conn)
	if transport.attach() == nil && transport.flushUnsent(p.config.WriteTimeout) == nil {
		select {
		case p.released <- accepted:
			return
		case <-p.closed:
		}
	}
	_ = returned.Close() // The caller retries after any failure.
}

// Accept implements net.Listener.
func (p *Poller) Accept() (net.Conn, error) {
	select {
	case accepted := <-p.released:
		return accepted, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. It does not stop Run.
func (p *Poller) Close() error {
	p.closeOnce.Do(func() { close(p.closed) })
	return nil
}

// Addr implements net.Listener.
func (*Poller) Addr() net.Addr { return &net.TCPAddr{} }
