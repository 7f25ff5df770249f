package session

import (
	"cmp"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

const (
	// A session stays wide for a period that doubles whenever a narrow set was too slow within
	// stableNarrowPeriod, and until it has ranked the replicas on rankingCount requests.
	firstWidePeriod    = time.Second
	maxWidePeriod      = 64 * time.Second
	stableNarrowPeriod = 10 * time.Second
	rankingCount       = 16
	// minReplyDelay is the least wait between the first reply to a request and widening.
	minReplyDelay = 20 * time.Millisecond
)

// subscriptions chooses the replicas that send replies. Wide means all voters. Narrow means the
// f+1 that were fastest while wide, plus some slack, which more than halves the cost of replies.
// A replica that is subscribed late sends its recent replies, so widening costs one round trip.
type subscriptions struct {
	isSubscribed []bool
	isNarrow     bool
	changedAt    time.Duration
	widePeriod   time.Duration
	// scores holds 2 for each of confirmationCount requests in which a replica was among the first f+1.
	scores            []int
	confirmationCount int
	// reference is the first reply confirmed while wide. A replica that sends it late scores 1, so that
	// the slack goes to slow replicas and not to silent or Byzantine ones.
	reference *protocol.Reply
}

func (r *subscriptions) addMembers(committee *protocol.Committee) {
	addedCount := committee.MemberCount() - len(r.scores)
	r.isSubscribed, r.scores = append(r.isSubscribed, make([]bool, addedCount)...), append(r.scores, make([]int, addedCount)...)
}

// getNarrowCount returns the size of a narrow set: 14 of 31.
func getNarrowCount(committee *protocol.Committee) int {
	return committee.WeakQuorum() + 1 + committee.MaxFaulty()/4
}

// recordConfirmation credits the replicas that voted like lastVoter, whose vote completed the tally.
func (r *subscriptions) recordConfirmation(call *Call, lastVoter protocol.MemberID) {
	if r.isNarrow {
		return
	}
	r.confirmationCount++
	r.reference = cmp.Or(r.reference, call.confirmed)
	for replica, vote := range call.tally.votes {
		if vote == call.tally.votes[lastVoter] {
			r.scores[replica] += 2
		}
	}
}

func (r *subscriptions) compareWithReference(replica protocol.MemberID, reply *protocol.Reply) {
	if r.scores[replica] == 0 && r.reference != nil && reply.Digest == r.reference.Digest && areRepliesEqual(reply, r.reference) {
		r.scores[replica] = 1
	}
}

// adjustSubscriptions narrows or widens, and returns the time at which it would widen.
func (s *Session) adjustSubscriptions(now time.Duration) time.Duration {
	r := &s.subscriptions
	if !r.isNarrow {
		// Narrowing directly after progress never takes a reply away from a request that is overdue.
		if !s.config.SubscribeToAll && r.confirmationCount >= rankingCount && s.sender.progressAt >= r.changedAt+r.widePeriod {
			s.narrowSubscriptions(now)
		}
		return Never
	}
	if s.signedCount == 0 || s.calls[0].firstReplyAt == Never {
		return Never
	}
	if widenAt := s.calls[0].firstReplyAt + max(minReplyDelay, s.sender.roundLatency.value/2); now < widenAt {
		return widenAt
	}
	s.widenSubscriptions(now, true)
	return Never
}

func (s *Session) narrowSubscriptions(now time.Duration) {
	r := &s.subscriptions
	ranking := slices.DeleteFunc(slices.Clone(s.origins.order), func(replica protocol.MemberID) bool {
		return !s.origins.states[replica].isConnected
	})
	slices.SortStableFunc(ranking, func(a, b protocol.MemberID) int { return cmp.Compare(r.scores[b], r.scores[a]) })
	r.changedAt = now
	narrowCount := getNarrowCount(s.config.Committee)
	if len(ranking) < narrowCount {
		return
	}
	isSelected := make([]bool, len(r.isSubscribed))
	for _, replica := range ranking[:narrowCount] {
		isSelected[replica] = true
	}
	for replica := range isSelected {
		s.setSubscribed(protocol.MemberID(replica), isSelected[replica])
		s.origins.states[replica].isPresumedCurrent = !isSelected[replica] && r.scores[replica] > 0
	}
	r.isNarrow, r.reference = true, nil
}

func (s *Session) widenSubscriptions(now time.Duration, wasSlow bool) {
	r := &s.subscriptions
	if r.isNarrow {
		s.statistics.Widenings++
		if now-r.changedAt >= stableNarrowPeriod {
			r.widePeriod = firstWidePeriod
		} else if wasSlow {
			r.widePeriod = min(2*r.widePeriod, maxWidePeriod)
		}
		for _, voter := range s.config.Committee.ListVoters() {
			s.setSubscribed(voter, true)
		}
	}
	r.restartRanking(now)
}

// renewSubscriptions subscribes to every voter anew, and to nobody else.
func (s *Session) renewSubscriptions(now time.Duration) {
	r := &s.subscriptions
	for replica := range protocol.MemberID(len(r.isSubscribed)) {
		isVoter := s.config.Committee.IsVoter(replica)
		r.isSubscribed[replica] = r.isSubscribed[replica] && !isVoter
		s.setSubscribed(replica, isVoter)
	}
	r.restartRanking(now)
}

func (r *subscriptions) restartRanking(now time.Duration) {
	r.isNarrow, r.changedAt, r.confirmationCount, r.reference = false, now, 0, nil
	clear(r.scores)
}

func (s *Session) setSubscribed(replica protocol.MemberID, isSubscribed bool) {
	if s.subscriptions.isSubscribed[replica] != isSubscribed {
		s.subscriptions.isSubscribed[replica], s.origins.states[replica].isPresumedCurrent = isSubscribed, false
		s.sendSubscription(replica)
	}
}

// sendSubscription tells replica whether it is subscribed, once the session has a number.
func (s *Session) sendSubscription(replica protocol.MemberID) {
	if s.number == 0 || !s.origins.states[replica].isConnected {
		return
	}
	if !s.subscriptions.isSubscribed[replica] {
		s.config.Send(replica, &clientapi.Unsubscribe{Stream: s.config.Stream})
		return
	}
	subscribe := &clientapi.Subscribe{Stream: s.config.Stream, Session: s.number}
	if s.isOpen {
		subscribe.FirstNumber = s.nextNumber - uint64(s.signedCount)
	}
	s.config.Send(replica, subscribe)
}
