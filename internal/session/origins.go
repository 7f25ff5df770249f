package session

import (
	"math/rand/v2"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// A failed origin is avoided for a penalty that doubles with each further failure, unless it said that it is unavailable.
const (
	// unavailablePenalty follows a refusal, a closed connection or lateness, which cost little to repeat.
	unavailablePenalty = time.Second
	// timeoutPenalty follows silence, which costs a timeout to repeat, or proof that another origin is faster.
	timeoutPenalty = 15 * time.Second
	maxPenalty     = 2 * time.Minute
	// forgetFailuresAfter is the time without failure, after a penalty, that resets the doubling.
	forgetFailuresAfter = time.Minute
	// A faulty origin fails again as soon as the session has returned, and a stall of the cluster seldom does. So
	// recoveryRoundCount rounds in time also reset the doubling of the preferred origin.
	recoveryRoundCount = 8
)

const noReplica = ^protocol.MemberID(0)

type originState struct {
	isConnected  bool
	isVoter      bool
	failureCount int
	avoidUntil   time.Duration
	// timelyRoundCount counts the rounds that were not late since the last failure. Only the preferred origin has any.
	timelyRoundCount int
	// suspectRounds counts down only while the replica is the origin.
	suspectRounds int
	// repliedNumber is the request number of the latest reply on this connection.
	repliedNumber uint64
	// isPresumedCurrent marks a replica that replied until the session unsubscribed from it.
	isPresumedCurrent bool
}

// origins remembers which replicas failed as origins.
type origins struct {
	states    []originState
	preferred protocol.MemberID
	// order lists the voters. It starts random, so that the clients of a failed replica spread out and consecutive faulty
	// replicas are not tried in turn. A replica that fails moves to the back, so that each gets a turn.
	order []protocol.MemberID
	// roundNumber is the number of the request that ended the latest round.
	roundNumber uint64
}

// setCommittee restricts the order to the voters of committee, and appends new ones in random order.
func (o *origins) setCommittee(committee *protocol.Committee, random *rand.Rand) {
	o.states = append(o.states, make([]originState, committee.MemberCount()-len(o.states))...)
	o.order = slices.DeleteFunc(o.order, func(replica protocol.MemberID) bool { return !committee.IsVoter(replica) })
	for _, index := range random.Perm(len(o.states)) {
		replica, state := protocol.MemberID(index), &o.states[index]
		if committee.IsVoter(replica) && !state.isVoter {
			o.order = append(o.order, replica)
		}
		state.isVoter = committee.IsVoter(replica)
	}
}

func (state *originState) isConnectedVoter() bool { return state.isConnected && state.isVoter }

func (state *originState) recordDisconnection() {
	state.isConnected, state.repliedNumber, state.isPresumedCurrent = false, 0, false
}

func (o *origins) recordFailure(now time.Duration, replica protocol.MemberID, penalty time.Duration) {
	state := &o.states[replica]
	if now > state.avoidUntil+forgetFailuresAfter {
		state.failureCount = 0
	}
	state.failureCount++
	state.timelyRoundCount = 0
	state.avoidUntil = now + state.getPenalty(penalty)
	o.moveToBack(replica)
}

// recordTimelyRound follows a round through the preferred origin that was not late.
func (o *origins) recordTimelyRound() {
	state := &o.states[o.preferred]
	state.timelyRoundCount++
	if state.timelyRoundCount >= recoveryRoundCount {
		state.failureCount = 0
	}
}

// getTimeoutPenalty is short for a preferred origin that has worked until now, because the cause is usually the cluster.
func (o *origins) getTimeoutPenalty(replica protocol.MemberID) time.Duration {
	if state := &o.states[replica]; state.timelyRoundCount >= recoveryRoundCount {
		return unavailablePenalty
	}
	return timeoutPenalty
}

// recordUnavailable does not double the penalty, because a session asks each replica many times while none has a quorum.
func (o *origins) recordUnavailable(now time.Duration, replica protocol.MemberID) {
	o.states[replica].avoidUntil = max(o.states[replica].avoidUntil, now+unavailablePenalty)
	o.moveToBack(replica)
}

func (state *originState) getPenalty(first time.Duration) time.Duration {
	return getBackoff(first, state.failureCount-1, maxPenalty)
}

// extendPenalty follows proof that another origin is faster than replica.
func (o *origins) extendPenalty(now time.Duration, replica protocol.MemberID) {
	state := &o.states[replica]
	state.avoidUntil = now + state.getPenalty(timeoutPenalty)
}

// shortenPenalty follows proof that replica was slow and not silent.
func (o *origins) shortenPenalty(now time.Duration, replica protocol.MemberID) {
	state := &o.states[replica]
	state.avoidUntil = min(state.avoidUntil, now+state.getPenalty(unavailablePenalty))
}

// cancelPenalty follows proof that the latest failure of replica was that of the cluster.
func (o *origins) cancelPenalty(replica protocol.MemberID) {
	state := &o.states[replica]
	state.failureCount = max(state.failureCount-1, 0)
	state.avoidUntil = 0
	state.suspectRounds = 0
	state.timelyRoundCount = recoveryRoundCount
}

// isCurrent reports whether replica has answered the latest round. One that is dead, cut off or
// catching up has not, and neither has one that is not subscribed.
func (o *origins) isCurrent(replica protocol.MemberID) bool {
	return o.states[replica].repliedNumber >= o.roundNumber
}

func (o *origins) isUsable(now time.Duration, replica protocol.MemberID) bool {
	return o.states[replica].isConnectedVoter() && now >= o.states[replica].avoidUntil
}

// moveToBack ignores a replica that is no longer a voter.
func (o *origins) moveToBack(replica protocol.MemberID) {
	if index := slices.Index(o.order, replica); index >= 0 {
		o.order = append(slices.Delete(o.order, index, index+1), replica)
	}
}

// selectOrigin returns the preferred origin if it works, and otherwise the best connected replica.
func (o *origins) selectOrigin(now time.Duration) (selected protocol.MemberID, found bool) {
	if o.isUsable(now, o.preferred) && o.isCurrent(o.preferred) {
		return o.preferred, true
	}
	return o.selectAlternative(now, noReplica)
}

// selectAlternative returns the first connected replica other than excluded, giving precedence to
// those without a penalty and among them to the current ones. Counting only the subscribed replicas
// would favor Byzantine replicas, which can reply fastest.
func (o *origins) selectAlternative(now time.Duration, excluded protocol.MemberID) (selected protocol.MemberID, found bool) {
	for _, replica := range o.order {
		if replica == excluded || !o.states[replica].isConnected {
			continue
		}
		isUsable := o.isUsable(now, replica)
		if isUsable && (o.isCurrent(replica) || o.states[replica].isPresumedCurrent) {
			return replica, true
		}
		if !found || isUsable && !o.isUsable(now, selected) {
			selected, found = replica, true
		}
	}
	return selected, found
}
