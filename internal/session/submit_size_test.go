package session

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/testing/require"
)

// A replica closes the connection of a participant whose Submit goes on after the size limit.
func TestLatencyProbeEndsEachSubmitAtTheSizeLimit(t *testing.T) {
	const requestSize, requestsPerRound, roundCount = 14 << 10, 12, 100
	m := newModel(t, 4, 1)
	m.delay = 25 * millisecond
	probeRequestCount := 0
	c := m.addClient(nil)
	m.runFor(time.Second)
	c.session.config.Send = func(replica protocol.MemberID, message clientapi.Message) {
		c.sendMessage(replica, message)
		submit, isSubmit := message.(*clientapi.Submit)
		if !isSubmit {
			return
		}
		if !c.session.sender.isOrigin(replica) {
			probeRequestCount += len(submit.Requests)
		}
		if size := (len(submit.Requests) - 1) * requestSize; size >= submitSize {
			t.Errorf("a Submit to replica %d has %d bytes before its last request, expected fewer than %d", replica, size, submitSize)
		}
	}
	for range roundCount {
		for range requestsPerRound {
			call := &Call{OnDone: func(*Call) {}}
			call.Request.InstructionCount = 1
			call.Request.Payload = protocol.AppendItem(nil, make([]byte, requestSize))
			require.NoError(t, c.session.Submit(call))
		}
		c.advance()
		m.runFor(200 * millisecond)
	}
	require.Equal(t, len(m.application.instructions), roundCount*requestsPerRound)
	if probeRequestCount < requestsPerRound {
		t.Errorf("probes copied %d requests, expected at least %d", probeRequestCount, requestsPerRound)
	}
}
