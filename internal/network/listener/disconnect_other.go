//go:build !linux

package listener

import "net"

// IsDisconnected detects a disconnect only on Linux.
func IsDisconnected(*net.TCPConn) bool { return false }

// HasUnsentData detects unsent data only on Linux.
func HasUnsentData(*net.TCPConn) bool { return false }
