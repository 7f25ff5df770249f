package protocol

import (
	"cmp"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Progress lists the newest certificates that a replica holds. From a peer, it is only a hint.
type Progress struct {
	// Epoch is the newest epoch with a proof. The views and Highest belong to it.
	Epoch         Epoch
	InstalledView View
	// EnteredView is the view after the highest timeout certificate, or InstalledView if higher.
	EnteredView View
	// Highest is the highest block with a certificate of either phase.
	Highest BlockID
	// Certified is the highest sequence with a commit certificate.
	Certified Sequence
	// Checkpoint is the highest sequence with a checkpoint certificate.
	Checkpoint Sequence
}

// Code implements Codable.
func (p *Progress) Code(c *Codec) {
	Uint32(c, &p.Epoch)
	Uint64(c, &p.InstalledView)
	Uint64(c, &p.EnteredView)
	p.Highest.Code(c)
	Uint64(c, &p.Certified)
	Uint64(c, &p.Checkpoint)
}

// Counter measures how far a replica's durable safety log has advanced.
type Counter struct {
	// Recovery is the sequence of the replica's last recovery block, or the base of the last epoch in which it
	// voted, whichever is higher.
	Recovery Sequence
	Index    uint64
}

// Code implements Codable.
func (n *Counter) Code(c *Codec) {
	Uint64(c, &n.Recovery)
	Uint64(c, &n.Index)
}

// Compare orders counters by recovery, then index.
func (n Counter) Compare(other Counter) int {
	return cmp.Or(cmp.Compare(n.Recovery, other.Recovery), cmp.Compare(n.Index, other.Index))
}

// SignedCounter is a counter that its owner signed. The zero counter needs no signature.
type SignedCounter struct {
	Counter Counter
	ReplicaSignature
}

// Code implements Codable.
func (s *SignedCounter) Code(c *Codec) {
	s.Counter.Code(c)
	s.ReplicaSignature.Code(c)
}

func (n Counter) getStatement(committee *Committee) signing.Digest {
	return committee.Statement(TagCounter, Hash{}, uint64(n.Recovery), n.Index)
}

// NewSignedCounter signs counter.
func (i *Identity) NewSignedCounter(counter Counter) SignedCounter {
	return SignedCounter{Counter: counter, ReplicaSignature: i.SignStatement(counter.getStatement(i.Committee))}
}

// GetCheck implements Signed.
func (s *SignedCounter) GetCheck(committee *Committee) signing.Check {
	return s.newCheck(committee, s.Counter.getStatement(committee))
}

// VerifyCounter checks that member signed counter with its current key. A replaced key may have leaked.
func (c *Committee) VerifyCounter(member MemberID, counter *SignedCounter) error {
	if counter.Signer != member {
		return fmt.Errorf("counter is signed by replica %d, expected %d", counter.Signer, member)
	}
	return c.VerifySigned(counter)
}

// MaxHistoryRanges bounds Status.History.
const MaxHistoryRanges = 16

// SequenceRange is the sequences from First through Last.
type SequenceRange struct{ First, Last Sequence }

// Code implements Codable.
func (r *SequenceRange) Code(c *Codec) {
	Uint64(c, &r.First)
	Uint64(c, &r.Last)
}

// LossRate is a share of packets, in parts per million.
type LossRate int64

// LossPercent is the LossRate of one packet in a hundred.
const LossPercent LossRate = 10_000

// Special values of Status.Distances.
const (
	// DistanceUnknown also stands for any longer round trip.
	DistanceUnknown = 254
	// DistanceUnreachable means that the member refuses connections, or has been silent for LinkTimeoutIntervals.
	DistanceUnreachable = 255
)

// LinkTimeoutIntervals is the number of status intervals after which a silent peer is reported as unreachable.
const LinkTimeoutIntervals = 10

// Status is the periodic heartbeat. It changes no view, sync target or vote.
type Status struct {
	Progress
	// LastCommitted is the last block that the sender has committed with all its batches.
	LastCommitted Sequence
	LastExecuted  Sequence
	// ResultChain is the hash chain over the results up to LastExecuted.
	ResultChain Hash
	Voting      bool
	Counter     SignedCounter
	// MaxVersion is the highest protocol version that the sender approves.
	MaxVersion Version
	// AwaitedLanes lists the origins whose batches a leader proposes only once they are acknowledged.
	AwaitedLanes []MemberID
	// FailedRelays lists the relays through which batches of the sender have recently missed more than f voters.
	FailedRelays []MemberID
	// WindowFactor is the multiple of the lane weight that the sender uses as an origin.
	WindowFactor uint8
	// History lists the blocks that the sender holds with their results, in its log or its archive.
	History []SequenceRange
	Demand  TransferDemand
	Offer   TransferOffer
	// BroadcastsVotes says that the sender sends its votes to all, and FormsCertificates that it needs no
	// certificate from the leader.
	BroadcastsVotes   bool
	FormsCertificates bool
	// WriteDelay is the duration of the sender's slowest recent log write.
	WriteDelay time.Duration
	// QueueingDelay is the part of the sender's round trip to a quorum that is spent in queues.
	QueueingDelay time.Duration
	// ReceiverLossRate is the persistent packet loss from the sender to the receiver. Only wire version 2 uses LossRate.
	LossRate, ReceiverLossRate LossRate
	// Distances holds the sender's round trip to each member in milliseconds, DistanceUnknown or DistanceUnreachable.
	Distances []byte
	// MisplacedView is the installed view if the sender knows a much better placed leader, or 0.
	MisplacedView View
	// WallClock is the sender's time of day.
	WallClock Timestamp
	// SentAt is the sender's clock. Echo is the receiver's last SentAt plus the time for which the
	// sender has held it, or 0.
	SentAt time.Duration
	Echo   time.Duration
}

// Code implements Codable.
func (s *Status) Code(c *Codec) {
	s.Progress.Code(c)
	Uint64(c, &s.LastCommitted)
	Uint64(c, &s.LastExecuted)
	c.Fixed(s.ResultChain[:])
	c.Bool(&s.Voting)
	s.Counter.Code(c)
	Uint8(c, &s.MaxVersion)
	ListFunc(c, &s.AwaitedLanes, MaxReplicas, func(origin *MemberID) { Uint16(c, origin) })
	ListFunc(c, &s.FailedRelays, MaxReplicas, func(relay *MemberID) { Uint16(c, relay) })
	Uint8(c, &s.WindowFactor)
	List(c, &s.History, MaxHistoryRanges)
	s.Demand.Code(c)
	s.Offer.Code(c)
	c.Bool(&s.BroadcastsVotes)
	c.Bool(&s.FormsCertificates)
	Uint64(c, &s.WriteDelay)
	Uint64(c, &s.QueueingDelay)
	Uint64(c, &s.LossRate)
	Uint64(c, &s.ReceiverLossRate)
	c.Bytes(&s.Distances, MaxReplicas)
	Uint64(c, &s.MisplacedView)
	Uint64(c, &s.WallClock)
	Uint64(c, &s.SentAt)
	Uint64(c, &s.Echo)
}

// CertificateRequest asks for every certificate that is newer than the sender's Progress.
type CertificateRequest struct {
	Progress
}

// Ping measures a round trip. The receiver returns it at once with IsReply set.
type Ping struct {
	Nonce   Nonce
	IsReply bool
}

// Code implements Codable.
func (p *Ping) Code(c *Codec) {
	c.Fixed(p.Nonce[:])
	c.Bool(&p.IsReply)
}

// Probe asks a peer for the highest counter that it has seen from the sender.
type Probe struct {
	Nonce Nonce
}

// Code implements Codable.
func (p *Probe) Code(c *Codec) { c.Fixed(p.Nonce[:]) }

// ProbeResponse answers a Probe.
type ProbeResponse struct {
	Nonce   Nonce
	Counter SignedCounter
}

// Code implements Codable.
func (p *ProbeResponse) Code(c *Codec) {
	c.Fixed(p.Nonce[:])
	p.Counter.Code(c)
}

// RecoveryRequest asks the leader to order the nonce of a replica that lost its votes. It is valid
// only while the signer's entry in the recovery table is Previous, so it cannot be replayed.
type RecoveryRequest struct {
	Nonce    Nonce
	Previous Sequence
	ReplicaSignature
}

// Code implements Codable.
func (r *RecoveryRequest) Code(c *Codec) {
	c.Fixed(r.Nonce[:])
	Uint64(c, &r.Previous)
	r.ReplicaSignature.Code(c)
}

func (r *RecoveryRequest) getStatement(committee *Committee) signing.Digest {
	var nonce Hash
	copy(nonce[:], r.Nonce[:])
	return committee.Statement(TagRecovery, nonce, uint64(r.Previous))
}

// NewRecoveryRequest signs a request to order nonce.
func (i *Identity) NewRecoveryRequest(nonce Nonce, previous Sequence) *RecoveryRequest {
	request := &RecoveryRequest{Nonce: nonce, Previous: previous}
	request.ReplicaSignature = i.SignStatement(request.getStatement(i.Committee))
	return request
}

// GetCheck implements Signed.
func (r *RecoveryRequest) GetCheck(committee *Committee) signing.Check {
	return r.newCheck(committee, r.getStatement(committee))
}
