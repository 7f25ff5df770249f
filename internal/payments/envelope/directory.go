package envelope

import (
	"sync/atomic"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/payment"
)

// ListedKey is a client key that the cluster has or has had.
type ListedKey struct {
	Number    payment.KeyNumber
	Member    protocol.MemberID
	PublicKey signing.PublicKey
}

// KeyHolder is the member that a key number belongs to.
type KeyHolder struct {
	Member protocol.MemberID
	// MayHaveLeft is false if Member is known to be in the cluster, so that no other member can have a handover of its keys.
	MayHaveLeft bool
}

// KeyDirectory finds the public keys of envelopes. It is safe for concurrent use, and its methods return within a bounded time.
type KeyDirectory interface {
	// FindKey covers every block whose envelopes are opened.
	FindKey(number payment.KeyNumber) (key ListedKey, exists bool, _ error)
	// FindHolder is FindKey that reads no participant, and so may also succeed for a number that no key has.
	FindHolder(number payment.KeyNumber) (holder KeyHolder, exists bool, _ error)
	// FindGatewayKey returns the latest gateway key of member. That of a suspended or former member is retired.
	FindGatewayKey(member protocol.MemberID) (number payment.KeyNumber, exists bool, _ error)
}

// EpochDirectory is the KeyDirectory of the members that have a replica.
type EpochDirectory struct {
	GetEpochs func() *protocol.Epochs
	// RefreshEpochs, if set, makes GetEpochs cover every block whose envelopes are opened.
	RefreshEpochs func() error
	latest        atomic.Pointer[gatewayKeyList]
}

// gatewayKeyList holds the latest gateway key of each member of committee.
type gatewayKeyList struct {
	committee *protocol.Committee
	numbers   []payment.KeyNumber
}

// FindKey implements KeyDirectory.
func (d *EpochDirectory) FindKey(number payment.KeyNumber) (key ListedKey, exists bool, _ error) {
	if int(number) >= len(d.GetEpochs().Latest().ClientKeys) && d.RefreshEpochs != nil {
		if err := d.RefreshEpochs(); err != nil {
			return key, false, err
		}
	}
	committee := d.GetEpochs().Latest()
	if int(number) >= len(committee.ClientKeys) {
		return key, false, nil
	}
	listed := committee.ClientKeys[number]
	return ListedKey{Number: number, Member: listed.Member, PublicKey: listed.PublicKey}, true, nil
}

// FindHolder implements KeyDirectory.
func (d *EpochDirectory) FindHolder(number payment.KeyNumber) (holder KeyHolder, exists bool, _ error) {
	key, exists, err := d.FindKey(number)
	if !exists {
		return holder, false, err
	}
	return KeyHolder{Member: key.Member, MayHaveLeft: !d.GetEpochs().Latest().IsActive(key.Member)}, true, nil
}

// FindGatewayKey implements KeyDirectory.
func (d *EpochDirectory) FindGatewayKey(member protocol.MemberID) (number payment.KeyNumber, exists bool, _ error) {
	committee := d.GetEpochs().Latest()
	list := d.latest.Load()
	if list == nil || list.committee != committee {
		list = &gatewayKeyList{committee: committee, numbers: make([]payment.KeyNumber, committee.MemberCount())}
		// A member gains its client key and then its gateway key.
		for index, listed := range committee.ClientKeys {
			list.numbers[listed.Member] = payment.KeyNumber(index)
		}
		d.latest.Store(list)
	}
	if int(member) >= len(list.numbers) {
		return 0, false, nil
	}
	return list.numbers[member], true, nil
}
