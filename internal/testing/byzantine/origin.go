package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// newBatchWithholder accepts client requests and sends their batches to nobody.
func newBatchWithholder(*Replica) behavior {
	return dropKinds(isAnyReplica, protocol.KindBatch, protocol.KindLaneResponse, protocol.KindBatchResponse)
}

// newBatchHalfSender sends its batches to between 1 and f+1 correct replicas, which is enough for
// them to report a batch as overdue and too few to acknowledge it.
func newBatchHalfSender(b *Replica) behavior {
	receiverCount := 1 + b.random.IntN(b.Committee.WeakQuorum())
	isSkipped := func(replica protocol.MemberID) bool { return !b.isAmongFirst(receiverCount, replica) }
	return dropKinds(isSkipped, protocol.KindBatch, protocol.KindLaneResponse, protocol.KindBatchResponse)
}

// newConflictingBatchSender signs different valid batches for one position: each receiver gets one
// of three variants, which repeat the first run a different number of times.
func newConflictingBatchSender(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if batch, ok := message.(*protocol.Batch); ok && batch.Origin == b.Self && len(batch.Requests) > 0 {
			message = b.newRepeatedBatch(batch.Position, getFirstRun(batch), 1+int(to)%3)
		}
		forward(to, message)
	}}
}

func getFirstRun(batch *protocol.Batch) protocol.Run {
	return slices.Collect(protocol.ListRuns(batch.ListRequests()))[0]
}

// newRepeatedBatch signs count copies of run, or as many as fit in a batch.
func (b *Replica) newRepeatedBatch(position protocol.Position, run protocol.Run, count int) *protocol.Batch {
	capacity := (protocol.MaxBatchWeight - protocol.EmptyBatchWeight) / run.Weight()
	return b.NewBatch(position, slices.Repeat(run, min(count, capacity)))
}

// observeRequests returns an accept hook that stores in latest the first run of each batch.
func observeRequests(latest *protocol.Run) func(protocol.MemberID, protocol.Message) bool {
	return func(_ protocol.MemberID, message protocol.Message) bool {
		if batch, ok := message.(*protocol.Batch); ok && len(batch.Requests) > 0 {
			*latest = getFirstRun(batch)
		}
		return true
	}
}

// newBatchFlooder ignores its quota and fills its lane with replays of other members' requests. It
// sometimes leaves a gap or starts a new incarnation.
func newBatchFlooder(b *Replica) behavior {
	var run protocol.Run
	position := protocol.Position{Incarnation: 1 << 30}
	flood := func() {
		if run == nil {
			return
		}
		switch b.random.IntN(64) {
		case 0:
			position = protocol.Position{Incarnation: position.Incarnation + 1}
		case 1:
			position.Number++
		}
		position.Number++
		b.Environment.Broadcast(b.newRepeatedBatch(position, run, 1+b.random.IntN(1+b.config.MessageRate/16)))
	}
	return behavior{
		start:  func() { b.repeatEvery(10*b.getMessageInterval(), flood) },
		accept: observeRequests(&run),
	}
}

// newRequestForger hands the node, as if verified, the successor of another member's request with
// a signature that is not that member's, or inside that member's run. The node sends it in a batch and, as a leader, proposes it.
func newRequestForger(b *Replica) behavior {
	var genuine protocol.Run
	forge := func() {
		// Another Byzantine replica may have sent a request with an unknown key, which SubmitRequests does not accept.
		if genuine == nil || int(genuine[0].Key) >= len(b.Committee.ClientKeys) {
			return
		}
		forged := *genuine[0]
		forged.Number++
		forged.Sign(b.Committee, b.Signer)
		requests := []*protocol.Request{&forged}
		if forged.OmitsSignature = len(genuine) > 1; forged.OmitsSignature {
			forged.Signature, requests = protocol.Signature{}, append(requests, genuine[1:]...)
		}
		// A refusal needs no handling, because the next interval submits another forgery.
		_, _ = b.submitRequests(requests)
	}
	return behavior{start: func() { b.repeatEvery(b.config.Timeout/2, forge) }, accept: observeRequests(&genuine)}
}

// newLeaderFramer tries to make followers suspect a correct leader. It gives them a long run of
// batches, and gives the leader the same run one batch at a time, so that each run that the leader
// fetches from a follower begins with a batch that it has already proposed.
func newLeaderFramer(b *Replica) behavior {
	var run []*protocol.Batch
	var leader protocol.MemberID
	incarnation := uint64(1 << 29)
	beginRun := func() {
		incarnation++
		run, leader = nil, b.Committee.Leader(b.status.EnteredView)
		for number := range uint64(b.config.MessageRate) * 2 {
			batch := b.NewBatch(protocol.Position{Incarnation: incarnation, Number: number + 1}, nil)
			run = append(run, batch)
			for _, replica := range b.correctReplicas {
				if replica != leader {
					b.Environment.Send(replica, batch)
				}
			}
		}
	}
	feedLeader := func() {
		if len(run) == 0 || leader != b.Committee.Leader(b.status.EnteredView) {
			beginRun()
		}
		b.Environment.Send(leader, run[0])
		run = run[1:]
	}
	// A batch of the node would start a higher incarnation, which ends the run.
	framer := newBatchWithholder(b)
	framer.start = func() { b.repeatEvery(b.getMessageInterval(), feedLeader) }
	return framer
}

// newIncarnationFlooder fills its lane with batches that can never be ordered, each of another
// incarnation, which a receiver must not have to search.
func newIncarnationFlooder(b *Replica) behavior {
	position := protocol.Position{Incarnation: 1 << 31, Number: 2}
	flood := func() {
		position.Incarnation++
		b.Environment.Broadcast(b.NewBatch(position, nil))
	}
	return behavior{start: func() { b.repeatEvery(b.getMessageInterval(), flood) }}
}
