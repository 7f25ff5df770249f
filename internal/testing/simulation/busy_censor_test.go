package simulation

import (
	"strconv"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
)

// newUnregisteredRequest returns a valid request of key for a session that does not exist.
func newUnregisteredRequest(s *Simulation, key protocol.KeyID, number uint64, kilobytes int) *protocol.Request {
	request := &protocol.Request{Key: key, Session: 1 << 40, Number: number, InstructionCount: uint16(kilobytes)}
	for range kilobytes {
		request.Payload = protocol.AppendItem(request.Payload, make([]byte, 1000))
	}
	request.Sign(s.Committee, plainKey(s.Committee.ClientKeys[key].PublicKey))
	return request
}

// floodLane keeps the lane of origin full of requests of one size.
func floodLane(s *Simulation, origin protocol.MemberID, kilobytes int) {
	flood := newUnregisteredRequest(s, protocol.KeyID(origin), 1, kilobytes)
	repeatEvery(s, 20*time.Millisecond, func() {
		// A congested origin drops a copy of a committed request without an error. The limit is far above its quota.
		const maxCopyCount = 1000
		for range maxCopyCount {
			_, err := s.submitOnce(origin, []*protocol.Request{flood})
			if err != nil {
				return
			}
		}
		flood = newUnregisteredRequest(s, protocol.KeyID(origin), flood.Number+1, kilobytes)
	})
}

// Every bound grows with the timeout, which is 12 log writes on slow disks. The censor chooses the size of the writes.
func TestPaymentBoundHoldsBesideACensorWhoseBlocksSaturateTheDisks(t *testing.T) {
	const censor, fasterDiskRate = 1, 8_000_000
	for _, diskRate := range []int{3_000_000, fasterDiskRate} {
		t.Run(strconv.Itoa(diskRate), func(t *testing.T) {
			config := newSkewedConfig(4, true)
			config.Byzantine = listScriptedByzantine(censor)
			config.RetryTimeout = time.Hour
			runSchedule(t, config, func(s *Simulation) {
				s.SetResources(Resources{DiskRate: diskRate}, s.ListCorrectReplicas()...)
				s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentTo(censor))
				s.Drop(MatchKinds(protocol.KindSuspect).SentBy(censor))
				floodLane(s, censor, 200)
				s.RunFor(time.Second)
				statuses := s.Record(MatchKinds(protocol.KindStatus).SentBy(s.ListCorrectReplicas()...))
				request := s.SaveRequest(0, time.Minute)

				timeout := baseTimeout
				for _, envelope := range statuses.Matched {
					timeout = max(timeout, 12*envelope.Message.(*protocol.Status).WriteDelay)
				}
				// With f = 1 and no epoch change, the bound is 1.42 s for the default timeout.
				checkWait(t, request, timeout*1420/500)
				requireEqual(s, "the view", s.GetView(), 2)
				if diskRate == fasterDiskRate {
					checkPaymentBound(t, request)
					return
				}
				knownbug.ExpectFailure(t, "R271", func(t testing.TB) { checkPaymentBound(t, request) })
			})
		})
	}
}

// Large batches make their lanes skip turns, and a withheld one reaches the leader late.
func TestCorrectLeaderOmitsNoLaneBesideFloodsThatSaturateTheDisks(t *testing.T) {
	const byzantineOrigin, payer = 3, 0
	for _, diskRate := range []int{3_000_000, 8_000_000, 30_000_000} {
		t.Run(strconv.Itoa(diskRate), func(t *testing.T) {
			config := newSkewedConfig(4, true)
			config.Byzantine = listScriptedByzantine(byzantineOrigin)
			config.RetryTimeout = time.Hour
			runSchedule(t, config, func(s *Simulation) {
				s.SetResources(Resources{DiskRate: diskRate}, s.ListReplicas()...)
				s.Drop(MatchKinds(protocol.KindBatch, protocol.KindLaneResponse).SentBy(byzantineOrigin).SentTo(s.GetLeader()))
				repeatEvery(s, baseTimeout, func() { s.Submit(byzantineOrigin, byzantineOrigin) })
				floodLane(s, 1, 380)
				floodLane(s, 2, 70)
				for end := s.Now() + 8*time.Second; s.Now() < end; {
					request := s.SaveRequest(payer, time.Minute)
					t.Logf("the request waited for %v", request.SavedAt-request.SubmittedAt)
				}
				requireEqual(s, "the number of SUSPECTs for an omission", countMarks(s, "suspect_omission"), 0)
			})
		})
	}
}

// Each further share of the lane has its own deadline.
func TestPaymentBoundHoldsBehindTheBacklogOfALane(t *testing.T) {
	const origin, size = 0, 31
	censors := listRange(1, 10)
	config := newSkewedConfig(size, true)
	config.Byzantine, config.RetryTimeout = listScriptedByzantine(censors...), time.Hour
	runSchedule(t, config, func(s *Simulation) {
		s.SaveRequest(origin, baseTimeout)
		// A batch after a gap is never ordered, and counts as a backlog that takes a share of the pending commits.
		for _, censor := range censors {
			requests := []*protocol.Request{newUnregisteredRequest(s, protocol.KeyID(censor), 1, 70)}
			injectToAll(s, censor, s.GetIdentity(censor).NewBatch(protocol.Position{Incarnation: 1, Number: 2}, requests))
		}
		s.Drop(MatchKinds(protocol.KindLaneResponse).SentTo(censors...))
		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(censors...))
		s.RunFor(2 * baseTimeout)
		// The censors order one share of the lane just before each deadline, but not the request of client 0.
		share, startedAt, weights := protocol.MaxBlockWeight/(len(censors)+1), s.Now(), make([]int, size)
		backlog := 0
		dueAt := make([]time.Duration, size)
		s.addFilter(MatchKinds(protocol.KindBatch).SentBy(origin).SentTo(censors...), func(envelope Envelope, transmit func()) bool {
			batch := envelope.Message.(*protocol.Batch)
			if batch.Requests[len(batch.Requests)-1].Key == 0 {
				return true
			}
			if envelope.To == censors[0] {
				backlog += int(batch.Weight)
			}
			if weights[envelope.To] <= 0 {
				weights[envelope.To], dueAt[envelope.To] = share, max(dueAt[envelope.To], startedAt)+baseTimeout*13/10
			}
			weights[envelope.To] -= int(batch.Weight)
			s.After(dueAt[envelope.To]-s.Now(), transmit)
			return true
		})
		for range 4 {
			for err := error(nil); err == nil; {
				_, err = s.SubmitNoOps(size-1, origin, 1)
			}
			s.RunFor(baseTimeout / 5)
		}
		request := s.SaveRequest(origin, time.Minute)
		requireEqual(s, "whether the request was admitted at once", request.Admissions[0].At-request.SubmittedAt < baseTimeout/10, true)
		checkWait(t, request, paymentBound+time.Duration(backlog/share)*baseTimeout*3/2)
	})
}
