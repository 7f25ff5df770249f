package byzantine

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// newInvalidProposer replaces some proposals with validly signed blocks that break one rule each, and
// certifies one if a quorum votes for it.
func newInvalidProposer(b *Replica) behavior {
	chain := &fork{byzantineReplica: b}
	var genuine protocol.BlockID
	var replacement *protocol.Proposal
	var orderedBatch *protocol.BatchRef
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if proposal, ok := message.(*protocol.Proposal); ok && proposal.Signer == b.Self {
			if id := proposal.Block.ID(); id.Compare(genuine) > 0 {
				genuine, replacement = id, nil
				if b.random.IntN(4) == 0 {
					replacement = b.NewProposal(b.invalidateBlock(*proposal.Block, orderedBatch))
					chain.showBlock(replacement.Block)
				} else if len(proposal.Block.Batches) > 0 {
					orderedBatch = &proposal.Block.Batches[0]
				}
			}
			if replacement != nil && proposal.Block.ID() == genuine {
				message = replacement
			}
		}
		forward(to, message)
	}
	return b.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}

// invalidateBlock breaks one rule of block. orderedBatch, unless nil, is in an earlier block.
func (b *Replica) invalidateBlock(block protocol.Block, orderedBatch *protocol.BatchRef) *protocol.Block {
	target := b.correctReplicas[b.random.IntN(len(b.correctReplicas))]
	appendBatch := func(ref protocol.BatchRef) {
		block.Batches = append(slices.Clip(block.Batches), ref)
		block.TotalBytes += uint64(ref.Size)
	}
	switch choice := b.random.IntN(12); {
	case choice == 0 && orderedBatch != nil:
		appendBatch(*orderedBatch)
	case choice == 1 && len(block.Batches) > 0:
		appendBatch(block.Batches[0])
	case choice == 2:
		// Nobody holds this batch, and its origin may not exist.
		origin := protocol.MemberID(b.random.IntN(b.Committee.MemberCount() + 1))
		position := protocol.Position{Incarnation: math.MaxUint64, Number: 1}
		appendBatch(protocol.BatchRef{LanePosition: protocol.LanePosition{Origin: origin, Position: position}, Digest: b.newRandomHash()})
	case choice == 3:
		// This entry would void every claim of the target.
		block.Recoveries = []protocol.Recovery{{Replica: target, Sequence: math.MaxUint64}}
	case choice == 4:
		request := *b.NewRecoveryRequest(protocol.Nonce{1}, block.GetRecovery(target).Sequence)
		request.Signer = target
		parent := protocol.Block{Sequence: block.Sequence - 1, Hash: block.Parent, TotalBytes: block.TotalBytes - block.PayloadSize(), Recoveries: block.Recoveries}
		return b.Committee.NewChild(&parent, protocol.BlockContent{View: block.View, Batches: block.Batches, RecoveryRequests: []protocol.RecoveryRequest{request}})
	case choice == 5:
		block.Parent = b.newRandomHash()
	case choice == 6:
		block.Sequence++
	case choice == 7:
		block.Change = b.newUnapprovedChange()
	case choice == 8:
		block.Time += protocol.Timestamp(time.Hour)
	case choice == 9:
		reading := b.NewClockReading(block.TimeBasis, block.Time+protocol.Timestamp(time.Hour))
		getSignature := func(r *protocol.ClockReading) *protocol.ReplicaSignature { return &r.ReplicaSignature }
		block.Time, block.ClockReadings = reading.Time, forgeSet(b.chooseForgery(), *reading, b.Committee.Quorum(), getSignature)
	case choice == 10:
		block.Epoch++
	default:
		block.TotalBytes += 1 << 40
	}
	return block.Seal()
}

// newMessageMutator overwrites a few bytes of some messages, and sends those that still decode.
func newMessageMutator(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if b.random.IntN(4) == 0 {
			encoded := protocol.EncodeMessage(0, message)
			// The first bytes hold the IDs, views and sequences that are used before any signature check.
			start := 1 + b.random.IntN(min(len(encoded)-1, 64))
			value := [...]byte{0, 0xff, encoded[start] + 1, encoded[start] - 1}[b.random.IntN(4)]
			for index := start; index < min(len(encoded), start+1<<b.random.IntN(4)); index++ {
				encoded[index] = value
			}
			if _, mutated, err := protocol.DecodeMessage(encoded); err == nil {
				message = mutated
			}
		}
		forward(to, message)
	}}
}

// newRequestFlooder asks every replica for blocks, history and snapshots that it does not need.
func newRequestFlooder(b *Replica) behavior {
	flood := func() {
		locations := make([]protocol.BatchLocation, min(b.status.LastCommitted, 64))
		for index := range locations {
			locations[index].Sequence = protocol.Sequence(index + 1)
		}
		requests := []protocol.Message{
			&protocol.HistoryRequest{Last: b.status.LastCommitted, SizeLimit: math.MaxUint32},
			&protocol.HistoryRequest{First: math.MaxUint64, Last: math.MaxUint64, SizeLimit: math.MaxUint32},
			&protocol.HeaderRequest{Sequence: b.status.Highest.Sequence, Hash: b.status.Highest.Hash, Count: math.MaxUint16},
			&protocol.BatchRequest{Locations: locations},
			&protocol.ManifestRequest{Root: b.newRandomHash()},
			&protocol.ChunkRequest{Root: b.newRandomHash(), Chunks: []protocol.ChunkSelector{{Index: 1 << 30}}},
			&protocol.LaneRequest{},
			&protocol.Probe{},
		}
		b.Environment.Broadcast(requests[b.random.IntN(len(requests))])
	}
	return behavior{start: func() { b.repeatEvery(b.getMessageInterval(), flood) }}
}

// newRecoveryFlooder announces a loss of its votes after every recovery block, which adds an entry to
// the recovery table each time.
func newRecoveryFlooder(b *Replica) behavior {
	var previous protocol.Sequence
	request := func() { b.Environment.Broadcast(b.NewRecoveryRequest(b.NewNonce(), previous)) }
	return behavior{
		start: func() { b.repeatEvery(b.config.Timeout/4, request) },
		accept: func(_ protocol.MemberID, message protocol.Message) bool {
			if proposal, ok := message.(*protocol.Proposal); ok {
				previous = proposal.Block.GetRecovery(b.Self).Sequence
			}
			return true
		},
	}
}
