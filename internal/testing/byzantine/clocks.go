package byzantine

import (
	"math"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// newFalseClock signs readings of a distant time, or on a basis that is stale or does not exist yet.
func newFalseClock(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if reading, ok := message.(*protocol.ClockReading); ok {
			const day = protocol.Timestamp(24 * time.Hour)
			times := []protocol.Timestamp{reading.Time + day, reading.Time - day, math.MaxInt64, math.MinInt64}
			bases := []protocol.Rank{reading.Basis, reading.Basis, {View: reading.Basis.View}, {View: reading.Basis.View, Sequence: reading.Basis.Sequence + 1}}
			message = b.NewClockReading(bases[b.random.IntN(len(bases))], times[b.random.IntN(len(times))])
		}
		forward(to, message)
	}}
}

// newTimeFreezer proposes a chain with the node's batches and without its clock readings, so that block
// time stands still, and certifies what the voters accept of it.
func newTimeFreezer(b *Replica) behavior {
	chain := &fork{byzantineReplica: b}
	var replaced protocol.BlockID
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.NewView:
			if typed.Signer == b.Self && (chain.tip == nil || typed.View != chain.view) {
				chain.begin(typed.View, b.Committee.GetHeader(typed.Anchor))
				chain.isShownToAll, replaced = true, protocol.BlockID{}
			}
		case *protocol.Proposal:
			if block := typed.Block; chain.covers(block.View, to) {
				if block.ID().Compare(replaced) > 0 {
					replaced, chain.tip = block.ID(), b.Committee.NewChild(chain.tip, protocol.BlockContent{View: block.View, Batches: block.Batches})
					chain.collectVotes()
				}
				message = b.NewProposal(chain.tip)
			}
		}
		forward(to, message)
	}
	return b.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}
