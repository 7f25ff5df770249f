package mempool

import (
	"maps"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/core/safety"
	"mirova.example/viewsync/internal/protocol"
)

// certification is the state of the availability votes for one batch.
type certification struct {
	isStoring bool
	// ownVote is nil until the batch is durable. It was last sent at sentAt.
	ownVote *protocol.AvailabilityVote
	sentAt  time.Duration
	// Only a leader has votes and a certificate.
	votes       *protocol.Collector[*protocol.AvailabilityVote]
	certificate *protocol.AvailabilityCertificate
}

// Certifier votes for the batches of awaited lanes, and forms and verifies their certificates.
type Certifier struct {
	*Lanes

	identity  *protocol.Identity
	fragments *safety.Fragments
	// persist calls its argument once the queued writes and a higher disk counter are durable.
	persist   func(onDurable func())
	certified map[protocol.BatchRef]bool
}

// NewCertifier returns a certifier without certificates.
func NewCertifier(lanes *Lanes, identity *protocol.Identity, fragments *safety.Fragments, persist func(onDurable func())) *Certifier {
	return &Certifier{Lanes: lanes, identity: identity, fragments: fragments, persist: persist, certified: map[protocol.BatchRef]bool{}}
}

// IsCertifying reports whether awaited lanes use certificates.
func (l *Lanes) IsCertifying() bool {
	return l.tuning.CertifyAvailability && l.committee.Version >= protocol.Version3
}

// VoteForLanes verifies and stores the runs of origins, and sends leader the votes that are due.
func (c *Certifier) VoteForLanes(leader protocol.MemberID, origins []protocol.MemberID) {
	for _, origin := range origins[:min(len(origins), len(c.lanes))] {
		if !c.committee.IsVoter(origin) {
			continue
		}
		for item := range c.listRun(origin) {
			if !c.storeItem(item) {
				break
			}
			if now := c.runtime.Now(); item.ownVote != nil && (item.sentAt == 0 || now-item.sentAt > c.timing.StatusInterval()) {
				if item.sentAt = now; leader == c.identity.Self {
					c.HandleVote(leader, item.ownVote)
				} else {
					c.runtime.Send(leader, item.ownVote)
				}
			}
		}
	}
}

// storeItem reports whether the write of item has been queued. A stored batch cannot be evicted, so each origin has a quota.
func (c *Certifier) storeItem(item *Item) bool {
	if !item.isStoring && c.requireVerified(item) &&
		(c.fragments.GetWeight(item.Origin) < 2*c.peers.GetOriginLaneWeight(item.Origin) || c.fragments.FindBatch(item.Digest) != nil) {
		item.isStoring = true
		c.fragments.StoreBatch(c.committee.Epoch, item.Batch)
		c.persist(func() { item.ownVote = c.identity.NewAvailabilityVote(&item.BatchRef) })
	}
	return item.isStoring
}

// HandleVote counts a vote for a held batch.
func (c *Certifier) HandleVote(from protocol.MemberID, vote *protocol.AvailabilityVote) {
	item := c.findItem(&vote.Batch)
	if !c.verifier.IsSignedBySender(from, vote) || item == nil {
		return
	}
	if item.votes == nil {
		item.votes = protocol.NewCollector[*protocol.AvailabilityVote](c.committee)
	}
	item.votes.Put(vote)
	c.certifyItem(item)
}

func (c *Certifier) certifyItem(item *Item) {
	votes := item.votes.Select(c.committee.Quorum(), func(*protocol.AvailabilityVote) bool { return true })
	if votes == nil || item.certificate != nil {
		return
	}
	votes = votes[:c.committee.Quorum()]
	peers.VerifySelection(c.verifier, item.votes, votes, func(areValid bool) {
		if !areValid {
			c.certifyItem(item)
			return
		}
		c.runtime.Mark("batch_certified")
		item.certificate = &protocol.AvailabilityCertificate{Batch: item.BatchRef}
		for _, vote := range votes {
			item.certificate.Signatures = append(item.certificate.Signatures, vote.ReplicaSignature)
		}
	})
}

// sendCertificate sends the certificate of item, if it has one, to the voters that are not known to hold the batch.
func (l *Lanes) sendCertificate(item *Item) {
	for _, voter := range l.committee.ListVoters() {
		if item.certificate != nil && item.votes.Get(voter) == nil && voter != l.peers.Self() {
			l.runtime.Send(voter, item.certificate)
		}
	}
}

// HandleCertificate verifies and keeps the certificate of a missing batch.
func (c *Certifier) HandleCertificate(from protocol.MemberID, certificate *protocol.AvailabilityCertificate) {
	if ref := certificate.Batch; c.committee.IsVoter(ref.Origin) && !c.isOrdered(ref) && !c.certified[ref] && c.findItem(&ref) == nil {
		c.verifier.Verify(from, func() error { return c.committee.VerifyAvailabilityCertificate(certificate) }, func() { c.certified[ref] = true })
	}
}

func (c *Certifier) isOrdered(ref protocol.BatchRef) bool {
	return ref.Position.Compare(c.lanes[ref.Origin].committed) <= 0
}

// IsCertified reports whether this replica may PREPARE a block with ref although it lacks the batch.
func (c *Certifier) IsCertified(ref *protocol.BatchRef) bool { return c.certified[*ref] }

// DropOrderedCertificates forgets the certificates at or below the committed positions.
func (c *Certifier) DropOrderedCertificates() {
	maps.DeleteFunc(c.certified, func(ref protocol.BatchRef, _ bool) bool { return c.isOrdered(ref) })
}
