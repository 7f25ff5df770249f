package byzantine

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// newFalseRelay drops, delays or forges each batch that it should forward, or forwards it to f replicas only.
func newFalseRelay(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		batch, ok := message.(*protocol.Batch)
		if !ok || batch.Origin == b.Self {
			forward(to, message)
			return
		}
		switch choice := batch.Digest[0] % 8; {
		case choice == 0:
			impersonator := protocol.Identity{Committee: b.Committee, Self: batch.Origin, Signer: b.Signer}
			forward(to, impersonator.NewBatch(batch.Position, nil))
		case choice < 3:
			b.After(b.config.Timeout>>(batch.Digest[1]%6), func() { forward(to, message) })
		case choice < 6 && b.isAmongFirst(b.Committee.MaxFaulty(), to):
			forward(to, message)
		}
	}}
}

// newRelayAbuser names every receiver of its batches as their relay, gives the relays conflicting batches and
// arbitrary lists of receivers to skip, and reports every batch that it receives as missed.
func newRelayAbuser(b *Replica) behavior {
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if request, ok := message.(*protocol.RelayRequest); ok {
			message = request.Batch
		}
		if batch, ok := message.(*protocol.Batch); ok && batch.Origin == b.Self && len(batch.Requests) > 0 {
			if b.random.IntN(4) == 0 {
				batch = b.newRepeatedBatch(batch.Position, getFirstRun(batch), 2)
			}
			skipped := protocol.MemberID(b.random.IntN(2 * b.Committee.MemberCount()))
			message = &protocol.RelayRequest{Relay: to, Direct: []protocol.MemberID{skipped}, Batch: batch}
		}
		forward(to, message)
	}
	accept := func(_ protocol.MemberID, message protocol.Message) bool {
		if batch, ok := message.(*protocol.Batch); ok && b.isCorrect(batch.Origin) && b.Committee.IsVoter(batch.Origin) {
			b.Environment.Send(batch.Origin, &protocol.MissedBatch{Position: batch.Position})
		}
		return true
	}
	return behavior{send: send, accept: accept}
}

// newFalsePlacement claims to be next to every replica and that each correct leader is misplaced, with
// arbitrary claims of queueing and of vote routing.
func newFalsePlacement(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if genuine, ok := message.(*protocol.Status); ok {
			status := *genuine
			status.Distances, status.MisplacedView = make([]byte, b.Committee.MemberCount()+b.random.IntN(3)-1), 0
			if b.isCorrect(b.Committee.Leader(status.InstalledView)) {
				status.MisplacedView = status.InstalledView
			}
			status.LossRate, status.ReceiverLossRate = -protocol.LossPercent, 100*protocol.LossPercent
			status.QueueingDelay = time.Duration(b.random.IntN(3)-1) * time.Hour
			status.BroadcastsVotes, status.FormsCertificates = true, b.random.IntN(2) == 0
			message = &status
		}
		forward(to, message)
	}}
}
