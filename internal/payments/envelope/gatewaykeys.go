package envelope

import (
	"crypto/ed25519"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/payment"
)

// GatewayKeys holds every gateway key that one member has had, the oldest first.
type GatewayKeys []ListedKey

// ListGatewayKeys returns the keys of member. entry is nil unless that is a participant.
func ListGatewayKeys(committee *protocol.Committee, member protocol.MemberID, entry *protocol.Participant) (keys GatewayKeys) {
	if entry != nil {
		for generation, listed := range entry.Generations {
			number := getGatewayKeyNumber(committee.GetParticipantIndex(member), generation)
			keys = append(keys, ListedKey{Number: number, Member: member, PublicKey: listed.Clients[protocol.GatewayKeySlot]})
		}
		return keys
	}
	// A member gains its client key and then its gateway key.
	for index, id := range committee.ListMemberKeys(member) {
		if index%2 == 1 {
			keys = append(keys, ListedKey{Number: payment.KeyNumber(id), Member: member, PublicKey: committee.ClientKeys[id].PublicKey})
		}
	}
	return keys
}

// FindIndex returns the index of the public half of key, or -1.
func (keys GatewayKeys) FindIndex(key ed25519.PrivateKey) int {
	publicKey := signing.PublicKey(key.Public().(ed25519.PublicKey))
	return slices.IndexFunc(keys, func(listed ListedKey) bool { return listed.PublicKey == publicKey })
}

// IsHandedOver reports whether one of handovers discloses the secret of earlier to the holder of current. The ledger stores
// any bytes as a secret, so the key numbers of a handover prove nothing.
func IsHandedOver(clusterID protocol.Hash, handovers []payment.KeyHandover, earlier *ListedKey, current NumberedKey) bool {
	recipient := deriveSecret(current.Key)
	return slices.ContainsFunc(handovers, func(handover payment.KeyHandover) bool {
		return handover.Key == earlier.Number && handover.RecipientKey == current.Number && openHandover(clusterID, &handover, earlier, recipient) != nil
	})
}

// QueryHandovers returns the result of payment.AppendQueryHandovers, which it passes to queryLedger.
func QueryHandovers(queryLedger func(query []byte) ([]byte, error)) ([]payment.KeyHandover, error) {
	response, err := queryLedger(payment.AppendQueryHandovers(nil))
	if err != nil {
		return nil, err
	}
	return payment.DecodeHandovers(response)
}
