package server

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
)

// The sleep stands for a thread that waits for a core. The charge keeps the peer's next batches unread.
func TestPeerIsNotChargedForTimeWithoutACore(t *testing.T) {
	const pause = 30 * time.Millisecond
	var meter workMeter
	newTestLoop(t, nil).runPeerEvent(&meter, func() { time.Sleep(pause) })
	knownbug.ExpectFailure(t, "R1304", func(t testing.TB) {
		if work := meter.takeWork(); work.TotalTime > pause/2 {
			t.Errorf("the peer is charged %+v for a pause of %v, expected at most half", work, pause)
		}
	})
}
