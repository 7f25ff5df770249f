package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

type countingVerifier struct {
	signing.Verifier
	checkCount int
}

func (v *countingVerifier) Verify(checks ...signing.Check) bool {
	v.checkCount += len(checks)
	return v.Verifier.Verify(checks...)
}

// BenchmarkTraffic reports what an average replica receives and verifies in an idle second, for a block
// of one request, and for a leader's crash. The last two exclude statuses.
func BenchmarkTraffic(b *testing.B) {
	for _, size := range []int{31, 100, 301} {
		for _, isBroadcast := range []bool{false, true} {
			b.Run(fmt.Sprintf("replicas=%d/broadcast=%t", size, isBroadcast), func(b *testing.B) {
				config := Config{Size: size, AdjustTuning: func(tuning *environment.Tuning) { tuning.BroadcastVotes = isBroadcast }}
				if _, err := Run(config, func(s *Simulation) { measureTraffic(b, s) }); err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}

func measureTraffic(b *testing.B, s *Simulation) {
	verifier := &countingVerifier{Verifier: s.Committee.Verifier}
	s.Committee.Verifier = verifier
	measure := func(name string, match Match, divisor int, action func()) {
		verifier.checkCount = 0
		recorded := s.Record(match)
		action()
		recorded.Remove()
		byteCount := 0
		for _, envelope := range recorded.Matched {
			byteCount += len(protocol.EncodeMessage(0, envelope.Message))
		}
		scale := float64(s.Committee.MemberCount() * divisor)
		b.ReportMetric(float64(len(recorded.Matched))/scale, "messages/"+name)
		b.ReportMetric(float64(byteCount)/scale, "bytes/"+name)
		b.ReportMetric(float64(verifier.checkCount)/scale, "checks/"+name)
	}
	const idleSeconds, settleTime = 3, 50 * time.Millisecond
	exceptStatus := Match{Predicate: func(envelope Envelope) bool { return envelope.Message.Kind() != protocol.KindStatus }}
	s.SaveRequest(0, time.Minute)
	s.RunFor(s.Committee.BaseTimeout)
	measure("idle-second", Match{}, idleSeconds, func() { s.RunFor(idleSeconds * time.Second) })
	measure("block", exceptStatus, 1, func() {
		s.SaveRequest(0, time.Minute)
		s.RunFor(settleTime)
	})
	measure("view-change", exceptStatus, 1, func() {
		view := s.GetView()
		s.Kill(s.GetLeader())
		s.RunFor(s.Committee.StatusInterval + settleTime)
		requireEqual(s, "the view", s.GetView(), view+1)
	})
}

func TestCertificatesLeaveRoomOnTheLeadersLink(t *testing.T) {
	const linkBytesPerSecond = 125e6
	for _, size := range []int{31, 100, 301, 1000} {
		committee := newCluster(&Config{Size: size})
		certificate := &protocol.Certificate{Phase: protocol.PhaseCommit, Signatures: make([]protocol.ReplicaSignature, committee.Quorum())}
		bytesPerBlock := 2 * (size - 1) * len(protocol.EncodeMessage(0, certificate))
		if rate := float64(bytesPerBlock) / environment.NewDefaultTuning(size).BlockInterval.Seconds(); rate > linkBytesPerSecond/3 {
			t.Errorf("the leader of %d replicas sends %.0f certificate bytes a second, expected at most a third of %.0f", size, rate, linkBytesPerSecond)
		}
	}
}
