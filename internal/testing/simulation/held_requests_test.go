package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestFaultyOriginThatTricklesAMembersRequestsDelaysThemOnce(t *testing.T) {
	const origin, faultyOrigin, requestCount, interval = 0, 6, 4, 6 * baseTimeout
	config := newSkewedConfig(7, false)
	config.Byzantine = listScriptedByzantine(faultyOrigin)
	runSchedule(t, config, func(s *Simulation) {
		congestOrigins(s)
		var requests []*protocol.Request
		for index := range uint64(requestCount) {
			request, incarnation := newUnregisteredRequest(s, 0, index+1, 1), 1<<17+index
			requests = append(requests, request)
			// Each request follows a gap, which is filled once the next one is due.
			s.After(time.Duration(index)*interval, func() {
				injectToAll(s, faultyOrigin, s.GetIdentity(faultyOrigin).NewBatch(protocol.Position{Incarnation: incarnation, Number: 2}, []*protocol.Request{request}))
				s.After(interval, func() { injectToAll(s, faultyOrigin, newEmptyBatch(s, faultyOrigin, incarnation, 1)) })
			})
		}
		s.RunFor(baseTimeout / 5)
		startedAt := s.Now()
		for ; len(requests) > 0 && s.Now()-startedAt < time.Minute; s.RunFor(offerDelay) {
			count, _ := s.submitOnce(origin, requests)
			requests = requests[count:]
		}
		if wait := s.Now() - startedAt; wait < interval || wait > 11*baseTimeout {
			s.Failf("the requests were held for %v, expected %v to %v", wait, interval, 11*baseTimeout)
		}
	})
}
