package envelope

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/payment"
)

// LatestGeneration asks ClusterDirectory.FindParticipant for an entry whose last keys may be used for sealing.
const LatestGeneration = -1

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
	publicKey := entry.Generations[number.GetGeneration()].Clients[slot]
	return ListedKey{Number: number, Member: d.GetEpochs().Latest().GetKeyOwner(id), PublicKey: publicKey}, true, nil
}

// FindHolder implements KeyDirectory. No epoch tells of a participant's removal, so every participant may have left.
func (d *ClusterDirectory) FindHolder(number payment.KeyNumber) (holder KeyHolder, exists bool, _ error) {
	id := protocol.KeyID(number.GetKeyID())
	if !id.IsParticipant() {
		return d.EpochDirectory.FindHolder(number)
	}
	return KeyHolder{Member: d.GetEpochs().Latest().GetKeyOwner(id), MayHaveLeft: true}, true, nil
}

// FindGatewayKey implements KeyDirectory.
func (d *ClusterDirectory) FindGatewayKey(member protocol.MemberID) (number payment.KeyNumber, exists bool, _ error) {
	committee := d.GetEpochs().Latest()
	if !committee.IsParticipant(member) {
		return d.EpochDirectory.FindGatewayKey(member)
	}
	index := committee.GetParticipantIndex(member)
	entry, err := d.FindParticipant(index, LatestGeneration)
	if entry == nil {
		return 0, false, err
	}
	return getGatewayKeyNumber(index, len(entry.Generations)-1), true, nil
}
