package mirror

import (
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// datagramLimit is in datagrams. Its rate carries about three times the standard load.
var datagramLimit = tokenbucket.Limit{Rate: 20_000, Burst: 64}

var clockOrigin = time.Now()

// Budget bounds the datagrams that all mirrors of a process send, and those that they read, valid or not. The peers
// that need more get equal shares. The zero value is ready to use.
type Budget struct {
	sent, received datagramShares
}

type datagramShares struct {
	mutex   sync.Mutex
	buckets tokenbucket.Shared[protocol.MemberID]
}

// charge counts one datagram against the share of peer, and returns how long to wait before the next.
func (s *datagramShares) charge(peer protocol.MemberID) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(clockOrigin)
	s.buckets.Take(now, datagramLimit, peer, 1)
	return s.buckets.GetWait(now, datagramLimit, peer)
}
