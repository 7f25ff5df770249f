package envelope

import (
	"cmp"
	"crypto/ecdh"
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
	// It fails if the key may be in a file that cannot be read now.
	FindPrivateKey func(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error)
	// QueryLedger returns the ledger's response to query, which may be stale, or an error within a bounded time.
	QueryLedger func(query []byte) ([]byte, error)
	// OrderBarrier makes QueryLedger and Keys reflect every block that was saved before the call. It is nil if they always do.
	OrderBarrier func() error
	// OpensOnlyOwnPayments means that an envelope without a key of Member is that of an inherited payment, for which a missing
	// handover is worth OrderBarrier.
	OpensOnlyOwnPayments bool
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
	shared, _, err := k.findPairKey(pair)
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

// OpenEnvelope implements payment.Opener. Only the envelope of other members stays payment.EnvelopeSealed. One that names a key
// which the member has lost becomes payment.EnvelopeUnreadable.
func (k *Keyring) OpenEnvelope(data []byte, instruction *payment.Instruction) error {
	if instruction.Envelope.State != payment.EnvelopeSealed {
		return nil
	}
	shared, isOwn, err := k.findPairKey(keyPair{instruction.Envelope.SenderKey, instruction.Envelope.RecipientKey})
	if shared != nil {
		key := shared.derivePaymentKey(getHeader(data, instruction))
		return key.OpenEnvelope(data, instruction)
	}
	if isOwn && err == nil {
		instruction.SetPlaintext(nil)
	}
	return err
}

// FindPaymentKey returns the key of the envelope of instruction, which was decoded from data, if that is sealed and the
// member has one of its keys.
func (k *Keyring) FindPaymentKey(data []byte, instruction *payment.Instruction) (key PaymentKey, exists bool, _ error) {
	if instruction.Envelope.State != payment.EnvelopeSealed {
		return key, false, nil
	}
	shared, _, err := k.findPairKey(keyPair{instruction.Envelope.SenderKey, instruction.Envelope.RecipientKey})
	if shared == nil {
		return key, false, err
	}
	return shared.derivePaymentKey(getHeader(data, instruction)), true, nil
}

// findPairKey returns nil if a key of pair does not exist, or if the member has the secret of neither. isOwn then reports
// whether one of them belongs to the member.
func (k *Keyring) findPairKey(pair keyPair) (_ *pairKey, isOwn bool, searchError error) {
	if cached, exists := k.pairKeys.Load(pair); exists {
		return cached.(*pairKey), true, nil
	}
	numbers := [...]payment.KeyNumber{pair.sender, pair.recipient}
	// The member's own keys come first, because the search for another member's costs a query.
	for _, searchesOwnKey := range [...]bool{true, false} {
		for index, number := range numbers {
			holder, exists, err := k.config.Keys.FindHolder(number)
			if err != nil {
				return nil, isOwn, err
			}
			if !exists || searchesOwnKey != (holder.Member == k.config.Member) {
				continue
			}
			isOwn = isOwn || searchesOwnKey
			secret, err := k.secrets.findSecret(number, holder)
			if secret != nil {
				shared, err := k.addPairKey(pair, secret, 1-index)
				return shared, true, err
			}
			searchError = cmp.Or(searchError, err)
		}
	}
	return nil, isOwn, searchError
}

// addPairKey returns nil if a key of pair does not exist. peerIndex is 0 if secret is the recipient's, and 1 if it is the sender's.
func (k *Keyring) addPairKey(pair keyPair, secret *ecdh.PrivateKey, peerIndex int) (*pairKey, error) {
	var keys [2]ListedKey
	for index, number := range [...]payment.KeyNumber{pair.sender, pair.recipient} {
		listed, exists, err := k.secrets.findListedKey(number)
		if !exists {
			return nil, err
		}
		keys[index] = listed
	}
	derived := derivePairKey(k.config.ClusterID, &keys[0], &keys[1], &keys[peerIndex], secret)
	k.pairKeys.Store(pair, derived)
	return derived, nil
}
