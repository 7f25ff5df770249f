package poller

import (
	"net"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/epoll"
)

const (
	isSupported = true
	inputEvents = unix.EPOLLIN | unix.EPOLLRDHUP
)

// readySet reports the descriptors that have input, level-triggered. Input wakes no thread except during waitForInput.
type readySet struct {
	set    *epoll.Set
	events []unix.EpollEvent
	ready  []int
}

func newReadySet() (*readySet, error) {
	set, err := epoll.NewSet(maxReadyCount)
	return &readySet{set: set}, err
}

// addDescriptor also reports descriptor while it is writable, until watchOnlyInput.
func (s *readySet) addDescriptor(descriptor int) error {
	return s.set.AddDescriptor(descriptor, inputEvents|unix.EPOLLOUT)
}

func (s *readySet) watchOnlyInput(descriptor int) { s.set.SetEvents(descriptor, inputEvents) }

func (s *readySet) removeDescriptor(descriptor int) { s.set.RemoveDescriptor(descriptor) }

// listReady does not block. Its result is valid until the next call.
func (s *readySet) listReady() []int {
	s.events, s.ready = s.set.ListEvents(), s.ready[:0]
	for _, event := range s.events {
		s.ready = append(s.ready, int(event.Fd))
	}
	return s.ready
}

// hasPeerClosed describes the descriptor at index in the latest result of listReady.
func (s *readySet) hasPeerClosed(index int) bool {
	return s.events[index].Events&epoll.HangupEvents != 0
}

// waitForInput returns once a descriptor is ready, or stopWaiting has been called.
func (s *readySet) waitForInput() { s.set.WaitForEvent() }

func (s *readySet) stopWaiting() { s.set.StopWaiting() }

func (s *readySet) close() { s.set.Close() }

func duplicateDescriptor(tcp *net.TCPConn) (int, error) { return epoll.DuplicateDescriptor(tcp) }

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return epoll.ReadSocket(descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return epoll.WriteSocket(descriptor, data)
}
