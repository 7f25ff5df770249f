package protocol

import "encoding/binary"

// MaxHeldRunLength bounds HeldRun.DigestPrefixes.
const MaxHeldRunLength = 192

// HeldRun describes consecutive positions of one incarnation, from First on. Its sender needs no earlier one.
type HeldRun struct {
	First LanePosition
	// DigestPrefixes is 0 where the batch is missing.
	DigestPrefixes []uint32
}

// Code implements Codable. A decoded run is not empty.
func (r *HeldRun) Code(c *Codec) {
	r.First.Code(c)
	ListFunc(c, &r.DigestPrefixes, MaxHeldRunLength, func(prefix *uint32) { Uint32(c, prefix) })
	if c.IsDecoding() && (r.First.Position.Number == 0 || r.GetLast().Number < r.First.Position.Number) {
		c.Fail("held run has %d batches from number %d, expected positive numbers", len(r.DigestPrefixes), r.First.Position.Number)
	}
}

// GetLast returns the position of the last batch.
func (r *HeldRun) GetLast() Position {
	return Position{Incarnation: r.First.Position.Incarnation, Number: r.First.Position.Number + uint64(len(r.DigestPrefixes)) - 1}
}

// Covers reports whether the batch of ref is in the run, or precedes it in its incarnation.
func (r *HeldRun) Covers(ref *BatchRef) bool {
	first, position := r.First.Position, ref.Position
	return position.Incarnation == first.Incarnation && position.Number <= r.GetLast().Number &&
		(position.Number < first.Number || r.DigestPrefixes[position.Number-first.Number] == ref.GetDigestPrefix())
}

// GetDigestPrefix returns enough of the digest to tell apart the batches of one position. A collision costs a fetch.
func (r *BatchRef) GetDigestPrefix() uint32 { return max(binary.BigEndian.Uint32(r.Digest[:]), 1) }

// ReceiverState says how a replica takes part in dissemination.
type ReceiverState uint8

// Receiver states.
const (
	ReceiverCurrent ReceiverState = iota
	// ReceiverBehind is too far behind to know which batches are unordered.
	ReceiverBehind
	// ReceiverPaused fetches every batch, and asks that none is pushed to it.
	ReceiverPaused
)

// Inventory acknowledges the unordered batches that its sender holds in some lanes. It needs wire version 3.
type Inventory struct {
	State ReceiverState
	Runs  []HeldRun
}

// Code implements Codable.
func (i *Inventory) Code(c *Codec) {
	Uint8(c, &i.State)
	List(c, &i.Runs, MaxReplicas)
}

// Acknowledgment tells a leader of wire version 2 up to which position the sender holds each listed lane.
type Acknowledgment struct {
	Lanes []LanePosition
}

// Code implements Codable.
func (a *Acknowledgment) Code(c *Codec) { List(c, &a.Lanes, MaxReplicas) }

// Overdue gives the leader the recovery requests and the change for which the sender will suspect the view. Only
// wire version 2 uses Lanes, which the sender holds and has verified up to the listed positions.
type Overdue struct {
	Lanes      []LanePosition
	Recoveries []RecoveryRequest
	// Change is an overdue epoch change, or nil.
	Change *EpochChange
}

// Code implements Codable. In a decoded message, Recoveries is sorted by ascending signer.
func (o *Overdue) Code(c *Codec) {
	List(c, &o.Lanes, MaxReplicas)
	List(c, &o.Recoveries, MaxReplicas)
	Optional(c, &o.Change)
	for index := 1; c.IsDecoding() && index < len(o.Recoveries); index++ {
		if signer := o.Recoveries[index].Signer; signer <= o.Recoveries[index-1].Signer {
			c.Fail("overdue recovery request of member %d is repeated or out of order", signer)
		}
	}
}

// LaneRequest asks for the consecutive batches that follow a position.
type LaneRequest struct {
	After LanePosition
}

// Code implements Codable.
func (r *LaneRequest) Code(c *Codec) { r.After.Code(c) }

// LaneResponse answers a LaneRequest.
type LaneResponse struct {
	Batches []*Batch
}

// Code implements Codable.
func (r *LaneResponse) Code(c *Codec) { codeDetachedBatches(c, &r.Batches) }

// RelayRequest carries a batch from its origin to Relay and to each of Direct. Relay forwards it to the rest.
type RelayRequest struct {
	Relay  MemberID
	Direct []MemberID
	Batch  *Batch
}

// Code implements Codable.
func (r *RelayRequest) Code(c *Codec) {
	Uint16(c, &r.Relay)
	ListFunc(c, &r.Direct, MaxReplicas, func(member *MemberID) { Uint16(c, member) })
	codeDetachedBatch(c, &r.Batch)
}

// MissedBatch tells an origin that the sender had to fetch its batch at Position.
type MissedBatch struct {
	Position
}

// LateBatch tells the leader that the sender lacks a proposed batch.
type LateBatch struct {
	LanePosition
}
