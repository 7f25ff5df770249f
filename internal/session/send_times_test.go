package session

import (
	"math"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
)

func TestNextSendTimeFollowsTheScheduleOfTheOrigin(t *testing.T) {
	const firstSentAt, sendInterval = time.Second, 3 * millisecond
	for name, test := range map[string]struct {
		sender          protocol.MemberID
		number          uint64
		delay, interval time.Duration
		// lastSentAfter and expected count from firstSentAt.
		lastSentAfter, expected       time.Duration
		hasFixedInterval, isPreferred bool
	}{
		"the next batch":                     {delay: 12 * millisecond, expected: 12 * millisecond},
		"a distant origin":                   {delay: 5 * millisecond, interval: 14 * millisecond, lastSentAfter: 20 * millisecond, expected: 33 * millisecond},
		"an expired time":                    {delay: 5 * millisecond, lastSentAfter: 20 * millisecond, expected: 20*millisecond + sendInterval},
		"another replica":                    {sender: 1, delay: 12 * millisecond, expected: sendInterval},
		"an unknown request":                 {number: 1, delay: 12 * millisecond, expected: sendInterval},
		"a configured interval":              {delay: 12 * millisecond, hasFixedInterval: true, expected: sendInterval},
		"a delay beyond the limit":           {delay: math.MaxInt64, interval: math.MaxInt64, expected: maxScheduledDelay},
		"the same from the preferred origin": {isPreferred: true, delay: math.MaxInt64, interval: math.MaxInt64, expected: maxPreferredDelay},
		"negative times":                     {delay: math.MinInt64, interval: math.MinInt64, expected: sendInterval},
	} {
		t.Run(name, func(t *testing.T) {
			committee := &protocol.Committee{}
			committee.BaseTimeout = 500 * millisecond
			s := &Session{
				config: Config{Committee: committee, SendInterval: sendInterval, FollowsOrigin: !test.hasFixedInterval},
				sender: sender{hasOrigin: true, originEpoch: 1}, calls: []*Call{{signedAt: firstSentAt, sentAt: firstSentAt}}, signedCount: 1,
				origins: origins{preferred: 2},
			}
			if test.isPreferred {
				s.origins.preferred = s.sender.origin
			}
			s.sendTimes.lastSentAt = firstSentAt + test.lastSentAfter
			header := clientapi.SubmitHeader{FirstNumber: test.number}
			s.HandleSchedule(test.sender, &clientapi.Schedule{SubmitHeader: header, Delay: test.delay, Interval: test.interval})
			require.Equal(t, s.getSendTime()-firstSentAt, test.expected)

			s.sender.originEpoch++
			require.Equal(t, s.getSendTime()-firstSentAt, test.lastSentAfter+sendInterval)
			s.calls[0].IsDue = true
			require.Equal(t, s.getSendTime(), 0)
		})
	}
}

func TestSendTimeAfterAnInstantIsThatOfTheNextBatch(t *testing.T) {
	const lastSentAt = time.Second
	for name, test := range map[string]struct{ interval, readyAfter, expected time.Duration }{
		"before the next batch": {interval: 14 * millisecond, readyAfter: 11 * millisecond, expected: 12 * millisecond},
		"at the next batch":     {interval: 14 * millisecond, readyAfter: 12 * millisecond, expected: 26 * millisecond},
		"after a pause":         {interval: 14 * millisecond, readyAfter: 100 * millisecond, expected: 110 * millisecond},
		"without an interval":   {readyAfter: 100 * millisecond, expected: 12 * millisecond},
		"a long interval":       {interval: 500 * millisecond, readyAfter: 20 * millisecond, expected: 20*millisecond + maxScheduledDelay},
	} {
		t.Run(name, func(t *testing.T) {
			s := &Session{config: Config{FollowsOrigin: true}}
			s.sendTimes = sendTimes{lastSentAt: lastSentAt, scheduledAt: lastSentAt + 12*millisecond, interval: test.interval}
			require.Equal(t, s.GetSendTimeAfter(lastSentAt+test.readyAfter)-lastSentAt, test.expected)
		})
	}
}

func TestOnlyThePreferredOriginGetsALongInterval(t *testing.T) {
	for origin, expected := range []time.Duration{60 * millisecond, maxScheduledDelay} {
		s := &Session{config: Config{FollowsOrigin: true}, sender: sender{hasOrigin: true, origin: protocol.MemberID(origin)}}
		s.sendTimes = sendTimes{lastSentAt: time.Second, scheduledAt: time.Second, interval: 60 * millisecond}
		require.Equal(t, s.GetNextSendTime()-time.Second, expected)
		s.sendTimes.interval = time.Second
		require.Equal(t, s.GetNextSendTime()-time.Second <= maxPreferredDelay, true)
	}
}

func TestSessionWithoutAScheduleSendsLessOftenWhileItWaits(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{0: 3 * millisecond, 80 * millisecond: 10 * millisecond, time.Second: maxScheduledDelay} {
		s := &Session{config: Config{FollowsOrigin: true, SendInterval: 3 * millisecond}, calls: []*Call{{signedAt: time.Second}}, signedCount: 1}
		s.sendTimes.lastSentAt = time.Second + age
		require.Equal(t, s.GetNextSendTime()-s.sendTimes.lastSentAt, expected)
		s.calls = append(s.calls, &Call{Request: protocol.Request{Payload: make([]byte, fullSendWeight)}})
		require.Equal(t, s.GetNextSendTime()-s.sendTimes.lastSentAt, 3*millisecond)
		s.calls = nil
		s.signedCount = 0
		require.Equal(t, s.GetNextSendTime()-s.sendTimes.lastSentAt, 3*millisecond)
	}
}
