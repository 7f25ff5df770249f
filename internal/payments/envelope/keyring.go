package envelope

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"sync"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Config says where a Keyring finds keys. Its functions must be safe for concurrent use.
type Config struct {
	ClusterID protocol.Hash
	Member    protocol.MemberID
	Keys      KeyDirectory
	// FindPrivateKey returns the private half of publicKey if one of the member's key files holds it, and otherwise nil.
	// It fails if a file holds the key but cannot be loaded now.
	FindPrivateKey func(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error)
	// QueryLedger returns the ledger's response to query, or an error within a bounded time.
	QueryLedger func(query []byte) ([]byte, error)
}

// keyPair holds the keys that an envelope names.
type keyPair struct{ sender, recipient payment.KeyNumber }

// Keyring seals and opens the envelopes of one member. It loads a secret when an envelope first needs it. It is safe for
// concurrent use.
type Keyring struct {
	config  Config
	secrets secretStore
	// pairKeys maps a keyPair to its *pairKey.
	pairKeys sync.Map
}

// NewKeyring reads no file and sends no query.
func NewKeyring(config Config) *Keyring {
	k := &Keyring{config: config}
	k.secrets.config = &k.config
	k.secrets.failedSearches = map[payment.KeyNumber]failedSearch{}
	return k
}

// AppendSealed appends a decoded transfer that satisfies NeedsEnvelope, with an envelope from the member's latest gateway
// key to that of recipient. If there is no such member, only the sender can open the envelope.
func (k *Keyring) AppendSealed(buffer []byte, transfer *payment.Fields, recipient protocol.MemberID) ([]byte, error) {
	pair, err := k.findLatestPair(recipient)
	if err != nil {
		return buffer, err
	}
	shared, err := k.findPairKey(pair)
	if err != nil {
		return buffer, err
	}
	if shared == nil {
		return buffer, fmt.Errorf("gateway.key does not hold key %d of member %d", pair.sender, k.config.Member)
	}
	var salt [payment.EnvelopeSaltSize]byte
	rand.Read(salt[:])
	start := len(buffer)
	buffer = transfer.AppendEnvelopeHeader(buffer, pair.sender, pair.recipient, salt)
	header := payment.GetEnvelopeHeader(buffer[start:], 0)
	key := shared.derivePaymentKey(header)
	plaintextOffset := len(buffer)
	return key.sealPlaintext(transfer.AppendPlaintext(buffer), header, plaintextOffset), nil
}

func (k *Keyring) findLatestPair(recipient protocol.MemberID) (keyPair, error) {
	senderKey, _, err := k.config.Keys.FindGatewayKey(k.config.Member)
	if err != nil {
		return keyPair{}, err
	}
	recipientKey, exists, err := k.config.Keys.FindGatewayKey(recipient)
	if !exists {
		recipientKey = senderKey
	}
	return keyPair{senderKey, recipientKey}, err
}

// OpenEnvelope implements payment.Opener.
func (k *Keyring) OpenEnvelope(data []byte, instruction *payment.Instruction) error {
	key, exists, err := k.FindPaymentKey(data, instruction)
	if !exists {
		return err
	}
	return key.OpenEnvelope(data, instruction)
}

// FindPaymentKey returns the key of the envelope of instruction, which was decoded from data, if that is sealed and the
// member has one of its keys.
func (k *Keyring) FindPaymentKey(data []byte, instruction *payment.Instruction) (key PaymentKey, exists bool, _ error) {
	if instruction.Envelope.State != payment.EnvelopeSealed {
		return key, false, nil
	}
	shared, err := k.findPairKey(keyPair{instruction.Envelope.SenderKey, instruction.Envelope.RecipientKey})
	if shared == nil {
		return key, false, err
	}
	return shared.derivePaymentKey(getHeader(data, instruction)), true, nil
}

// findPairKey returns nil if a key of pair does not exist, or if the member has the secret of neither.
func (k *Keyring) findPairKey(pair keyPair) (*pairKey, error) {
	if cached, exists := k.pairKeys.Load(pair); exists {
		return cached.(*pairKey), nil
	}
	var keys [2]ListedKey
	for index, number := range [...]payment.KeyNumber{pair.sender, pair.recipient} {
		listed, exists, err := k.config.Keys.FindKey(number)
		if !exists {
			return nil, err
		}
		keys[index] = listed
	}
	// The member's own key comes first, because the search for a former member's costs a query.
	ownIndex := 0
	if keys[0].Member != k.config.Member {
		ownIndex = 1
	}
	for _, index := range [...]int{ownIndex, 1 - ownIndex} {
		secret, err := k.secrets.findSecret(&keys[index])
		if err != nil {
			return nil, err
		}
		if secret != nil {
			derived := derivePairKey(k.config.ClusterID, &keys[0], &keys[1], &keys[1-index], secret)
			k.pairKeys.Store(pair, derived)
			return derived, nil
		}
	}
	return nil, nil
}
