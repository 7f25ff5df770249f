package envelope

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/payment"
)

const (
	// groupSize is the number of consecutive participants that a ParticipantCache reads at once.
	groupSize        = 64
	groupReadTimeout = 10 * time.Second
)

// getGatewayKeyNumber returns the number of the gateway key in Generations[generation] of the participant at index.
func getGatewayKeyNumber(index, generation int) payment.KeyNumber {
	return payment.NewKeyNumber(int(protocol.GetParticipantKey(index, protocol.GatewayKeySlot)), generation)
}

// FindParticipantKeyNumber returns the number of publicKey if that has been a gateway key of entry, the participant at index.
func FindParticipantKeyNumber(index int, entry *protocol.Participant, publicKey signing.PublicKey) (_ payment.KeyNumber, exists bool) {
	for generation, keys := range entry.Generations {
		if keys.Clients[protocol.GatewayKeySlot] == publicKey {
			return getGatewayKeyNumber(index, generation), true
		}
	}
	return 0, false
}

// ClusterDirectory is the KeyDirectory of all members.
type ClusterDirectory struct {
	EpochDirectory
	// FindParticipant returns nil unless the participant at index exists and has had that generation of keys.
	FindParticipant func(index, generation int) (*protocol.Participant, error)
}

// FindKey implements KeyDirectory.
func (d *ClusterDirectory) FindKey(number payment.KeyNumber) (key ListedKey, exists bool, _ error) {
	id := protocol.KeyID(number.GetKeyID())
	if !id.IsParticipant() {
		return d.EpochDirectory.FindKey(number)
	}
	index, slot := id.LocateParticipant()
	entry, err := d.FindParticipant(index, number.GetGeneration())
	if entry == nil {
		return key, false, err
	}
	return ListedKey{
		Number: number, Member: d.GetEpochs().Latest().GetKeyOwner(id), PublicKey: entry.Generations[number.GetGeneration()].Clients[slot],
		IsOfFormerMember: entry.Status == protocol.ParticipantRemoved,
	}, true, nil
}

// FindGatewayKey implements KeyDirectory.
func (d *ClusterDirectory) FindGatewayKey(member protocol.MemberID) (number payment.KeyNumber, exists bool, _ error) {
	committee := d.GetEpochs().Latest()
	if !committee.IsParticipant(member) {
		return d.EpochDirectory.FindGatewayKey(member)
	}
	index := committee.GetParticipantIndex(member)
	entry, err := d.FindParticipant(index, 0)
	if entry == nil {
		return 0, false, err
	}
	return getGatewayKeyNumber(index, len(entry.Generations)-1), true, nil
}

// ParticipantCache reads the keys of participants from the replicas when it first needs them. It is safe for concurrent use.
type ParticipantCache struct {
	reader *query.Reader
	groups [protocol.MaxParticipants/groupSize + 1]groupSlot
}

type groupSlot struct {
	// loading is held during a read.
	loading sync.Mutex
	group   atomic.Pointer[participantGroup]
}

// participantGroup is immutable.
type participantGroup struct {
	entries []*protocol.Participant
	// confirmedSequence is a block whose envelopes name no later key than entries has.
	confirmedSequence protocol.Sequence
}

// NewParticipantCache returns a cache that covers the blocks which reader has read.
func NewParticipantCache(reader *query.Reader) *ParticipantCache {
	return &ParticipantCache{reader: reader}
}

// NewDirectory returns a directory whose gateway keys of participants may be stale until InvalidateKeys.
func (c *ParticipantCache) NewDirectory() *ClusterDirectory {
	return &ClusterDirectory{EpochDirectory: EpochDirectory{GetEpochs: c.reader.GetEpochs}, FindParticipant: c.findParticipant}
}

// InvalidateKeys makes later calls read the participants again. It waits for the reads in progress.
func (c *ParticipantCache) InvalidateKeys() {
	for index := range c.groups {
		slot := &c.groups[index]
		slot.loading.Lock()
		slot.group.Store(nil)
		slot.loading.Unlock()
	}
}

func (c *ParticipantCache) findParticipant(index, generation int) (*protocol.Participant, error) {
	if index >= protocol.MaxParticipants {
		return nil, nil
	}
	slot, offset := &c.groups[index/groupSize], index%groupSize
	if entry := slot.group.Load().findEntry(offset, generation); entry != nil {
		return entry, nil
	}
	slot.loading.Lock()
	defer slot.loading.Unlock()
	// A rejected payment may name any key, so a miss costs a query only once the reader has read later blocks.
	group := slot.group.Load()
	if group == nil || group.findEntry(offset, generation) == nil && group.confirmedSequence < c.reader.GetConfirmedSequence() {
		var err error
		if group, err = c.readGroup(index - offset); err != nil {
			return nil, err
		}
		slot.group.Store(group)
	}
	return group.findEntry(offset, generation), nil
}

// findEntry accepts a nil group.
func (g *participantGroup) findEntry(offset, generation int) *protocol.Participant {
	if g == nil || offset >= len(g.entries) || generation >= len(g.entries[offset].Generations) {
		return nil
	}
	return g.entries[offset]
}

func (c *ParticipantCache) readGroup(first int) (_ *participantGroup, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), groupReadTimeout)
	defer cancel()
	group := &participantGroup{confirmedSequence: c.reader.GetConfirmedSequence()}
	group.entries, err = c.reader.ListParticipantRange(ctx, first, groupSize)
	return group, err
}
