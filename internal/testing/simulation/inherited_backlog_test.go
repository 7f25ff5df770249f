package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// countReplacedCorrectLeaders lets every member send single payments while three leaders in a row propose nothing. It
// returns how many of their successors are replaced within 2 s.
func countReplacedCorrectLeaders(t *testing.T, linkRate int) (replacedCount int) {
	const size, muteCount, requestsPerSecond, paddingSize = 19, 3, 300, 90
	config := Config{
		Size: size, ClientCount: size, RetryTimeout: NoRetryTimeout,
		Network:   Conditions{Delay: Latency{8 * time.Millisecond, 12 * time.Millisecond}},
		Resources: Resources{UplinkRate: linkRate, DownlinkRate: linkRate},
	}
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		var submitRequests func()
		submitRequests = func() {
			s.SubmitToPreferredOrigin(protocol.KeyID(s.random.IntN(size)), 1, paddingSize)
			s.After(time.Second/requestsPerSecond, submitRequests)
		}
		submitRequests()
		s.RunFor(time.Second)
		requireEqual(s, "the view under the load", s.GetView(), 1)
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(listRange(1, muteCount)...))
		s.WaitUntil("a correct voter leads", ConvergenceTimeout, func() bool { return s.GetView() > muteCount })
		s.RunFor(2 * time.Second)
		replacedCount = int(s.GetView()) - muteCount - 1
	})
	require.NoError(t, err)
	return replacedCount
}

// A header names each batch. On 10 Mbit/s, 18 copies of the headers of this backlog and of the NEW-VIEW outlast the grace
// period, as 99 copies do on 100 Mbit/s.
func TestCorrectLeaderOnASlowLinkCommitsTheBacklogOfFaultyLeaders(t *testing.T) {
	t.Parallel()
	require.Equal(t, countReplacedCorrectLeaders(t, 100*Megabit), 0)
	replacedCount := countReplacedCorrectLeaders(t, 10*Megabit)
	knownbug.ExpectFailure(t, "R3951", func(t testing.TB) { require.Equal(t, replacedCount, 0) })
}
