//go:build !linux

package listener

import (
	"net"
	"time"
)

// IsDisconnected detects a disconnect only on Linux.
func IsDisconnected(*net.TCPConn) bool { return false }

// HasUnsentData detects unsent data only on Linux.
func HasUnsentData(*net.TCPConn) bool { return false }

// GetMinimumAge knows the age of a connection only on Linux.
func GetMinimumAge(*net.TCPConn) time.Duration { return 0 }
