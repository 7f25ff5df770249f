package election

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// DiscoveryTimeout is the time after the start of Run at which WaitForRevocations returns at the latest. Without a
	// quorum no payer can be found, and known outcomes must stay readable.
	DiscoveryTimeout = 2 * time.Second
	// unreachableProbeInterval is the delay between the probes of watchUnreachablePeer.
	unreachableProbeInterval = 500 * time.Millisecond
	// maxProbeAge bounds the age of the revocations against which a standby checks a call.
	maxProbeAge = probeInterval + probeTimeout
)

// ErrRevocationsDiffer means that the payer has not accepted a forwarded request. The next probes make the sets equal.
var ErrRevocationsDiffer = errors.New("the gateways have not exchanged their revoked tokens yet")

// RevocationSet holds the revoked API tokens. It only grows, and is safe for concurrent use.
type RevocationSet interface {
	// Encode returns equal bytes for equal sets.
	Encode() []byte
	Merge(encoded []byte)
}

// revocationUpdate is what a probe, and its response, say of the sender's RevocationSet.
type revocationUpdate struct {
	digest []byte
	// encoded is empty if the receiver's latest digest equals digest.
	encoded []byte
}

func (u *revocationUpdate) Code(c *protocol.Codec) {
	c.Bytes(&u.digest, sha256.Size)
	c.Bytes(&u.encoded, maxForwardedSize/2)
}

// newRevocationUpdate describes set, which may be nil, to a gateway whose latest digest is receiverDigest.
func newRevocationUpdate(set RevocationSet, receiverDigest []byte) revocationUpdate {
	if set == nil {
		return revocationUpdate{}
	}
	encoded := set.Encode()
	digest := sha256.Sum256(encoded)
	if bytes.Equal(digest[:], receiverDigest) {
		encoded = nil
	}
	return revocationUpdate{digest[:], encoded}
}

func (u *revocationUpdate) mergeInto(set RevocationSet) {
	if set != nil {
		set.Merge(u.encoded)
	}
}

// checkRevocationDigest returns ErrRevocationsDiffer unless a standby has checked its caller against this gateway's set.
func (e *Elector) checkRevocationDigest(digest []byte) error {
	if !bytes.Equal(digest, newRevocationUpdate(e.config.Revocations, nil).digest) {
		return ErrRevocationsDiffer
	}
	return nil
}

// announceRevocations requests a payer whenever the set has grown, until ctx ends. Gateways find each other only through
// a claim, so idle ones would exchange nothing.
func (e *Elector) announceRevocations(ctx context.Context) {
	for announcedSize := 0; wait.Sleep(ctx, probeInterval) == nil; {
		size := len(e.config.Revocations.Encode())
		// The payer may still be the term that has ended.
		_, isPaying := e.getCurrentPayer().(*ownTerm)
		needsRecord := !isPaying && e.hasUnrecordedRevocations.Swap(false)
		if size > announcedSize || needsRecord {
			announcedSize = size
			e.requestPayer()
		}
	}
}

// WaitForRevocations returns once the gateway has first read the ledger's revocations, and has probed the payer or found that none exists.
// A standby whose latest probe is older than maxProbeAge, as after a pause of its process, also waits for the next one.
func (e *Elector) WaitForRevocations(ctx context.Context) error {
	for _, ended := range [...]chan struct{}{e.discoveryEnded, e.firstRevocationCheck} {
		select {
		case <-ended:
		case <-ctx.Done():
		}
		if !wait.IsClosed(ended) {
			return errors.Join(errors.New("the gateway is starting, and has not asked the cluster and the paying gateway for revoked tokens yet"), e.checkPayer())
		}
	}
	e.mutex.Lock()
	current, isStandby := e.payer.(*Peer)
	e.mutex.Unlock()
	for minProbeTime := time.Now().Add(-maxProbeAge); isStandby && current.probeTime.Load().Before(minProbeTime) && current.lifetime.Err() == nil; {
		if wait.Sleep(ctx, dispatch.PendingPollInterval) != nil {
			return fmt.Errorf("the gateway is asking the paying gateway at %s for revoked tokens", current.url)
		}
	}
	return nil
}

// watchUnreachablePeer probes the session of failed until ctx ends or the gateway has a payer. Run probes it again only
// after a change of the ledger or for a call, so an idle gateway would miss the revocations that follow a partition.
func (e *Elector) watchUnreachablePeer(ctx context.Context, failed *Peer) {
	probed := newPeer(ctx, failed.generation, e.secrets.tlsConfig, 1)
	probed.announcement = failed.announcement
	probed.revocations = failed.revocations
	defer e.abandonPeer(probed, nil)
	for wait.Sleep(ctx, unreachableProbeInterval) == nil && e.getCurrentPayer() == nil {
		if probed.sendProbe() == nil {
			failed.hasRecovered.Store(true)
			wait.Notify(e.changes)
		}
	}
}
