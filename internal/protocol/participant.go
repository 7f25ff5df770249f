package protocol

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"mirova.example/viewsync/internal/protocol/signing"
)

// A participant is a member without a replica. It is not part of the Configuration, so ordering knows only its two key
// numbers, which follow from its member number. See journal/participants.md.
const (
	// MaxParticipants bounds the participants over the life of a cluster.
	MaxParticipants = 14_000
	// MaxMembers bounds the number of any member.
	MaxMembers = MaxReplicas + MaxParticipants
	// FirstParticipantKey is the client key of the first participant. Its gateway key is the next one.
	FirstParticipantKey KeyID = MaxClientKeys
	// KeysPerParticipant counts the client key and the gateway key.
	KeysPerParticipant = 2
	// GatewayKeySlot is the index of the gateway key in ParticipantKeys.Clients.
	GatewayKeySlot = 1
	// MaxParticipantRequestSize bounds the payload of a participant's request, so that a replica can hold one of each.
	MaxParticipantRequestSize = 15 << 10
	// MaxKeyGenerations bounds Participant.Generations.
	MaxKeyGenerations = math.MaxUint16
	// MaxParticipantNameSize bounds a name in bytes.
	MaxParticipantNameSize = 256
)

// IsParticipant reports whether the key is in the range of participants. Its number survives a rotation.
func (k KeyID) IsParticipant() bool { return k >= FirstParticipantKey }

// GetMaxRequestSize returns the limit of Request.Payload.
func (k KeyID) GetMaxRequestSize() int {
	if k.IsParticipant() {
		return MaxParticipantRequestSize
	}
	return MaxRequestSize
}

// ParticipantKeys are the keys that a participant has at one time.
type ParticipantKeys struct {
	// Authority signs its rotations, as a replica key does.
	Authority signing.PublicKey
	// Clients holds the client key and then the gateway key.
	Clients [KeysPerParticipant]signing.PublicKey
}

// Code implements Codable.
func (k *ParticipantKeys) Code(c *Codec) {
	c.Fixed(k.Authority[:])
	for index := range k.Clients {
		c.Fixed(k.Clients[index][:])
	}
}

// ListKeys returns Authority and then Clients.
func (k *ParticipantKeys) ListKeys() []signing.PublicKey {
	return []signing.PublicKey{k.Authority, k.Clients[0], k.Clients[1]}
}

// Applicant is a firm that genesis or a vote admits as a participant.
type Applicant struct {
	Name string
	Keys ParticipantKeys
}

// Code implements Codable.
func (a *Applicant) Code(c *Codec) {
	c.String(&a.Name, MaxParticipantNameSize)
	a.Keys.Code(c)
}

// ParticipantStatus says whether the latest keys of a participant are in force.
type ParticipantStatus uint8

// The statuses. The values are part of the snapshot format.
const (
	ParticipantActive ParticipantStatus = iota
	// ParticipantSuspended still receives payments, and has no key in force.
	ParticipantSuspended
	// ParticipantRemoved is final.
	ParticipantRemoved
)

// Participant is the replicated state of one participant. It is immutable.
type Participant struct {
	Name   string
	Status ParticipantStatus
	// Generations holds every set of keys that it has had, oldest first. It is never empty.
	Generations []ParticipantKeys
}

// Code implements Codable.
func (p *Participant) Code(c *Codec) {
	c.String(&p.Name, MaxParticipantNameSize)
	Uint8(c, &p.Status)
	List(c, &p.Generations, MaxKeyGenerations)
	if c.IsDecoding() && (len(p.Generations) == 0 || p.Status > ParticipantRemoved) {
		c.Fail("participant has %d generations of keys and status %d, expected at least 1 and a known status", len(p.Generations), p.Status)
	}
}

// GetLatestKeys returns the keys that are in force unless the participant is suspended or removed.
func (p *Participant) GetLatestKeys() *ParticipantKeys { return &p.Generations[len(p.Generations)-1] }

// Participants lists the past and present participants in order of admission. It is immutable, and nil is the empty list.
type Participants struct {
	entries []*Participant
	// indexByKey maps every key of any generation to its index in entries. Successors share it and only add to it, so
	// it may also hold the keys of a later list.
	indexByKey *sync.Map
	// generationCount is the sum of the lengths of Participant.Generations.
	generationCount uint64
}

// Code implements Codable.
func (p *Participants) Code(c *Codec) {
	PointerList(c, &p.entries, MaxParticipants)
	if !c.IsDecoding() {
		return
	}
	p.indexByKey = new(sync.Map)
	p.generationCount = 0
	for index, entry := range p.entries {
		p.generationCount += uint64(len(entry.Generations))
		for generation := range entry.Generations {
			p.indexKeys(index, &entry.Generations[generation])
		}
	}
}

func (p *Participants) indexKeys(index int, keys *ParticipantKeys) {
	for _, key := range keys.ListKeys() {
		p.indexByKey.Store(key, index)
	}
}

// ListEntries returns the participants. The caller must not modify the list.
func (p *Participants) ListEntries() []*Participant {
	if p == nil {
		return nil
	}
	return p.entries
}

// CountGenerations returns the number of sets of keys that all participants have had. It grows whenever one gains keys.
func (p *Participants) CountGenerations() uint64 {
	if p == nil {
		return 0
	}
	return p.generationCount
}

// WithApplicants returns the successor that also has applicants. A list has at most one successor.
func (p *Participants) WithApplicants(applicants []Applicant) *Participants {
	next := &Participants{entries: slices.Clone(p.ListEntries()), indexByKey: new(sync.Map)}
	next.generationCount = p.CountGenerations() + uint64(len(applicants))
	if p != nil {
		next.indexByKey = p.indexByKey
	}
	for _, applicant := range applicants {
		next.indexKeys(len(next.entries), &applicant.Keys)
		next.entries = append(next.entries, &Participant{Name: applicant.Name, Generations: []ParticipantKeys{applicant.Keys}})
	}
	return next
}

// WithEntry returns the successor that has entry at index.
func (p *Participants) WithEntry(index int, entry *Participant) *Participants {
	next := &Participants{entries: slices.Clone(p.entries), indexByKey: p.indexByKey}
	next.generationCount = p.generationCount + uint64(len(entry.Generations)-len(p.entries[index].Generations))
	next.entries[index] = entry
	next.indexKeys(index, entry.GetLatestKeys())
	return next
}

// HasHadKey reports whether key is, or was, a key of a participant. It is exact for a list that has no successor.
func (p *Participants) HasHadKey(key signing.PublicKey) bool {
	if p == nil {
		return false
	}
	_, exists := p.indexByKey.Load(key)
	return exists
}

// IsRemoved reports whether key, of any generation, belongs to a removed participant.
func (p *Participants) IsRemoved(key signing.PublicKey) bool {
	if p == nil {
		return false
	}
	index, exists := p.indexByKey.Load(key)
	return exists && index.(int) < len(p.entries) && p.entries[index.(int)].Status == ParticipantRemoved
}

// FindKey returns the number of the client or gateway key publicKey, if that is in force.
func (p *Participants) FindKey(publicKey signing.PublicKey) (key KeyID, isInForce bool) {
	if p == nil {
		return 0, false
	}
	index, exists := p.indexByKey.Load(publicKey)
	if !exists {
		return 0, false
	}
	for slot := range KeysPerParticipant {
		key = GetParticipantKey(index.(int), slot)
		if p.IsKeyInForce(key, &publicKey) {
			return key, true
		}
	}
	return 0, false
}

// IsKeyInForce reports whether publicKey may sign as key, which is a participant's.
func (p *Participants) IsKeyInForce(key KeyID, publicKey *signing.PublicKey) bool {
	index, slot := key.LocateParticipant()
	entries := p.ListEntries()
	return index < len(entries) && entries[index].Status == ParticipantActive && entries[index].GetLatestKeys().Clients[slot] == *publicKey
}

// GetParticipantKey returns the number of ParticipantKeys.Clients[slot] of the participant at index.
func GetParticipantKey(index, slot int) KeyID {
	return FirstParticipantKey + KeyID(KeysPerParticipant*index+slot)
}

// LocateParticipant is the inverse of GetParticipantKey.
func (k KeyID) LocateParticipant() (index, slot int) {
	offset := int(k - FirstParticipantKey)
	return offset / KeysPerParticipant, offset % KeysPerParticipant
}

// GetFirstParticipant returns the member number of the participant at index 0. Participants of genesis directly
// follow the replicas, and such a cluster admits no further replica.
func (c *Committee) GetFirstParticipant() MemberID {
	if len(c.GenesisParticipants) > 0 {
		return MemberID(c.MemberCount())
	}
	return MaxReplicas
}

// IsParticipant reports whether member is in the range of participants. It need not exist.
func (c *Committee) IsParticipant(member MemberID) bool { return member >= c.GetFirstParticipant() }

// GetParticipantIndex returns the index in Participants of member, which is a participant.
func (c *Committee) GetParticipantIndex(member MemberID) int {
	return int(member - c.GetFirstParticipant())
}

// GetKeyOwner returns the member of key, which is a participant's or one of ClientKeys.
func (c *Committee) GetKeyOwner(key KeyID) MemberID {
	if !key.IsParticipant() {
		return c.ClientKeys[key].Member
	}
	index, _ := key.LocateParticipant()
	return c.GetFirstParticipant() + MemberID(index)
}

// ListMemberKeys returns the past and present keys of member, in ascending order.
func (c *Committee) ListMemberKeys(member MemberID) (keys []KeyID) {
	if c.IsParticipant(member) {
		index := c.GetParticipantIndex(member)
		return []KeyID{GetParticipantKey(index, 0), GetParticipantKey(index, 1)}
	}
	for id, key := range c.ClientKeys {
		if key.Member == member {
			keys = append(keys, KeyID(id))
		}
	}
	return keys
}

// IsKeyRetired reports whether an epoch has retired key. Only execution knows that of a participant's key.
func (c *Committee) IsKeyRetired(key KeyID) bool {
	return !key.IsParticipant() && c.ClientKeys[key].IsRetired
}

// QuotaCount returns the length of an array that GetQuotaIndex indexes.
func (c *Committee) QuotaCount() int { return c.MemberCount() + 1 }

// GetQuotaIndex returns the quota towards which the requests of key count in ordering. Each member with a replica has
// its own. All participants share one, so that any number of them displaces no more than one member does.
func (c *Committee) GetQuotaIndex(key KeyID) int {
	if key.IsParticipant() {
		return c.MemberCount()
	}
	return int(c.ClientKeys[key].Member)
}

// checkKey checks what ordering knows of key.
func (c *Committee) checkKey(key KeyID) error {
	if !key.IsParticipant() {
		if int(key) >= len(c.ClientKeys) || c.ClientKeys[key].IsRetired {
			return fmt.Errorf("client key %d is retired or not among the %d keys", key, len(c.ClientKeys))
		}
		return nil
	}
	if index, _ := key.LocateParticipant(); c.Version < Version5 || index >= MaxParticipants {
		return fmt.Errorf("client key %d is that of participant %d, which protocol version %d cannot have", key, index, c.Version)
	}
	return nil
}

// newRequestCheck returns the check of the signature of request on statement. checkKey has accepted its key.
func (c *Committee) newRequestCheck(request *Request, statement signing.Digest) signing.Check {
	if request.Key.IsParticipant() {
		return signing.Check{Key: *request.PublicKey, Digest: statement, Signature: request.Signature, IsKeyUnlisted: true}
	}
	return signing.Check{Key: c.ClientKeys[request.Key].PublicKey, Digest: statement, Signature: request.Signature}
}

// hasSameSigner reports whether other names the key of r, and for a participant also its public key.
func (r *Request) hasSameSigner(other *Request) bool {
	return r.Key == other.Key && (!r.Key.IsParticipant() || *r.PublicKey == *other.PublicKey)
}

// codePublicKey codes the PublicKey of a participant's request.
func (r *Request) codePublicKey(c *Codec) {
	if c.decoding {
		r.PublicKey = new(signing.PublicKey)
	}
	c.Fixed(r.PublicKey[:])
}

// getHeaderSize returns the encoded size of the fields before the content of Payload.
func (r *Request) getHeaderSize() int {
	if r.Key.IsParticipant() {
		return requestHeaderSize + len(signing.PublicKey{})
	}
	return requestHeaderSize
}
