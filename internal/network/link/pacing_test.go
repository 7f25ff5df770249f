package link

import (
	"bytes"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestPaceFuncSplitsAndDelaysAFrame(t *testing.T) {
	const writeSize, writeCount, delay = 1000, 100, time.Millisecond
	client, server := connectPair(t, 1<<20)
	client.SetPaceFunc(func(pendingSize int) (int, time.Duration) { return min(pendingSize, writeSize), delay })
	expected, start := bytes.Repeat([]byte("0123456789"), writeSize*writeCount/10), time.Now()
	client.Send(expected)
	actual, err := server.ReadFrame(len(expected))
	require.NoError(t, err)
	require.Equal(t, bytes.Equal(actual, expected), true)
	if elapsed := time.Since(start); elapsed < writeCount*delay {
		t.Errorf("the frame took %v, expected at least %v", elapsed, writeCount*delay)
	}
}

func TestRoundTripOfOneSegmentIsNotSmoothed(t *testing.T) {
	previous := TCPState{RoundTrip: 10 * time.Millisecond, DeliveredSegmentCount: 1<<32 - 1}
	for segmentCount, expected := range []time.Duration{0, 90 * time.Millisecond, 20 * time.Millisecond} {
		state := TCPState{RoundTrip: 20 * time.Millisecond, DeliveredSegmentCount: previous.DeliveredSegmentCount + uint32(segmentCount)}
		if actual, isMeasured := state.GetRoundTripSince(previous); isMeasured != (expected > 0) || isMeasured && actual != expected {
			t.Errorf("the round trip of %d segments is %v, %t, expected %v", segmentCount, actual, isMeasured, expected)
		}
	}
}
