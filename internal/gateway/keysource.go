package gateway

import (
	"crypto/ed25519"
	"errors"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
)

// ErrKeyReplaced is the result of Run with Options.StopsForReplacedKey. A new gateway on the same directory can pay.
var ErrKeyReplaced = errors.New("the gateway restarts to use the member's new key")

// keySource gives a running gateway the keys of rotations, and withholds one that follows a suspension. The open outbox
// and indexes would sign with it what only the suspended key has vouched for.
type keySource struct {
	directory *config.Directory
	// client is nil until it has been created.
	client atomic.Pointer[client.Client]
	// withheld is closed once a new gateway could start with a withheld key.
	withheld  chan struct{}
	closeOnce sync.Once
}

func (k *keySource) findKey(publicKey [ed25519.PublicKeySize]byte) ed25519.PrivateKey {
	key, running := k.directory.FindKey(publicKey), k.client.Load()
	if key == nil || running == nil {
		return key
	}
	epochs, current := running.GetEpochs(), config.GetPublicKey(running.GetPrivateKey())
	listedKeys := epochs.Latest().ClientKeys
	for id, listed := range listedKeys {
		if config.Hex32(listed.PublicKey) == current {
			if successor, _ := epochs.FindLatestKey(protocol.KeyID(id)); listedKeys[successor].PublicKey == publicKey {
				return key
			}
		}
	}
	// The descriptor may arrive after the key.
	if reloaded, err := config.LoadDirectoryForCluster(k.directory.Path, k.directory.Cluster.WithEpochs(epochs)); err == nil {
		if installed, err := reloaded.ReadGatewayKey(); err == nil && installed.Equal(key) {
			k.closeOnce.Do(func() { close(k.withheld) })
		}
	}
	return nil
}
