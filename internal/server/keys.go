package server

import (
	"crypto/ed25519"
	"sync/atomic"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/health"
)

type replicaKey struct {
	*signing.PrivateKey
	// standard is the same key, for TLS.
	standard ed25519.PrivateKey
}

// keyring holds the replica keys that this process has read. As a signing.Signer it uses the current one.
// Its other methods run on the loop.
type keyring struct {
	directory *config.Directory
	loaded    map[signing.PublicKey]*replicaKey
	current   atomic.Pointer[replicaKey]
	// loadFailure reports the latest failure of keys.load_command, until a key is loaded.
	loadFailure *health.Condition
}

func newKeyring(directory *config.Directory, first ed25519.PrivateKey, registry *health.Registry) *keyring {
	k := &keyring{directory: directory, loaded: map[signing.PublicKey]*replicaKey{}}
	k.loadFailure = registry.Register("replica_key_unloadable", health.Warning, 0)
	k.current.Store(k.addKey(first))
	return k
}

func (k *keyring) addKey(standard ed25519.PrivateKey) *replicaKey {
	key := &replicaKey{signing.NewPrivateKey([ed25519.SeedSize]byte(standard.Seed())), standard}
	k.loaded[key.PublicKey()] = key
	return key
}

// findKey reads the key files if publicKey is new, so a rotation needs no restart. It returns nil if none holds it,
// and while keys.load_command runs, for which the loop never waits.
func (k *keyring) findKey(publicKey signing.PublicKey) *replicaKey {
	if k.loaded[publicKey] == nil {
		standard, err := k.directory.PollKey(publicKey)
		if standard != nil {
			k.addKey(standard)
		}
		if standard != nil || err != nil {
			k.loadFailure.Report(err)
		}
	}
	return k.loaded[publicKey]
}

func (k *keyring) findSigner(publicKey signing.PublicKey) signing.Signer {
	if key := k.findKey(publicKey); key != nil {
		return key.PrivateKey
	}
	return nil
}

func (k *keyring) Sign(digest signing.Digest) signing.Signature { return k.current.Load().Sign(digest) }

// loadNextKeys may run on any goroutine.
func (s *server) loadNextKeys() error {
	if s.RunGateway == nil {
		return s.directory.LoadNextKeys(config.ReplicaKeyFileName)
	}
	return s.directory.LoadNextKeys(config.ReplicaKeyFileName, config.GatewayKeyFileName)
}
