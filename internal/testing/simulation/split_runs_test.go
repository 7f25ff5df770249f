package simulation

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
)

// newSignedRun returns requestCount requests of a session that key has not opened, under one signature.
func newSignedRun(s *Simulation, key protocol.KeyID, firstNumber uint64, requestCount int) []*protocol.Request {
	var run []*protocol.Request
	for index := range uint64(requestCount) {
		request := &protocol.Request{Key: key, Session: 1 << 40, Number: firstNumber + index}
		request.Digest = request.ComputeDigest(key)
		run = append(run, request)
	}
	s.Committee.SignRequests(run, plainKey(s.Committee.ClientKeys[key].PublicKey))
	return run
}

func requireValidBatches(s *Simulation) {
	for _, origin := range s.Committee.ListVoters() {
		s.SaveRequest(origin, ConvergenceTimeout)
	}
	requireEqual(s, "the count of invalid batches", countMarks(s, "invalid_batch"), 0)
}

// The client cuts repeated runs into frames at random. As in the frontend, the decoded frames are verified together,
// and any of them may expire before the rest is offered.
func TestClientThatSplitsRepeatsAndTruncatesRunsCausesNoInvalidBatch(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		const faultyKey = 1
		for round := range uint64(200) {
			run := newSignedRun(s, faultyKey, 10*round+1, 2+s.random.IntN(3))
			var decoded, offered []*protocol.Request
			for rest := slices.Repeat(run, 1+s.random.IntN(2)); len(rest) > 0; {
				count := 1 + s.random.IntN(len(rest))
				message, err := clientapi.Decode(clientapi.Encode(&clientapi.Submit{Requests: rest[:count]}))
				if err != nil {
					break
				}
				rest = rest[count:]
				decoded = append(decoded, message.(*clientapi.Submit).Requests...)
				if !s.drawEvent(0.3) {
					offered = append(offered, message.(*clientapi.Submit).Requests...)
				}
			}
			if s.Committee.VerifyRequests(decoded) == nil {
				_, _ = s.GetNode(protocol.MemberID(round % 4)).SubmitRequests(offered) // A refusal has no effect.
			}
		}
		requireValidBatches(s)
	})
}

func TestOriginDropsARunThatLacksItsLastRequest(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.SaveRequest(0, ConvergenceTimeout)
		if _, err := s.GetNode(0).SubmitRequests(newSignedRun(s, 1, 1, 3)[:2]); err != nil {
			s.Failf("SubmitRequests failed: %v", err)
		}
		requireValidBatches(s)
		requireEqual(s, "the count of dropped runs", countMarks(s, "invalid_run_dropped"), 1)
	})
}
