package submitter

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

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

// errRevocationsDiffer means that the payer has not accepted a submission. The next probes make the sets equal.
var errRevocationsDiffer = errors.New("the gateways have not exchanged their revoked tokens yet")

// RevocationSet holds the revoked API tokens. It only grows, and is safe for concurrent use.
type RevocationSet interface {
	// Encode returns equal bytes for equal sets.
	Encode() []byte
	Merge(encoded []byte)
}

// revocationUpdate is what a probe, and its answer, say of the sender's RevocationSet. A submission has only
// digest, and other calls have nothing.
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

// differsFrom reports whether u has a digest, and it is not that of set.
func (u *revocationUpdate) differsFrom(set RevocationSet) bool {
	return len(u.digest) > 0 && !bytes.Equal(u.digest, newRevocationUpdate(set, nil).digest)
}

// announceRevocations requests a payer whenever the set has grown, until ctx ends. Gateways find each other only through
// a claim, so idle ones would exchange nothing.
func (s *Submitter) announceRevocations(ctx context.Context) {
	for announcedSize := 0; s.config.Revocations != nil && wait.Sleep(ctx, probeInterval) == nil; {
		if size := len(s.config.Revocations.Encode()); size > announcedSize {
			announcedSize = size
			s.requestPayer()
		}
	}
}

// WaitForRevocations returns once the gateway has first probed the payer, or has found that none exists. A standby
// whose latest probe is older than maxProbeAge, as after a pause of its process, also waits for the next one.
func (s *Submitter) WaitForRevocations(ctx context.Context) error {
	select {
	case <-s.discoveryEnded:
	case <-ctx.Done():
	}
	if !isClosed(s.discoveryEnded) {
		return errors.Join(errors.New("the gateway is starting, and has not asked the paying gateway for revoked tokens yet"), s.checkPayer())
	}
	s.mutex.Lock()
	current, isStandby := s.payer.(*peer)
	s.mutex.Unlock()
	for minProbeTime := time.Now().Add(-maxProbeAge); isStandby && current.probeTime.Load().Before(minProbeTime) && current.lifetime.Err() == nil; {
		if wait.Sleep(ctx, pendingPollInterval) != nil {
			return fmt.Errorf("the gateway is asking the paying gateway at %s for revoked tokens", current.url)
		}
	}
	return nil
}

// ConfirmCaller applies Origin.CheckCaller after WaitForRevocations. It precedes an answer that may need no payer.
func (s *Submitter) ConfirmCaller(ctx context.Context) error {
	if err := s.WaitForRevocations(ctx); err != nil {
		return err
	}
	return checkCaller(ctx)
}

// checkCaller wraps an error of Origin.CheckCaller in ErrCallerRevoked.
func checkCaller(ctx context.Context) error {
	if origin := getOrigin(ctx); origin.CheckCaller != nil {
		if err := origin.CheckCaller(ctx); err != nil {
			return fmt.Errorf("%w; %w", err, ErrCallerRevoked)
		}
	}
	return nil
}

// watchUnreachablePeer probes the session of failed until ctx ends or the gateway has a payer. Run probes it again only
// after a change of the ledger or for a call, so an idle gateway would miss the revocations that follow a partition.
func (s *Submitter) watchUnreachablePeer(ctx context.Context, failed *peer) {
	probed := newPeer(ctx, failed.generation, s.secrets.tlsConfig, 1)
	probed.url, probed.credential, probed.revocations = failed.url, failed.credential, failed.revocations
	defer s.abandonPeer(probed, nil)
	for wait.Sleep(ctx, unreachableProbeInterval) == nil && s.getPayerGeneration() == 0 {
		if probed.sendProbe() == nil {
			failed.hasRecovered.Store(true)
			sendIfEmpty(s.changes, struct{}{})
		}
	}
}
