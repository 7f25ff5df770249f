package transport

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/network/link"
)

const (
	warningInterval = 30 * time.Second
	mismatchMessage = "peer handshake failed; check that both replicas have the same cluster fingerprint and wire version"
)

// warningLimiter allows one warning per warningInterval, so that a peer cannot flood the log.
type warningLimiter struct {
	nextAt atomic.Int64
}

func (w *warningLimiter) allow() bool {
	now, nextAt := time.Since(clockOrigin), w.nextAt.Load()
	return int64(now) >= nextAt && w.nextAt.CompareAndSwap(nextAt, int64(now+warningInterval))
}

// isMismatch reports whether a dialed handshake failed on a wrong key or on the peer's TLS alert,
// which crypto/tls returns as an OpError with this Op.
func isMismatch(err error) bool {
	var operationError *net.OpError
	return errors.Is(err, link.ErrUnexpectedKey) || errors.As(err, &operationError) && operationError.Op == "remote error"
}

func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
