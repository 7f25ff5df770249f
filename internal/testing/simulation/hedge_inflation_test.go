package simulation

import (
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// inflateHedgeDelays makes leader send its own batches 60 ms after its proposals, and answer each resulting
// BatchRequest just before the requester would hedge. Commits stay fast, because the batch arrives anyway.
// It returns once every follower's hedge delay is at least targetDelay and unansweredCount of its requests
// are outstanding. The leader derives each hedge delay from the latencies that it has caused itself.
func inflateHedgeDelays(s *Simulation, leader protocol.MemberID, targetDelay time.Duration, unansweredCount int) (slowestRequest time.Duration) {
	type followerModel struct {
		latencies                    [16]time.Duration
		sampleCount, unansweredCount int
	}
	models, batches := make([]followerModel, s.config.Size), map[protocol.Hash]*protocol.Batch{}
	lateBatches := s.addFilter(MatchKinds(protocol.KindBatch).SentBy(leader), func(envelope Envelope, transmit func()) bool {
		batch := envelope.Message.(*protocol.Batch)
		batches[batch.Digest] = batch
		s.After(60*time.Millisecond, transmit)
		return true
	})
	lateReports := s.Drop(MatchKinds(protocol.KindLateBatch).SentTo(leader))
	lateResponses := s.addFilter(MatchKinds(protocol.KindBatchRequest).SentTo(leader), func(envelope Envelope, _ func()) bool {
		request, model := envelope.Message.(*protocol.BatchRequest), &models[envelope.From]
		hedgeDelay := 50*time.Millisecond + 3*slices.Sorted(slices.Values(model.latencies[:]))[8]
		if hedgeDelay >= targetDelay {
			model.unansweredCount++
			return true
		}
		response := &protocol.BatchResponse{}
		response.GetFetchID().ID = request.GetFetchID().ID
		for _, location := range request.Locations {
			if batch := batches[location.Digest]; batch != nil {
				response.Batches = append(response.Batches, batch)
			}
		}
		latency := hedgeDelay - 3*time.Millisecond
		s.After(latency, func() {
			model.latencies[model.sampleCount%16] = latency
			model.sampleCount++
			s.Inject(leader, envelope.From, response)
		})
		return true
	})
	isPending := func(replica protocol.MemberID) bool {
		return replica != leader && models[replica].unansweredCount < unansweredCount
	}
	for deadline := s.Now() + 20*time.Minute; slices.ContainsFunc(s.ListCorrectReplicas(), isPending); s.RunFor(100 * time.Millisecond) {
		if s.Now() > deadline {
			s.Failf("the hedge delays did not reach %v", targetDelay)
		}
		submission := s.SaveRequest(leader, time.Second)
		slowestRequest = max(slowestRequest, submission.SavedAt-submission.SubmittedAt)
	}
	lateBatches.Remove()
	lateReports.Remove()
	lateResponses.Remove()
	return slowestRequest
}

// One Byzantine replica, 30 correct replicas, and no network fault at any time.
func TestOneFormerLeaderCannotHaltTheCluster(t *testing.T) {
	for name, targetDelay := range map[string]time.Duration{"control": 0, "hedge_15s": 15 * time.Second, "hedge_45s": 45 * time.Second} {
		t.Run(name, func(t *testing.T) {
			const byzantineReplica = 1
			config := Config{Size: 31, Byzantine: listScriptedByzantine(byzantineReplica), CheckpointBlocks: 8192, CheckpointBytes: 1 << 30}
			runSchedule(t, config, func(s *Simulation) {
				start := s.Now()
				slowestRequest := inflateHedgeDelays(s, byzantineReplica, targetDelay, 2)
				t.Logf("the Byzantine replica led for %v, in view %d, with a slowest request of %v", s.Now()-start, s.GetView(), slowestRequest)

				// The Byzantine replica gives each replica another valid batch for one position, and sends nothing more.
				replayed := s.SaveRequest(0, time.Second).Request
				for _, replica := range s.ListCorrectReplicas() {
					requests := slices.Repeat([]*protocol.Request{replayed}, 1+int(replica))
					s.Inject(byzantineReplica, replica, s.GetIdentity(byzantineReplica).NewBatch(protocol.Position{Incarnation: 1 << 28, Number: 1}, requests))
				}
				s.Drop(Match{From: replicas{byzantineReplica}})
				submission := s.SaveRequest(0, 30*time.Minute)
				stall := submission.SavedAt - submission.SubmittedAt
				t.Logf("the next request took %v; view %d, timeout %.0f ms", stall, s.GetView(), s.GetStatus(0).TimeoutMs)
				if stall > ConvergenceTimeout {
					t.Errorf("30 connected correct replicas committed nothing for %v, expected about 0.6s", stall)
				}
			})
		})
	}
}
