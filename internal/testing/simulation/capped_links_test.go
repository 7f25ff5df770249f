package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// drainsBacklogOnCappedLinks reports whether the backlog of an outage drains within four thirds of its duration. Every
// link carries linkFactor times the load, which comes from a quarter of the members.
func drainsBacklogOnCappedLinks(t *testing.T, linkFactor float64) (isDrained bool) {
	const size, clientCount, outage = 19, 5, 6 * time.Second
	const instructionCount, paddingSize, requestsPerSecond, bytesPerSecond = 100, 90, 40, 420_000
	config, linkRate := newSkewedConfig(size, false), int(linkFactor*bytesPerSecond)
	config.ClientCount, config.RetryTimeout = clientCount, NoRetryTimeout
	config.Resources = Resources{UplinkRate: linkRate, DownlinkRate: linkRate, TimeSlice: time.Millisecond}
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		var submitRequests func()
		submitRequests = func() {
			s.SubmitToPreferredOrigin(protocol.KeyID(s.random.IntN(clientCount)), instructionCount, paddingSize)
			s.After(time.Second/requestsPerSecond, submitRequests)
		}
		submitRequests()
		s.RunFor(2 * time.Second)
		s.Partition(listRange(size/2, size/2))
		s.RunFor(outage)
		s.Heal()
		for end := s.Now() + outage*4/3; s.Now() < end && !isDrained; isDrained = s.CountUnsavedRequests() < requestsPerSecond/2 {
			s.RunFor(pollInterval)
		}
	})
	require.NoError(t, err)
	return isDrained
}

func TestBacklogDrainsWhileEveryUplinkIsCappedToo(t *testing.T) {
	t.Parallel()
	require.Equal(t, drainsBacklogOnCappedLinks(t, 16), true)
	isDrained := drainsBacklogOnCappedLinks(t, 3.7)
	knownbug.ExpectFailure(t, "R2041", func(t testing.TB) { require.Equal(t, isDrained, true) })
}
