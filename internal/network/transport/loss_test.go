package transport

import (
	"testing"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

func TestLossIsPersistentOnlyIfSpreadOverTheWindow(t *testing.T) {
	for name, test := range map[string]struct {
		retransmittedCounts []uint32
		percent             protocol.LossRate
	}{
		"steady loss":    {[]uint32{3, 3, 3, 3, 3}, 3},
		"one outage":     {[]uint32{0, 50, 10, 0, 0}, 0},
		"loss has ended": {append([]uint32{3, 3, 3, 3, 3}, make([]uint32, lossWindowTicks)...), 0},
	} {
		var meter LossMeter
		state := link.TCPState{SentSegmentCount: 1<<32 - 150}
		previous := SegmentCounts{sent: state.SentSegmentCount}
		for _, count := range test.retransmittedCounts {
			state.SentSegmentCount += 100
			state.RetransmittedSegmentCount += count
			meter.AddSegments(&previous, state)
			meter.AddSegments(&previous, link.TCPState{})
			meter.EndTick()
		}
		if rate, expected := protocol.LossRate(meter.rate.Load()), test.percent*protocol.LossPercent; rate != expected {
			t.Errorf("%s: rate %d, expected %d", name, rate, expected)
		}
	}
}
