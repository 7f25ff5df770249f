package session

import (
	"math/rand/v2"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A failed origin is avoided for a penalty that doubles with each further failure.
const (
	// unavailablePenalty follows a refusal or a closed connection, which cost one round trip to repeat.
	unavailablePenalty = time.Second
	// timeoutPenalty follows silence, which costs a timeout to repeat.
	timeoutPenalty = 15 * time.Second
	maxPenalty     = 2 * time.Minute
	// forgetFailuresAfter is the time without failure, after a penalty, that resets the doubling.
	forgetFailuresAfter = time.Minute
)

type originState struct {
	isConnected  bool
	failureCount int
	avoidUntil   time.Duration
}

// origins remembers which replicas failed as origins.
type origins struct {
	states []originState
	// preference lists the preferred origin, then the others in random order, so that the clients
	// of a failed replica spread out and consecutive faulty replicas are not tried in turn.
	preference []protocol.ReplicaID
}

func newOrigins(replicaCount int, preferred protocol.ReplicaID, random *rand.Rand) origins {
	o := origins{states: make([]originState, replicaCount), preference: []protocol.ReplicaID{preferred}}
	for _, index := range random.Perm(replicaCount) {
		if replica := protocol.ReplicaID(index); replica != preferred {
			o.preference = append(o.preference, replica)
		}
	}
	return o
}

func (o *origins) recordFailure(now time.Duration, replica protocol.ReplicaID, penalty time.Duration) {
	state := &o.states[replica]
	if now > state.avoidUntil+forgetFailuresAfter {
		state.failureCount = 0
	}
	state.avoidUntil = now + getBackoff(penalty, state.failureCount, maxPenalty)
	state.failureCount++
}

// shortenPenalty follows proof that replica was slow and not silent.
func (o *origins) shortenPenalty(now time.Duration, replica protocol.ReplicaID) {
	state := &o.states[replica]
	state.avoidUntil = min(state.avoidUntil, now+getBackoff(unavailablePenalty, state.failureCount-1, maxPenalty))
}

func (o *origins) isUsable(now time.Duration, replica protocol.ReplicaID) bool {
	return o.states[replica].isConnected && now >= o.states[replica].avoidUntil
}

// selectOrigin returns the connected replica whose penalty ends first, so that every replica gets a
// turn before a failed one gets another.
func (o *origins) selectOrigin(now time.Duration) (selected protocol.ReplicaID, found bool) {
	if o.isUsable(now, o.preference[0]) {
		return o.preference[0], true
	}
	for _, replica := range o.preference {
		if state := &o.states[replica]; state.isConnected && (!found || state.avoidUntil < o.states[selected].avoidUntil) {
			selected, found = replica, true
		}
	}
	return selected, found
}
