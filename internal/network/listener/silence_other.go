//go:build !linux

package listener

import (
	"net"
	"time"
)

func getSilence(*net.TCPConn, uint64) time.Duration { return 0 }
