package envelope

import (
	"cmp"
	"crypto/ecdh"
	"fmt"
	"math"
	"sync"
	"time"

	"mirova.example/viewsync/payment"
)

const (
	// PropagationTime bounds the age of the knowledge on which a gateway or command acts. From that long after a block was
	// saved, nobody encrypts for a key or an owner that the block has replaced, or overlooks a handover in it.
	PropagationTime = 2 * time.Second
	// retryInterval is the time after which a search without an ordered read, or one that has failed, is repeated.
	retryInterval = time.Second

	// anyForeignKey stands for all keys of other members in secretStore.failedSearches.
	anyForeignKey = math.MaxUint32
)

// secretStore finds the X25519 secrets that a member holds: in its key files, and through handovers in the ledger. It is
// safe for concurrent use.
type secretStore struct {
	config *Config
	// secrets maps a payment.KeyNumber to its *ecdh.PrivateKey.
	secrets sync.Map

	// mutex guards the other fields, and serializes the searches.
	mutex sync.Mutex
	// failedSearches holds the latest for each own key, and for anyForeignKey.
	failedSearches map[payment.KeyNumber]failedSearch
	// barrierTime is the start of the latest Config.OrderBarrier that has succeeded.
	barrierTime time.Time
}

// failedSearch has not found a secret. err is nil if the member does not hold it.
type failedSearch struct {
	expiryTime time.Time
	err        error
}

func (s *secretStore) getSecret(key payment.KeyNumber) *ecdh.PrivateKey {
	stored, _ := s.secrets.Load(key)
	secret, _ := stored.(*ecdh.PrivateKey)
	return secret
}

// readKeyFile stores the secret of number if that is a key of the member and is in a key file.
func (s *secretStore) readKeyFile(number payment.KeyNumber) error {
	if s.getSecret(number) != nil {
		return nil
	}
	key, exists, err := s.config.Keys.FindKey(number)
	if !exists || key.Member != s.config.Member {
		return err
	}
	found, err := s.config.FindPrivateKey(key.PublicKey)
	if found != nil {
		s.secrets.Store(number, deriveSecret(found))
	}
	return err
}

// findSecret returns the secret of the key number of holder, or nil if the member does not hold it.
func (s *secretStore) findSecret(number payment.KeyNumber, holder KeyHolder) (*ecdh.PrivateKey, error) {
	isOwn := holder.Member == s.config.Member
	// The member may own the accounts of a former member.
	if secret := s.getSecret(number); secret != nil || !isOwn && !holder.MayHaveLeft {
		return secret, nil
	}
	searchKey := payment.KeyNumber(anyForeignKey)
	if isOwn {
		// A rejected payment may name any number, which must not get an entry in failedSearches.
		if _, exists, err := s.findListedKey(number); !exists {
			return nil, err
		}
		searchKey = number
	}
	callTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if secret := s.getSecret(number); secret != nil {
		return secret, nil
	}
	if failed := s.failedSearches[searchKey]; callTime.Before(failed.expiryTime) {
		return nil, failed.err
	}
	// A handover proves itself. That there is none is only the word of replicas that may be stale.
	err := s.searchSecret(number, isOwn)
	failed := failedSearch{expiryTime: time.Now().Add(retryInterval)}
	needsBarrier := s.config.OrderBarrier != nil && (isOwn || s.config.OpensOnlyOwnPayments)
	if err == nil && needsBarrier && s.getSecret(number) == nil {
		if err = s.orderBarrier(); err == nil {
			err = s.searchSecret(number, isOwn)
		}
		failed.expiryTime = s.barrierTime.Add(PropagationTime)
	}
	if secret := s.getSecret(number); secret != nil {
		return secret, nil
	}
	if err != nil {
		failed = failedSearch{time.Now().Add(retryInterval), fmt.Errorf("find key %d, which opens a payment's details: %w", number, err)}
	}
	s.failedSearches[searchKey] = failed
	return nil, failed.err
}

// findListedKey is KeyDirectory.FindKey for a key of an envelope that concerns the member. It reports a key as absent only
// after an ordered read, since the envelope may come from the member's disk and be newer than what some replicas know.
func (s *secretStore) findListedKey(number payment.KeyNumber) (key ListedKey, exists bool, err error) {
	key, exists, err = s.config.Keys.FindKey(number)
	if exists || err != nil || s.config.OrderBarrier == nil {
		return key, exists, err
	}
	callTime := time.Now()
	s.mutex.Lock()
	if callTime.Sub(s.barrierTime) >= PropagationTime {
		err = s.orderBarrier()
	}
	s.mutex.Unlock()
	if err != nil {
		return key, false, err
	}
	return s.config.Keys.FindKey(number)
}

// orderBarrier requires that the caller holds the mutex.
func (s *secretStore) orderBarrier() error {
	startTime := time.Now()
	if err := s.config.OrderBarrier(); err != nil {
		return fmt.Errorf("order a read of the member's keys, which needs a quorum: %w", err)
	}
	s.barrierTime = startTime
	return nil
}

// searchSecret stores the secret of number if it finds it. Otherwise an error means that the member may still hold it.
func (s *secretStore) searchSecret(number payment.KeyNumber, isOwn bool) (readError error) {
	if isOwn {
		readError = s.readKeyFile(number)
	}
	if s.getSecret(number) != nil {
		return nil
	}
	return cmp.Or(readError, s.loadHandovers())
}

// loadHandovers follows the chains of handovers that end at a known secret or a key file.
func (s *secretStore) loadHandovers() error {
	handovers, err := QueryHandovers(s.config.QueryLedger)
	if err != nil {
		return fmt.Errorf("read the handovers: %w", err)
	}
	byRecipient := map[payment.KeyNumber][]*payment.KeyHandover{}
	for index := range handovers {
		handover := &handovers[index]
		byRecipient[handover.RecipientKey] = append(byRecipient[handover.RecipientKey], handover)
	}
	var knownKeys []payment.KeyNumber
	readErrors := map[payment.KeyNumber]error{}
	for number := range byRecipient {
		if err := s.readKeyFile(number); err != nil {
			readErrors[number] = err
		} else if s.getSecret(number) != nil {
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
	for number, err := range readErrors {
		if s.getSecret(number) == nil {
			return err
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
