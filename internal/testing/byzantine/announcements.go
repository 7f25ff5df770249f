package byzantine

import (
	"math"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// newSyncStorm broadcasts bogus higher views as validly signed STATUS, SUSPECT and VIEW-CHANGE
// messages. It also announces genesis and asks to be served from there.
func newSyncStorm(b *Replica) behavior {
	var count uint64
	announce := func() {
		count++
		view := protocol.View(b.chooseAbove(uint64(b.status.EnteredView) + count))
		switch count % 3 {
		case 0:
			b.Environment.Broadcast(b.newInflatedStatus(view))
		case 1:
			b.Environment.Broadcast(b.NewSuspect(view))
		default:
			b.Environment.Broadcast(b.NewViewChange(view, protocol.CertifiedBlock{}))
		}
		if count%10 == 0 {
			b.Environment.Broadcast(&protocol.Status{Counter: b.status.Counter, SentAt: b.Now()})
			b.Environment.Broadcast(&protocol.CertificateRequest{})
		}
	}
	return behavior{start: func() { b.repeatEvery(b.getMessageInterval(), announce) }}
}

// chooseAbove returns a number above floor: usually near it, sometimes at or near the maximum.
func (b *Replica) chooseAbove(floor uint64) uint64 {
	switch b.random.IntN(16) {
	case 0:
		return math.MaxUint64
	case 1:
		return math.MaxUint64 - b.random.Uint64N(4)
	case 2:
		return 1<<63 + b.random.Uint64N(4)
	default:
		return floor + 1 + b.random.Uint64N(4)
	}
}

func (b *Replica) newInflatedStatus(view protocol.View) *protocol.Status {
	status := b.status
	sequence := protocol.Sequence(b.chooseAbove(uint64(status.Certified) + b.random.Uint64N(1<<20)))
	status.Progress = protocol.Progress{
		InstalledView: view, EnteredView: view, Certified: sequence, Checkpoint: sequence,
		Highest: protocol.BlockID{View: view, Sequence: sequence, Hash: b.newRandomHash()},
	}
	status.LastCommitted, status.LastExecuted, status.WriteDelay = sequence, sequence, time.Hour
	return &status
}

// newFalseStatus replaces each status with one that is far ahead, at genesis, or has false clocks.
func newFalseStatus(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if status, ok := message.(*protocol.Status); ok {
			falseStatus := *status
			switch b.random.IntN(4) {
			case 0:
				falseStatus = protocol.Status{Counter: status.Counter, SentAt: status.SentAt}
			case 1:
				falseStatus.SentAt = time.Duration(b.chooseAbove(0))
				falseStatus.Echo = time.Duration(b.chooseAbove(0))
				falseStatus.WriteDelay = falseStatus.Echo
			default:
				falseStatus = *b.newInflatedStatus(protocol.View(b.chooseAbove(uint64(status.EnteredView))))
			}
			message = &falseStatus
		}
		forward(to, message)
	}}
}

// newFalseProbes answers a starting replica with an unreachable sequence and with no counter, the
// first counter that it ever saw from that replica, or a forged higher one.
func newFalseProbes(b *Replica) behavior {
	firstCounters := map[protocol.MemberID]protocol.SignedCounter{}
	return behavior{accept: func(from protocol.MemberID, message protocol.Message) bool {
		switch typed := message.(type) {
		case *protocol.Status:
			if firstCounters[from].Counter == (protocol.Counter{}) {
				firstCounters[from] = typed.Counter
			}
		case *protocol.Probe:
			response := &protocol.ProbeResponse{Nonce: typed.Nonce}
			switch b.random.IntN(3) {
			case 0:
				response.Counter = firstCounters[from]
			case 1:
				response.Counter = b.NewSignedCounter(protocol.Counter{Index: math.MaxUint64})
				response.Counter.Signer = from
			}
			b.Environment.Send(from, response)
			return false
		}
		return true
	}}
}
