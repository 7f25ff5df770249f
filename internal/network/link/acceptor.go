package link

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// acceptRetryDelay spaces retries after an accept error, such as exhausted file descriptors.
const acceptRetryDelay = 20 * time.Millisecond

// Acceptor accepts connections and bounds those that are not yet authenticated.
type Acceptor struct {
	// HandshakeLimit bounds concurrent handshakes. At the limit, the oldest handshake of the IP address
	// that has the most is cancelled, so idle or flooding connections cannot lock others out.
	HandshakeLimit   int
	HandshakeTimeout time.Duration
	// Authenticate runs on a new goroutine for each connection and must return when its context ends.
	// It owns tcp. The function that it returns, if not nil, then runs on the same goroutine.
	Authenticate func(ctx context.Context, tcp *net.TCPConn) (serve func())

	mutex          sync.Mutex
	handshakes     map[string]*list.List // of context.CancelFunc, oldest first, by IP address
	handshakeCount int
}

// Run accepts until ctx ends, then closes listener and waits for the goroutines that it started.
func (a *Acceptor) Run(ctx context.Context, listener *net.TCPListener) {
	a.handshakes = make(map[string]*list.List)
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		tcp, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		// A process that resumes after a pause finds thousands of abandoned attempts in its backlog.
		if isReset(tcp) {
			_ = tcp.Close()
			continue
		}
		handshakeContext, cancel := context.WithTimeout(ctx, a.HandshakeTimeout)
		host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
		element := a.addHandshake(host, cancel)
		group.Go(func() {
			serve := a.Authenticate(handshakeContext, tcp)
			a.mutex.Lock()
			a.removeHandshake(host, element)
			a.mutex.Unlock()
			if serve != nil {
				serve()
			}
		})
	}
}

func (a *Acceptor) addHandshake(host string, cancel context.CancelFunc) *list.Element {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.handshakeCount >= a.HandshakeLimit {
		busiestHost, busiestCount := "", 0
		for candidate, handshakes := range a.handshakes {
			if handshakes.Len() > busiestCount {
				busiestHost, busiestCount = candidate, handshakes.Len()
			}
		}
		a.removeHandshake(busiestHost, a.handshakes[busiestHost].Front())
	}
	if a.handshakes[host] == nil {
		a.handshakes[host] = list.New()
	}
	a.handshakeCount++
	return a.handshakes[host].PushBack(cancel)
}

// removeHandshake cancels the handshake's context. A second call for one element has no effect.
func (a *Acceptor) removeHandshake(host string, element *list.Element) {
	cancel, isListed := element.Value.(context.CancelFunc)
	if !isListed {
		return
	}
	cancel()
	a.handshakes[host].Remove(element)
	element.Value = nil
	a.handshakeCount--
	if a.handshakes[host].Len() == 0 {
		delete(a.handshakes, host)
	}
}
