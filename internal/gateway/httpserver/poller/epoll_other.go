//go:build !linux

package poller

import (
	"errors"
	"net"
)

// Without epoll, no connection is adopted, and so the readySet stays empty.
const isSupported = false

type readySet struct{ stopped chan struct{} }

func newReadySet() (*readySet, error)               { return &readySet{make(chan struct{})}, nil }
func (*readySet) addDescriptor(int) error           { return errors.ErrUnsupported }
func (*readySet) watchOnlyInput(int)                {}
func (*readySet) removeDescriptor(int)              {}
func (*readySet) listReady() []int                  { return nil }
func (*readySet) hasPeerClosed(int) bool            { return false }
func (s *readySet) waitForInput()                   { <-s.stopped }
func (s *readySet) stopWaiting()                    { close(s.stopped) }
func (*readySet) close()                            {}
func duplicateDescriptor(*net.TCPConn) (int, error) { return -1, errors.ErrUnsupported }
func readDescriptor(int, []byte) (int, error)       { return 0, errors.ErrUnsupported }
func writeDescriptor(int, []byte) (int, error)      { return 0, errors.ErrUnsupported }
