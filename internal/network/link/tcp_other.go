//go:build !linux

package link

import (
	"errors"
	"net"
)

// GetTCPState returns the zero TCPState. Only clients run on this system.
func GetTCPState(*net.TCPConn) TCPState { return TCPState{} }

func limitUnsentSize(*net.TCPConn) {}

func selectBBR(*net.TCPConn) error { return errors.ErrUnsupported }

func restartBBR(*net.TCPConn) bool { return false }

func growReceiveBuffer(*net.TCPConn, int) {}

func enableQuickAcknowledgments(*net.TCPConn) {}

func isReset(*net.TCPConn) bool { return false }
