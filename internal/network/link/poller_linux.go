package link

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/epoll"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// pollInterval is the longest time for which a packet waits, so that it shares the wake-up of the process with others.
	pollInterval       = time.Millisecond
	minPolledRoundTrip = 10 * pollInterval
	maxEventCount      = 256
)

// getPoller returns the poller of the process, which runs from the first call on.
var getPoller = sync.OnceValues(func() (*poller, error) {
	timer, err := epoll.NewTimer()
	if err != nil {
		return nil, err
	}
	p, err := newPoller(func() { timer.Sleep(pollInterval) })
	if err != nil {
		timer.Close()
		return nil, err
	}
	go p.run()
	return p, nil
})

// poller takes the place of the runtime's network poller for distant connections. While packets are frequent, it wakes
// their readers together, once in each pollInterval. See journal/wake-ups.md.
type poller struct {
	set   *epoll.Set
	pause func()

	mutex   sync.Mutex
	sockets map[int]*polledSocket
}

func newPoller(pause func()) (*poller, error) {
	set, err := epoll.NewSet(maxEventCount)
	return &poller{set: set, pause: pause, sockets: map[int]*polledSocket{}}, err
}

func (p *poller) run() {
	for hasFrequentInput := false; ; {
		if hasFrequentInput {
			p.pause()
			hasFrequentInput = p.dispatchEvents() > 0
			continue
		}
		start := time.Now()
		p.set.WaitForEvent()
		// A pause that finds no packet costs a wake-up of its own.
		hasFrequentInput = p.dispatchEvents() > 1 || time.Since(start) < pollInterval
	}
}

// dispatchEvents wakes the reader and the writer of each socket that is ready.
func (p *poller) dispatchEvents() (eventCount int) {
	for {
		events := p.set.ListEvents()
		p.mutex.Lock()
		for _, event := range events {
			if s := p.sockets[int(event.Fd)]; s != nil {
				s.handleEvents(event.Events)
			}
		}
		p.mutex.Unlock()
		if eventCount += len(events); len(events) < maxEventCount {
			return eventCount
		}
	}
}

// addSocket watches a duplicate of the descriptor of tcp. The caller then closes tcp.
func (p *poller) addSocket(tcp *net.TCPConn) (*polledSocket, error) {
	descriptor, err := epoll.DuplicateDescriptor(tcp)
	if err != nil {
		return nil, err
	}
	s := &polledSocket{poller: p, descriptor: descriptor, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.set.AddDescriptor(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	p.sockets[descriptor] = s
	return s, nil
}

func (p *poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.set.RemoveDescriptor(descriptor)
	delete(p.sockets, descriptor)
}

// polledSocket is the syscall.RawConn of a socket that a poller watches. It has one reader and one writer.
type polledSocket struct {
	poller             *poller
	readable, writable chan struct{}
	// hasHungUp is set once the end of the input has caused its event, after which there may be no other.
	hasHungUp atomic.Bool

	// mutex keeps descriptor open during a system call. descriptor is -1 after Close.
	mutex      sync.RWMutex
	descriptor int
}

func (s *polledSocket) handleEvents(events uint32) {
	if events&epoll.HangupEvents != 0 {
		s.hasHungUp.Store(true)
	}
	if events&(unix.EPOLLIN|epoll.HangupEvents) != 0 {
		wait.Notify(s.readable)
	}
	if events&(unix.EPOLLOUT|epoll.HangupEvents) != 0 {
		wait.Notify(s.writable)
	}
}

// waitForInput may follow a read that has emptied the receive buffer. It saves the read that would fail with EAGAIN.
func (s *polledSocket) waitForInput() {
	if !s.hasHungUp.Load() {
		<-s.readable
	}
}

// Control implements syscall.RawConn.
func (s *polledSocket) Control(call func(descriptor uintptr)) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	call(uintptr(s.descriptor))
	return nil
}

// Read implements syscall.RawConn.
func (s *polledSocket) Read(call func(descriptor uintptr) bool) error {
	return s.repeatCall(call, s.readable)
}

// Write implements syscall.RawConn.
func (s *polledSocket) Write(call func(descriptor uintptr) bool) error {
	return s.repeatCall(call, s.writable)
}

func (s *polledSocket) repeatCall(call func(descriptor uintptr) bool, ready <-chan struct{}) error {
	for isDone := false; ; <-ready {
		if err := s.Control(func(descriptor uintptr) { isDone = call(descriptor) }); err != nil || isDone {
			return err
		}
	}
}

func (s *polledSocket) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor >= 0 {
		s.poller.removeSocket(s.descriptor)
		_ = unix.Close(s.descriptor)
		s.descriptor = -1
		s.handleEvents(unix.EPOLLHUP)
	}
}
