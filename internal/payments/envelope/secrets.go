package envelope

import (
	"crypto/ecdh"
	"fmt"
	"math"
	"sync"
	"time"

	"mirova.example/viewsync/payment"
)

// reloadInterval is the time between two searches for a secret that is missing.
const reloadInterval = time.Second

// secretStore finds the X25519 secrets that a member holds: in its key files, and through handovers in the ledger. It is
// safe for concurrent use.
type secretStore struct {
	config *Config
	// secrets maps a payment.KeyNumber to its *ecdh.PrivateKey.
	secrets sync.Map

	// mutex guards failedSearches, and serializes the searches.
	mutex sync.Mutex
	// failedSearches holds the latest for each own key, and under anyFormerKey the latest for all other keys.
	failedSearches map[payment.KeyNumber]failedSearch
}

const anyFormerKey = math.MaxUint32

// failedSearch has not found a secret. err is nil if the member does not hold it.
type failedSearch struct {
	endTime time.Time
	err     error
}

func (s *secretStore) getSecret(key payment.KeyNumber) *ecdh.PrivateKey {
	stored, _ := s.secrets.Load(key)
	secret, _ := stored.(*ecdh.PrivateKey)
	return secret
}

// readKeyFile returns the secret of key if that is known or in a key file, and otherwise nil.
func (s *secretStore) readKeyFile(key *ListedKey) (*ecdh.PrivateKey, error) {
	if secret := s.getSecret(key.Number); secret != nil || key.Member != s.config.Member {
		return secret, nil
	}
	found, err := s.config.FindPrivateKey(key.PublicKey)
	if found == nil {
		return nil, err
	}
	secret := deriveSecret(found)
	s.secrets.Store(key.Number, secret)
	return secret, nil
}

// findSecret returns the secret of key, or nil if the member does not hold it.
func (s *secretStore) findSecret(key *ListedKey) (*ecdh.PrivateKey, error) {
	// The member may own the accounts of a former member.
	if secret := s.getSecret(key.Number); secret != nil || key.Member != s.config.Member && !key.IsOfFormerMember {
		return secret, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	searchKey := key.Number
	if key.Member != s.config.Member {
		searchKey = anyFormerKey
	}
	if secret := s.getSecret(key.Number); secret != nil {
		return secret, nil
	}
	if failed := s.failedSearches[searchKey]; time.Since(failed.endTime) < reloadInterval {
		return nil, failed.err
	}
	if secret, err := s.readKeyFile(key); secret != nil || err != nil {
		return secret, err
	}
	err := s.loadHandovers()
	if secret := s.getSecret(key.Number); secret != nil {
		return secret, nil
	}
	if err != nil {
		err = fmt.Errorf("read the member's earlier keys, which open a payment's details: %w", err)
	}
	s.failedSearches[searchKey] = failedSearch{endTime: time.Now(), err: err}
	return nil, err
}

// loadHandovers follows the chains of handovers that end at a known secret or a key file.
func (s *secretStore) loadHandovers() error {
	response, err := s.config.QueryLedger(payment.AppendQueryHandovers(nil))
	if err != nil {
		return err
	}
	handovers, err := payment.DecodeHandovers(response)
	if err != nil {
		return err
	}
	byRecipient := map[payment.KeyNumber][]*payment.KeyHandover{}
	for index := range handovers {
		handover := &handovers[index]
		byRecipient[handover.RecipientKey] = append(byRecipient[handover.RecipientKey], handover)
	}
	var knownKeys []payment.KeyNumber
	for number := range byRecipient {
		recipient, exists, err := s.config.Keys.FindKey(number)
		if err != nil {
			return err
		}
		if !exists {
			continue
		}
		secret, err := s.readKeyFile(&recipient)
		if err != nil {
			return err
		}
		if secret != nil {
			knownKeys = append(knownKeys, number)
		}
	}
	for index := 0; index < len(knownKeys); index++ {
		for _, handover := range byRecipient[knownKeys[index]] {
			isNew, err := s.applyHandover(handover)
			if err != nil {
				return err
			}
			if isNew {
				knownKeys = append(knownKeys, handover.Key)
			}
		}
	}
	return nil
}

// applyHandover stores the secret in handover, whose recipient's is known, unless it is known or invalid.
func (s *secretStore) applyHandover(handover *payment.KeyHandover) (isNew bool, _ error) {
	key, exists, err := s.config.Keys.FindKey(handover.Key)
	if !exists || s.getSecret(key.Number) != nil {
		return false, err
	}
	secret := openHandover(s.config.ClusterID, handover, &key, s.getSecret(handover.RecipientKey))
	if secret == nil {
		return false, nil
	}
	s.secrets.Store(key.Number, secret)
	return true, nil
}
