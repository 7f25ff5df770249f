package gateway

import (
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// drainRefusalCount is the number of consecutive refusals of one call that begins a drain. Refusals of different calls
	// begin none, because a drain takes from a LIFO pool the one connection on which a retry passes.
	drainRefusalCount = 3
	// A drain lasts minDrainDuration plus drainIntervalFactor times the call's retry interval, so it covers an exponential backoff.
	minDrainDuration    = 2 * time.Second
	drainIntervalFactor = 3
	maxDrainDuration    = time.Hour
	// refusedCalls is cleared when it has maxRefusedCallEntries.
	maxRefusedCallEntries = 1 << 16
)

// refusedCallKey identifies the attempts of one call. digest covers the path and the body.
type refusedCallKey struct {
	host   string
	digest uint64
}

type refusedCall struct {
	refusalCount               int
	refusalTime, drainDeadline time.Time
}

// refusedCalls ends a series of refusals of a call without a fencing token. A lookup before each attempt fences every
// idle connection of the caller's pool, which other calls refill. So the pool is drained: each answer to its host closes
// the connection, until the call has passed on a new one. The zero value is ready for use.
type refusedCalls struct {
	mutex sync.Mutex
	calls map[refusedCallKey]refusedCall
	// drainKeys maps a host to the call whose drainDeadline applies to it.
	drainKeys map[string]refusedCallKey
}

var callDigestSeed = maphash.MakeSeed()

func getRemoteHost(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // The server sets it to IP:port.
	return host
}

// hashRequest wraps request.Body. getKey is valid once that has been read.
func hashRequest(request *http.Request) (getKey func() refusedCallKey) {
	var hash maphash.Hash
	hash.SetSeed(callDigestSeed)
	_, _ = hash.WriteString(request.URL.Path) // It never fails.
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.TeeReader(request.Body, &hash), request.Body}
	return func() refusedCallKey { return refusedCallKey{getRemoteHost(request), hash.Sum64()} }
}

// recordAttempt counts a refusal by a fence. Any other result of the call ends its series and its drain.
func (r *refusedCalls) recordAttempt(key refusedCallKey, isFenced bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isFenced {
		delete(r.calls, key)
		return
	}
	call, now := r.calls[key], time.Now()
	if r.calls == nil || len(r.calls)+len(r.drainKeys) >= maxRefusedCallEntries {
		r.calls, r.drainKeys = map[refusedCallKey]refusedCall{}, map[string]refusedCallKey{}
	}
	if call.refusalCount++; call.refusalCount >= drainRefusalCount {
		call.drainDeadline = now.Add(min(minDrainDuration+drainIntervalFactor*now.Sub(call.refusalTime), maxDrainDuration))
	}
	if call.drainDeadline.After(r.calls[r.drainKeys[key.host]].drainDeadline) {
		r.drainKeys[key.host] = key
	}
	call.refusalTime = now
	r.calls[key] = call
}

// isDraining reports whether an answer to host must close its connection.
func (r *refusedCalls) isDraining(host string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.calls[r.drainKeys[host]].drainDeadline)
}
