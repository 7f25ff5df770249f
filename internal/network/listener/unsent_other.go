//go:build !linux

package listener

import (
	"net"
)

// HasUnsentData detects unsent data only on Linux.
func HasUnsentData(*net.TCPConn) bool { return false }

// LimitUnsentSize has an effect only on Linux.
func LimitUnsentSize(*net.TCPConn, int) {}
