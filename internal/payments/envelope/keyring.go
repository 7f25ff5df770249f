package envelope

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// reloadInterval is the time between two searches for a secret that is missing.
const reloadInterval = time.Second

// Config says where a Keyring finds keys. Its functions must be safe for concurrent use.
type Config struct {
	Member protocol.MemberID
	// GetEpochs covers every block whose envelopes are opened.
	GetEpochs func() *protocol.Epochs
	// FindKey returns the private key of publicKey, or nil.
	FindKey func(publicKey [ed25519.PublicKeySize]byte) ed25519.PrivateKey
	// QueryLedger returns the ledger's response to query, or an error within a bounded time.
	QueryLedger func(query []byte) ([]byte, error)
}

// Keyring seals and opens the envelopes of one member. It loads a secret when an envelope first needs it: from the
// member's key files, or from a handover in the ledger. It is safe for concurrent use.
type Keyring struct {
	config Config
	// pairKeys maps a keyPair to its *pairKey, and secrets the uint16 number of a client key to its *ecdh.PrivateKey.
	pairKeys, secrets sync.Map

	// mutex guards the description of the latest loadSecrets.
	mutex        sync.Mutex
	loadTime     time.Time
	loadKeyCount int
	loadError    error
}

// NewKeyring reads the member's key files, and sends no query.
func NewKeyring(config Config) *Keyring {
	k := &Keyring{config: config}
	k.loadKeyFiles(config.GetEpochs().Latest())
	return k
}

// AppendSealed appends a decoded transfer that satisfies NeedsEnvelope, with an envelope from senderKey to recipientKey.
func (k *Keyring) AppendSealed(buffer []byte, transfer *payment.Fields, senderKey, recipientKey protocol.KeyID) ([]byte, error) {
	pair := keyPair{uint16(senderKey), uint16(recipientKey)}
	shared, err := k.findPairKey(pair)
	if err != nil {
		return buffer, err
	}
	if shared == nil {
		return buffer, fmt.Errorf("gateway.key does not hold key %d of member %d", senderKey, k.config.Member)
	}
	var salt [payment.EnvelopeSaltSize]byte
	rand.Read(salt[:])
	headerOffset := len(buffer)
	buffer = transfer.AppendEnvelopeHeader(buffer, pair.sender, pair.recipient, salt)
	key := shared.derivePaymentKey(buffer[headerOffset:])
	return key.seal(transfer.AppendPlaintext(buffer), headerOffset, len(buffer)), nil
}

// OpenEnvelope implements payment.Opener.
func (k *Keyring) OpenEnvelope(data []byte, instruction *payment.Instruction) error {
	if instruction.Envelope.State != payment.EnvelopeSealed {
		return nil
	}
	key, exists, err := k.FindPaymentKey(data, instruction)
	if exists {
		return key.OpenEnvelope(data, instruction)
	}
	if k.getSecret(instruction.Envelope.RecipientKey) != nil {
		instruction.SetPlaintext(nil) // The sender's key does not exist.
	}
	return err
}

// FindPaymentKey returns the key of the sealed envelope of instruction, which was decoded from data, if the member has it.
func (k *Keyring) FindPaymentKey(data []byte, instruction *payment.Instruction) (key PaymentKey, exists bool, _ error) {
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
	committee := k.config.GetEpochs().Latest()
	if int(max(pair.sender, pair.recipient)) >= len(committee.ClientKeys) {
		return nil, nil
	}
	var err error
	hasSecret := k.getSecret(pair.sender) != nil || k.getSecret(pair.recipient) != nil
	if !hasSecret && (k.mayHoldKey(committee, pair.sender) || k.mayHoldKey(committee, pair.recipient)) {
		err = k.loadSecrets(committee, pair)
	}
	for _, keys := range [...][2]uint16{{pair.sender, pair.recipient}, {pair.recipient, pair.sender}} {
		if secret := k.getSecret(keys[0]); secret != nil {
			derived := derivePairKey(committee, pair, secret, keys[1])
			k.pairKeys.Store(pair, derived)
			return derived, nil
		}
	}
	return nil, err
}

// mayHoldKey reports whether key belongs to the member, or to a former member, whose accounts it may own.
func (k *Keyring) mayHoldKey(committee *protocol.Committee, key uint16) bool {
	holder := committee.ClientKeys[key].Member
	return holder == k.config.Member || !committee.IsActive(holder)
}

func (k *Keyring) getSecret(key uint16) *ecdh.PrivateKey {
	stored, _ := k.secrets.Load(key)
	secret, _ := stored.(*ecdh.PrivateKey)
	return secret
}

// loadSecrets searches for a secret of pair, unless a search under the same keys has just ended.
func (k *Keyring) loadSecrets(committee *protocol.Committee, pair keyPair) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(committee.ClientKeys) <= k.loadKeyCount && time.Since(k.loadTime).Abs() < reloadInterval {
		return k.loadError
	}
	k.loadKeyFiles(committee)
	if k.getSecret(pair.sender) != nil || k.getSecret(pair.recipient) != nil {
		return nil
	}
	k.loadError = k.loadHandovers(committee)
	k.loadTime = time.Now()
	k.loadKeyCount = len(committee.ClientKeys)
	return k.loadError
}

func (k *Keyring) loadKeyFiles(committee *protocol.Committee) {
	for key, listed := range committee.ClientKeys {
		if listed.Member != k.config.Member || k.getSecret(uint16(key)) != nil {
			continue
		}
		if found := k.config.FindKey(listed.PublicKey); found != nil {
			k.secrets.Store(uint16(key), deriveSecret(found))
		}
	}
}

// loadHandovers follows the chains of handovers that end at a known secret.
func (k *Keyring) loadHandovers(committee *protocol.Committee) error {
	response, err := k.config.QueryLedger(payment.AppendQueryHandovers(nil))
	if err != nil {
		return fmt.Errorf("read the member's earlier keys, which open a payment's details: %w", err)
	}
	handovers, err := payment.DecodeHandovers(response)
	for hasNewSecret := true; hasNewSecret; {
		hasNewSecret = false
		for _, handover := range handovers {
			recipient := k.getSecret(handover.RecipientKey)
			if recipient == nil || k.getSecret(handover.Key) != nil {
				continue
			}
			if secret := openHandover(committee, handover, recipient); secret != nil {
				k.secrets.Store(handover.Key, secret)
				hasNewSecret = true
			}
		}
	}
	return err
}
