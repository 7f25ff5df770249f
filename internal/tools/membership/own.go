package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/follower/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
)

// lockKeys excludes other rotations until the result is closed. It also checks that whoever reads the current
// keys can read files of this process.
func lockKeys(path string) (io.Closer, error) {
	info, err := os.Stat(filepath.Join(path, config.ReplicaKeyFileName))
	if err != nil {
		return nil, err
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() {
		return nil, fmt.Errorf("the keys in %s belong to user %d; run the command as that user, or the replica cannot read the new ones", path, owner)
	}
	lock, err := storage.NewDirectory(path).Lock()
	if err != nil {
		return nil, fmt.Errorf("guard against another rotation: %w", err)
	}
	return lock, nil
}

// PrepareKeys writes the key files that the next RotateKeys puts in force.
func (m *Member) PrepareKeys() error {
	lock, err := lockKeys(m.directory.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := m.installKeys(); err != nil {
		return err
	}
	_, err = m.directory.PrepareNextKeys()
	return err
}

// RotateKeys replaces the member's three keys and returns once the new ones are in force. They are durable
// before the cluster hears of them, and the old ones stay until a proof of their retirement is durable. After
// an interruption at any point, another call completes the same rotation.
func (m *Member) RotateKeys(ctx context.Context) error {
	lock, err := lockKeys(m.directory.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if installedCount, err := m.installKeys(); err != nil || installedCount > 0 {
		return err
	}
	keys, err := m.directory.PrepareNextKeys()
	if err != nil {
		return err
	}
	getPublicKey := func(index int) signing.PublicKey { return signing.PublicKey(config.GetPublicKey(keys[index])) }
	change := &governance.Change{
		Kind: governance.KindRotate, Member: m.GetID(),
		Entry: protocol.Member{ReplicaKey: getPublicKey(0)}, ClientKeys: []signing.PublicKey{getPublicKey(1), getPublicKey(2)},
	}
	if err := m.enactOwnChange(ctx, change, keys[:]...); err != nil {
		return fmt.Errorf("%w; keep the *%s files, whose keys may still come into force", err, config.NextKeySuffix)
	}
	_, err = m.installKeys()
	return err
}

func (m *Member) installKeys() (installedCount int, _ error) {
	self := m.ListMembers()[m.GetID()]
	if err := m.SaveEpochs(); err != nil {
		return 0, err
	}
	return m.directory.InstallKeys(self.Member)
}

// AnnounceAddresses returns once an epoch with the member's new addresses has begun.
func (m *Member) AnnounceAddresses(ctx context.Context, peerAddress, clientAddress string) error {
	if err := errors.Join(config.ValidateAddress("peer address", peerAddress), config.ValidateAddress("client address", clientAddress)); err != nil {
		return err
	}
	entry := protocol.Member{PeerAddress: peerAddress, ClientAddress: clientAddress}
	if current := m.GetEpochs().Latest().Members[m.GetID()]; current.PeerAddress != peerAddress || current.ClientAddress != clientAddress {
		if err := m.enactOwnChange(ctx, &governance.Change{Kind: governance.KindAnnounce, Member: m.GetID(), Entry: entry}); err != nil {
			return err
		}
	}
	return m.SaveEpochs()
}

func (m *Member) enactOwnChange(ctx context.Context, change *governance.Change, newKeys ...ed25519.PrivateKey) error {
	id, err := m.submitAction(ctx, &governance.Action{Change: change, Lifetime: DefaultLifetime}, newKeys...)
	if err != nil {
		return err
	}
	review, err := m.WaitWhile(ctx, id, governance.Stage.IsPending)
	if err == nil && review.Stage != governance.StageDone {
		return fmt.Errorf("proposal %s is %s", id, m.DescribeStage(review))
	}
	if err == nil {
		// The answers may be from a moment after the replicas checked the reader's epoch.
		_, err = m.client.GetReader().ReadEpochs(ctx)
	}
	return err
}
