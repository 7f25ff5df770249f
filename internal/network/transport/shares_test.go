package transport

import (
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// frameStream is one class of one peer. An interval of 0 makes it a flood.
type frameStream struct {
	peer     protocol.MemberID
	class    protocol.Class
	work     Work
	interval time.Duration
}

// runStreams returns the cores that the floods use on a machine with 4, and the longest wait of another stream.
func runStreams(streams []frameStream) (floodCores float64, longestWait time.Duration) {
	const duration = 100 * time.Second
	shares, dueTimes := handlingShares{coreCount: 4}, make([]time.Duration, len(streams))
	for now := time.Duration(0); now < duration; now = slices.Min(dueTimes) {
		index := slices.Index(dueTimes, now)
		stream := streams[index]
		wait := shares.charge(now, 31, stream.peer, stream.class, stream.work)
		if dueTimes[index] += max(wait+stream.work.TotalTime, stream.interval); stream.interval == 0 {
			floodCores += stream.work.TotalTime.Seconds() / duration.Seconds()
		} else {
			longestWait = max(longestWait, wait)
		}
	}
	return floodCores, longestWait
}

func TestTenFloodsGetOnlyTheTimeThatOtherPeersLeave(t *testing.T) {
	const correctPeer, millisecond = 10, time.Millisecond
	for name, test := range map[string]struct {
		floodWork     Work
		others        []frameStream
		expectedCores float64
	}{
		"concurrent work": {Work{TotalTime: millisecond}, nil, 2},
		"serial work":     {Work{TotalTime: millisecond, SerialTime: millisecond}, nil, 0.5},
		"beside an origin with small frames": {
			Work{TotalTime: 100 * millisecond}, []frameStream{{correctPeer, protocol.ClassBatch, Work{TotalTime: millisecond}, 8 * millisecond}}, 1.875,
		},
		"beside a leader": {
			Work{TotalTime: millisecond}, []frameStream{{correctPeer, protocol.ClassControl, Work{TotalTime: 4 * millisecond, IsForLeader: true}, 5 * millisecond}}, 1.9,
		},
		"beside the votes of a peer whose payloads exceed its share": {
			Work{TotalTime: millisecond}, []frameStream{
				{correctPeer, protocol.ClassBatch, Work{TotalTime: 50 * millisecond}, 0},
				{correctPeer, protocol.ClassControl, Work{TotalTime: millisecond}, 20 * millisecond},
			}, 1.95,
		},
	} {
		streams := test.others
		for peer := range protocol.MemberID(correctPeer) {
			for class := range protocol.ClassCount {
				streams = append(streams, frameStream{peer: peer, class: class, work: test.floodWork})
			}
		}
		if cores, wait := runStreams(streams); math.Abs(cores/test.expectedCores-1) > 0.03 || wait > 0 {
			t.Errorf("%s: floods use %.2f cores and others wait %v, expected %.2f and no wait", name, cores, wait, test.expectedCores)
		}
	}
}

func TestEqualLoadOfAllPeersMayFillTheMachine(t *testing.T) {
	var streams []frameStream
	for peer := range protocol.MemberID(30) {
		streams = append(streams, frameStream{peer, protocol.ClassBatch, Work{TotalTime: time.Millisecond}, 8 * time.Millisecond})
	}
	_, longestWait := runStreams(streams)
	require.Equal(t, longestWait, 0)
}

func TestPauseDuringAFrameDelaysNoVote(t *testing.T) {
	shares := handlingShares{coreCount: 4}
	require.Equal(t, shares.charge(time.Hour, 31, 1, protocol.ClassControl, Work{TotalTime: time.Hour, SerialTime: time.Hour}), 0)
}

func TestReportedWorkThrottlesTheReader(t *testing.T) {
	t.Parallel()
	const frameCount = 10
	replicas := newMesh(t, 2)
	replicas[1].frameWork = Work{TotalTime: shareBurst, SerialTime: shareBurst}
	startMesh(t, replicas)
	start := time.Now()
	for range frameCount {
		replicas[0].sendFrame(1, protocol.ClassBatch, []byte{1})
	}
	for range frameCount {
		replicas[1].receiveFrame(t)
	}
	if actual, expected := time.Since(start), time.Duration(float64((frameCount-2)*shareBurst)/peerUtilization); actual < expected {
		t.Errorf("%d frames took %v, expected at least %v", frameCount, actual, expected)
	}
}

func TestControlFramesBeyondTheShareDoNotStarveBatches(t *testing.T) {
	streams := []frameStream{{0, protocol.ClassBatch, Work{TotalTime: 100 * time.Microsecond}, 10 * time.Millisecond}}
	for peer := range protocol.MemberID(10) {
		streams = append(streams, frameStream{peer: peer, class: protocol.ClassControl, work: Work{TotalTime: 100 * time.Microsecond}})
	}
	if _, wait := runStreams(streams); wait > 5*time.Millisecond {
		t.Errorf("a batch waits %v, expected at most 5ms", wait)
	}
}
