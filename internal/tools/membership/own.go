package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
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

// isRetiredKey reports whether publicKey has been a key of the member, and no longer is. It can then never come into force again.
func (m *Member) isRetiredKey(publicKey config.Hex32) bool {
	var listed []signing.PublicKey
	if m.directory.IsParticipant() {
		for _, generation := range m.ownEntry.Generations {
			listed = append(listed, generation.ListKeys()...)
		}
	} else {
		epochs := m.GetEpochs()
		for _, id := range epochs.Latest().ListMemberKeys(m.GetID()) {
			listed = append(listed, epochs.Latest().ClientKeys[id].PublicKey)
		}
		for epoch := range epochs.Latest().Epoch + 1 {
			if members := epochs.GetCommittee(epoch).Members; int(m.GetID()) < len(members) {
				listed = append(listed, members[m.GetID()].ReplicaKey)
			}
		}
	}
	current := m.getOwnKeys().ListKeys()
	return slices.Contains(listed, signing.PublicKey(publicKey)) && !slices.Contains(current[:], publicKey)
}

// PrepareKeys writes the key files that the next RotateKeys puts in force.
func (m *Member) PrepareKeys(ctx context.Context) error {
	lock, err := lockKeys(m.directory.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := m.directory.RenameRetiredNextKeys(m.isRetiredKey); err != nil {
		return err
	}
	if _, err := m.installKeys(ctx); err != nil {
		return err
	}
	if err := m.checkGatewayKey(true); err != nil {
		return err
	}
	origin, err := m.findNextKeyOrigin()
	if err != nil {
		return err
	}
	if origin == originNone {
		// Keys that an interruption leaves then count as generated here.
		if err := m.markUnprepared(); err != nil {
			return err
		}
	}
	if _, err := m.directory.PrepareNextKeys(); err != nil || origin == originCopied {
		return err
	}
	return m.markPrepared()
}

// RotateKeys replaces the member's three keys and returns once the new ones are in force. They are durable
// before the cluster hears of them, and the old ones stay until a proof of their retirement is durable and the
// ledger holds the handover of the gateway key. After an interruption at any point, another call completes the same
// rotation. It succeeds only if it has retired every key that was in force before the call, and every next key that an
// interrupted call has generated.
func (m *Member) RotateKeys(ctx context.Context) error {
	lock, err := lockKeys(m.directory.Path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := m.directory.RenameRetiredNextKeys(m.isRetiredKey); err != nil {
		return err
	}
	origin, err := m.findNextKeyOrigin()
	if err != nil {
		return err
	}
	hasNextKeys := origin != originNone
	isPrepared := origin == originPrepared || origin == originCopied
	installedCount, err := m.installKeys(ctx)
	if err == nil {
		err = m.checkGatewayKey(isPrepared)
	}
	switch {
	case err != nil:
		return err
	case isPrepared && installedCount > 0:
		return fmt.Errorf("no key was replaced: the *%s keys were in force already, and their rotation is now complete. "+
			"To replace them, as after a leak, run the command again, with --prepare first if other hosts need the keys", config.NextKeySuffix)
	case isPrepared:
		return m.enactPreparedKeys(ctx, origin)
	case hasNextKeys && installedCount == 0:
		// These keys may have leaked with the current ones, but cannot be deleted, since the cluster may have accepted them.
		if err := m.enactNextKeys(ctx); err != nil {
			return adviseKeepingNextKeys(err)
		}
	}
	if err = m.enactFreshKeys(ctx); err != nil && hasNextKeys {
		return fmt.Errorf("the keys of the interrupted rotation are in force, so back up everything in %s except data/ now. Replacing them too has failed: %w",
			m.directory.Path, err)
	}
	return err
}

// enactPreparedKeys is enactNextKeys for the keys of PrepareKeys. It does not replace copied ones by itself, because the
// directory of their origin may be the one that the member's replica reads.
func (m *Member) enactPreparedKeys(ctx context.Context, origin nextKeyOrigin) error {
	if err := m.enactNextKeys(ctx); err != nil {
		return adviseKeepingNextKeys(err)
	}
	if origin == originCopied {
		return fmt.Errorf("the *%s keys are now in force, but they were prepared in another directory, which can still vote and pay with them. "+
			"To lock it out, as when moving to a second site, run the command again. Otherwise the rotation is complete", config.NextKeySuffix)
	}
	return m.removeMarker(preparedMarkerName)
}

// enactFreshKeys is enactNextKeys for a directory without next keys. If the cluster or the replica refuses them, it removes
// them: no other request holds them, and they would cost the next rotation a second own change.
func (m *Member) enactFreshKeys(ctx context.Context) error {
	if err := m.markUnprepared(); err != nil {
		return err
	}
	err := m.enactNextKeys(ctx)
	if errors.Is(err, governance.ErrRefused) || errors.Is(err, errNextKeysUnloadable) {
		if removalError := m.directory.RemoveNextKeys(); removalError != nil {
			return errors.Join(err, removalError)
		}
	} else if err != nil {
		return adviseKeepingNextKeys(err)
	}
	return errors.Join(err, m.removeMarker(unpreparedMarkerName))
}

func adviseKeepingNextKeys(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; keep the *%s files, whose keys may still come into force", err, config.NextKeySuffix)
}

// enactNextKeys generates the next keys that are missing, puts them in force and installs them.
func (m *Member) enactNextKeys(ctx context.Context) error {
	keys, err := m.directory.PrepareNextKeys()
	if err != nil {
		return err
	}
	if err := m.preloadNextKeys(ctx); err != nil {
		return err
	}
	if err := m.preloadGatewayKey(ctx); err != nil {
		return err
	}
	getPublicKey := func(index int) signing.PublicKey { return signing.PublicKey(config.GetPublicKey(keys[index])) }
	change := &governance.Change{
		Kind: governance.KindRotate, Member: m.GetID(),
		Entry: protocol.Member{ReplicaKey: getPublicKey(0)}, ClientKeys: []signing.PublicKey{getPublicKey(1), getPublicKey(2)},
	}
	if m.directory.IsParticipant() {
		err = m.rotateParticipantKeys(ctx, change, keys[:])
	} else {
		err = m.enactOwnChange(ctx, change, keys[:]...)
	}
	if err != nil {
		return err
	}
	_, err = m.installKeys(ctx)
	return err
}

func (m *Member) installKeys(ctx context.Context) (installedCount int, _ error) {
	current := m.getOwnKeys()
	if err := m.SaveEpochs(); err != nil {
		return 0, err
	}
	if err := m.completeHandover(ctx); err != nil {
		return 0, err
	}
	return m.directory.InstallKeys(current)
}

// AnnounceAddresses returns once an epoch with the member's new addresses has begun, and no earlier announcement
// can replace them.
func (m *Member) AnnounceAddresses(ctx context.Context, peerAddress, clientAddress string) error {
	if err := errors.Join(config.ValidateAddress("peer address", peerAddress), config.ValidateAddress("client address", clientAddress)); err != nil {
		return err
	}
	entry := protocol.Member{PeerAddress: peerAddress, ClientAddress: clientAddress}
	enacted, err := m.finishAnnouncements(ctx)
	if err != nil {
		return err
	}
	hasAddresses := func(other protocol.Member) bool {
		return other.PeerAddress == peerAddress && other.ClientAddress == clientAddress
	}
	// The known epoch may precede that of the last enacted announcement.
	if !hasAddresses(m.GetEpochs().Latest().Members[m.GetID()]) || enacted != nil && !hasAddresses(enacted.Entry) {
		if err := m.enactOwnChange(ctx, &governance.Change{Kind: governance.KindAnnounce, Member: m.GetID(), Entry: entry}); err != nil {
			return err
		}
	}
	return m.SaveEpochs()
}

// finishAnnouncements waits until no earlier announcement of the member is in flight or pending. A pending one cannot be
// cancelled, since replicas may have approved its epoch. It returns the latest one that has come into force, or nil.
func (m *Member) finishAnnouncements(ctx context.Context) (enacted *governance.Review, _ error) {
	if err := m.fenceActions(ctx); err != nil {
		return nil, err
	}
	reviews, err := m.readReviews(ctx, governance.Query{})
	if err != nil {
		return nil, err
	}
	for index := range reviews {
		review := &reviews[index]
		if review.Kind != governance.KindAnnounce || review.Member != m.GetID() {
			continue
		}
		if review.Stage.IsPending() {
			if review, err = m.WaitWhile(ctx, review.ID, governance.Stage.IsPending); err != nil {
				return nil, err
			}
		}
		switch {
		case review.Stage.IsPending():
			return nil, fmt.Errorf("nothing was announced, since the earlier announcement %s is %s; repeat the command", review.ID, m.DescribeStage(review))
		case review.Stage == governance.StageDone:
			enacted = review
		}
	}
	return enacted, nil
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
