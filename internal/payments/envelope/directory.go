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
	// IsOfFormerMember means that Member has left the cluster.
	IsOfFormerMember bool
}

// KeyDirectory finds the public keys of envelopes. It is safe for concurrent use, and its methods return within a bounded time.
type KeyDirectory interface {
	// FindKey covers every block whose envelopes are opened.
	FindKey(number payment.KeyNumber) (key ListedKey, exists bool, _ error)
	// FindGatewayKey returns the latest gateway key of member. That of a suspended or former member is retired.
	FindGatewayKey(member protocol.MemberID) (number payment.KeyNumber, exists bool, _ error)
}

// EpochDirectory is the KeyDirectory of the members that have a replica.
type EpochDirectory struct {
	GetEpochs func() *protocol.Epochs
	latest    atomic.Pointer[gatewayKeyList]
}

// gatewayKeyList holds the latest gateway key of each member of committee.
type gatewayKeyList struct {
	committee *protocol.Committee
	numbers   []payment.KeyNumber
}

// FindKey implements KeyDirectory.
func (d *EpochDirectory) FindKey(number payment.KeyNumber) (key ListedKey, exists bool, _ error) {
	committee := d.GetEpochs().Latest()
	if int(number) >= len(committee.ClientKeys) {
		return key, false, nil
	}
	listed := committee.ClientKeys[number]
	return ListedKey{Number: number, Member: listed.Member, PublicKey: listed.PublicKey, IsOfFormerMember: !committee.IsActive(listed.Member)}, true, nil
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
