// Package dial connects peers and clients to a replica. Attempts overlap, so neither a dead name server
// or address nor packets that were lost earlier delay a connection that is possible now.
package dial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
)

const (
	// attemptSlotCount bounds the TCP connects to one address, and likewise its handshakes. The longest
	// lasts for 32 intervals.
	attemptSlotCount = 6
	// maxHandshakeRoundTrip caps the round-trip time by which the remote end can space out handshakes.
	maxHandshakeRoundTrip = 250 * time.Millisecond
	// silenceReportDelay is the time without an outcome after which the silence is reported as a failure.
	silenceReportDelay = time.Second
)

// ErrNotNeeded is what Dial returns once Dialer.IsNeeded is false.
var ErrNotNeeded = errors.New("the connection is no longer needed")

// Dialer holds the parameters of Dial.
type Dialer struct {
	// Address is HOST:PORT.
	Address string
	// Interval spaces the attempts on each address. The kernel resends a lost SYN only after a second.
	Interval time.Duration
	// OverloadAllowance delays the repeat of a handshake that has lost no packet. Unless a proxy hides the
	// loss, that handshake waits for a CPU at one end, and a repeat would take the CPU from it.
	OverloadAllowance time.Duration
	// RunHandshake owns tcp and must return when ctx ends. Calls overlap. If it is nil, Dial only tests
	// whether the address accepts a TCP connection, and returns no connection.
	RunHandshake func(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error)

	// The remaining fields may be nil.

	// IsNeeded is called at each interval.
	IsNeeded func() bool
	// ReportFailure is told why there is no connection yet.
	ReportFailure func(error)
	Resolver      *Resolver
}

// dialing is the state of one call of Dial.
type dialing struct {
	Dialer
	targets      map[string]*target
	outcomes     chan outcome
	runningCount int
	goroutines   sync.WaitGroup
}

// target holds the attempts on one IP address.
type target struct {
	connects, handshakes attemptSlots
	// newest carries the last handshake until that ends.
	newest          atomic.Pointer[net.TCPConn]
	nextHandshakeAt time.Time
}

func (d *dialing) isHandshakeDue(t *target) bool {
	dueAt := t.nextHandshakeAt
	if tcp := t.newest.Load(); tcp != nil && link.GetTCPState(tcp).TimeoutCount == 0 {
		dueAt = dueAt.Add(d.OverloadAllowance)
	}
	return !time.Now().Before(dueAt)
}

// outcome ends a TCP connect, which on success sets tcp, or a handshake.
type outcome struct {
	target     *target
	tcp        *net.TCPConn
	connection *link.Connection
	err        error
	isCanceled bool
}

// Dial returns the first connection to complete its handshake. It fails when every attempt has failed
// or ctx ends, but has no timeout: it keeps trying an address that does not answer.
func (d Dialer) Dial(ctx context.Context) (*link.Connection, error) {
	host, port, err := net.SplitHostPort(d.Address)
	if err != nil {
		return nil, err
	}
	state := &dialing{Dialer: d, targets: map[string]*target{}, outcomes: make(chan outcome)}
	defer state.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return state.run(ctx, host, port)
}

func (d *dialing) run(ctx context.Context, host, port string) (*link.Connection, error) {
	ticker := time.NewTicker(d.Interval)
	defer ticker.Stop()
	changed, lookupErr := d.startConnects(ctx, host, port, true)
	for lastOutcomeAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-changed:
			changed, lookupErr = d.startConnects(ctx, host, port, false)
		case <-ticker.C:
			if d.IsNeeded != nil && !d.IsNeeded() {
				return nil, ErrNotNeeded
			}
			if time.Since(lastOutcomeAt) >= silenceReportDelay {
				d.reportFailure(d.describeSilence(host, lookupErr))
			}
			changed, lookupErr = d.startConnects(ctx, host, port, true)
		case ended := <-d.outcomes:
			switch d.runningCount--; {
			case ended.tcp != nil:
				d.startHandshake(ctx, ended.target, ended.tcp)
			case ended.err == nil:
				return ended.connection, nil
			case !ended.isCanceled:
				lastOutcomeAt = time.Now()
				if d.reportFailure(ended.err); d.runningCount == 0 {
					return nil, ended.err
				}
			}
		}
	}
}

func (d *dialing) describeSilence(host string, lookupErr error) error {
	if len(d.targets) > 0 {
		return fmt.Errorf("%s does not answer", d.Address)
	}
	return cmp.Or(lookupErr, fmt.Errorf("lookup %s: no name server answers", host))
}

func (d *dialing) reportFailure(err error) {
	if d.ReportFailure != nil {
		d.ReportFailure(err)
	}
}

// startConnects dials each new address of host and, if shouldRepeat, each that was dialed before.
func (d *dialing) startConnects(ctx context.Context, host, port string, shouldRepeat bool) (changed <-chan struct{}, lookupErr error) {
	addresses, changed, lookupErr := cmp.Or(d.Resolver, defaultResolver).getAddresses(host)
	for _, address := range addresses {
		t := d.targets[address]
		if t == nil {
			t = &target{connects: newAttemptSlots(attemptSlotCount), handshakes: newAttemptSlots(attemptSlotCount)}
			d.targets[address] = t
		} else if !shouldRepeat || !d.isHandshakeDue(t) {
			continue
		}
		d.runAttempt(ctx, &t.connects, func(ctx context.Context) outcome {
			connection, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", net.JoinHostPort(address, port))
			tcp, _ := connection.(*net.TCPConn)
			return outcome{target: t, tcp: tcp, err: err}
		})
	}
	return changed, lookupErr
}

func (d *dialing) startHandshake(ctx context.Context, t *target, tcp *net.TCPConn) {
	if !d.isHandshakeDue(t) {
		link.Abort(tcp)
		return
	}
	t.nextHandshakeAt = time.Now().Add(3*d.Interval/2 + 2*min(link.GetTCPState(tcp).MinRoundTrip, maxHandshakeRoundTrip))
	t.newest.Store(tcp)
	_ = tcp.SetLinger(0) // An abandoned handshake ends with a reset, which the acceptor skips cheaply.
	d.runAttempt(ctx, &t.handshakes, func(ctx context.Context) outcome {
		defer t.newest.CompareAndSwap(tcp, nil)
		if d.RunHandshake == nil {
			return outcome{err: tcp.Close()}
		}
		connection, err := d.RunHandshake(ctx, tcp)
		_ = tcp.SetLinger(-1)
		return outcome{connection: connection, err: err}
	})
}

func (d *dialing) runAttempt(ctx context.Context, slots *attemptSlots, attempt func(context.Context) outcome) {
	attemptContext := slots.startAttempt(ctx)
	d.runningCount++
	d.goroutines.Go(func() {
		ended := attempt(attemptContext)
		ended.isCanceled = attemptContext.Err() != nil
		select {
		case d.outcomes <- ended:
		case <-ctx.Done():
			if ended.tcp != nil {
				link.Abort(ended.tcp)
			} else if ended.connection != nil {
				ended.connection.Abort()
			}
		}
	})
}
