package protocol

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol/signing"
)

// Role says what a member's replica does in an epoch.
type Role uint8

// Roles. The values are part of the header format.
const (
	// RoleRetired is final. The member keeps its ID, and none of its keys counts.
	RoleRetired Role = iota
	// RoleObserver follows the chain and counts in no quorum.
	RoleObserver
	RoleVoter
)

func (r Role) String() string {
	return map[Role]string{RoleRetired: "retired", RoleObserver: "observer", RoleVoter: "voter"}[r]
}

// maxMemberTextSize holds a host name with a port.
const maxMemberTextSize = 260

// Member is one member's entry in a configuration.
type Member struct {
	Role       Role
	ReplicaKey signing.PublicKey
	// These are empty while those of the cluster file apply.
	Name, PeerAddress, ClientAddress string
}

// Code implements Codable.
func (m *Member) Code(c *Codec) {
	Uint8(c, &m.Role)
	c.Fixed(m.ReplicaKey[:])
	for _, text := range []*string{&m.Name, &m.PeerAddress, &m.ClientAddress} {
		c.String(text, maxMemberTextSize)
	}
}

// ClientKey is a key that may sign requests for a member until it is retired.
type ClientKey struct {
	Member    MemberID
	PublicKey signing.PublicKey
	IsRetired bool
}

// Code implements Codable.
func (k *ClientKey) Code(c *Codec) {
	Uint16(c, &k.Member)
	c.Fixed(k.PublicKey[:])
	c.Bool(&k.IsRetired)
}

// Configuration is what the members agree on for one epoch. Both of its lists only grow from one epoch
// to the next, so a MemberID or KeyID keeps its meaning.
type Configuration struct {
	Epoch      Epoch
	Version    Version
	Members    []Member
	ClientKeys []ClientKey
	Parameters
}

// NewGenesisConfiguration returns epoch 0 with a voter for each of replicaKeys, MaxVersion and the
// default parameters.
func NewGenesisConfiguration(replicaKeys []signing.PublicKey, clientKeys []ClientKey) Configuration {
	configuration := Configuration{Version: MaxVersion, ClientKeys: clientKeys, Parameters: NewDefaultParameters(len(replicaKeys))}
	for _, key := range replicaKeys {
		configuration.Members = append(configuration.Members, Member{Role: RoleVoter, ReplicaKey: key})
	}
	return configuration
}

// NewSuccessor returns a copy for the next epoch, which the caller may modify.
func (g *Configuration) NewSuccessor() Configuration {
	next := *g
	next.Epoch, next.Members, next.ClientKeys = g.Epoch+1, slices.Clone(g.Members), slices.Clone(g.ClientKeys)
	return next
}

// Code implements Codable.
func (g *Configuration) Code(c *Codec) {
	Uint32(c, &g.Epoch)
	Uint8(c, &g.Version)
	List(c, &g.Members, MaxReplicas)
	List(c, &g.ClientKeys, MaxClientKeys)
	g.Parameters.Code(c)
}

// Digest returns the hash that approvals of the configuration sign.
func (g *Configuration) Digest() Hash { return sha256.Sum256(Encode(g)) }

// MemberCount returns the number of members, past and present: the length of an array indexed by MemberID.
func (g *Configuration) MemberCount() int { return len(g.Members) }

// IsVoter reports whether member counts in quorums.
func (g *Configuration) IsVoter(member MemberID) bool {
	return int(member) < len(g.Members) && g.Members[member].Role == RoleVoter
}

// IsActive reports whether member is a voter or an observer.
func (g *Configuration) IsActive(member MemberID) bool {
	return int(member) < len(g.Members) && g.Members[member].Role != RoleRetired
}

func (g *Configuration) listMembers(isIncluded func(MemberID) bool) (members []MemberID) {
	for member := range MemberID(len(g.Members)) {
		if isIncluded(member) {
			members = append(members, member)
		}
	}
	return members
}

// ValidateSuccessor checks that next may follow g.
func (g *Configuration) ValidateSuccessor(next *Configuration) error {
	switch voterCount := len(next.listMembers(next.IsVoter)); {
	case next.Epoch != g.Epoch+1 || next.Version < max(g.Version, Version2):
		return fmt.Errorf("epoch %d of version %d cannot follow epoch %d of version %d", next.Epoch, next.Version, g.Epoch, g.Version)
	case len(next.Members) < len(g.Members) || len(next.Members) > MaxReplicas:
		return fmt.Errorf("member count is %d, expected %d to %d", len(next.Members), len(g.Members), MaxReplicas)
	case len(next.ClientKeys) < len(g.ClientKeys) || len(next.ClientKeys) > MaxClientKeys:
		return fmt.Errorf("client key count is %d, expected %d to %d", len(next.ClientKeys), len(g.ClientKeys), MaxClientKeys)
	case voterCount < MinReplicas:
		return fmt.Errorf("voter count is %d, expected at least %d", voterCount, MinReplicas)
	}
	repeats := g.newRepeatCheck(next)
	for index, member := range next.Members {
		id := MemberID(index)
		isNewObserver := index >= len(g.Members) && member.Role == RoleObserver
		if member.Role > RoleVoter || next.IsActive(id) && !g.IsActive(id) && !isNewObserver {
			return fmt.Errorf("member %d has role %d, but a new member starts as an observer and a retired one stays retired", id, member.Role)
		}
		if repeats.isRepeated(&member.ReplicaKey) {
			return fmt.Errorf("replica key of member %d is not unique", id)
		}
	}
	for index := range next.ClientKeys {
		key := &next.ClientKeys[index]
		if index < len(g.ClientKeys) {
			if previous := &g.ClientKeys[index]; key.Member != previous.Member || !signing.IsEqualKey(&key.PublicKey, &previous.PublicKey) ||
				previous.IsRetired && !key.IsRetired {
				return fmt.Errorf("client key %d changes, but a key can only be retired", index)
			}
		}
		if repeats.isRepeated(&key.PublicKey) || int(key.Member) >= len(next.Members) || !key.IsRetired && !next.IsActive(key.Member) {
			return fmt.Errorf("client key %d is not unique, or its member %d is not active", index, key.Member)
		}
	}
	return next.Validate()
}

// repeatCheck finds a key that occurs twice in a successor. The keys of its predecessor are unique, and execution
// validates every proposal, so it tracks only the few keys that the successor adds.
type repeatCheck struct {
	isSeen      map[signing.PublicKey]bool
	isFirstByte [256]bool
}

func (g *Configuration) newRepeatCheck(next *Configuration) *repeatCheck {
	c := &repeatCheck{isSeen: map[signing.PublicKey]bool{}}
	for index, member := range next.Members {
		if index >= len(g.Members) || member.ReplicaKey != g.Members[index].ReplicaKey {
			c.isSeen[member.ReplicaKey], c.isFirstByte[member.ReplicaKey[0]] = false, true
		}
	}
	for _, key := range next.ClientKeys[len(g.ClientKeys):] {
		c.isSeen[key.PublicKey], c.isFirstByte[key.PublicKey[0]] = false, true
	}
	return c
}

// isRepeated reports whether it has been given key before.
func (c *repeatCheck) isRepeated(key *signing.PublicKey) bool {
	if !c.isFirstByte[key[0]] {
		return false
	}
	wasSeen, isNew := c.isSeen[*key]
	if isNew {
		c.isSeen[*key] = true
	}
	return wasSeen
}
