package submitter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	// A standby notices a silent payer after at most probeInterval plus probeTimeout.
	probeInterval = 150 * time.Millisecond
	probeTimeout  = 750 * time.Millisecond
	// failureLifetime is how long a failed probe justifies a claim.
	failureLifetime = 2 * time.Second
	// announcementTimeout bounds reading a claim. If its block is pruned, this gateway claims in turn, or the payer renews it.
	announcementTimeout = time.Second
)

// findPeer makes the paying session in state the payer, if that answers.
func (e *elector) findPeer(ctx context.Context, state *reconcile.State) {
	defer e.endDiscovery()
	generation, previous := state.Payer.Generation, e.peer
	isKnown := previous != nil && previous.generation == generation
	if generation == 0 || isKnown && !previous.sinceFailure.hasExceeded(failureLifetime) && !previous.hasRecovered.Load() {
		return
	}
	e.stopProbes()
	found := newPeer(ctx, generation, e.secrets.tlsConfig, listener.GetLimits(e.config.Client.GetEpochs()).ForwardConnections)
	found.revocations = e.config.Revocations
	if e.peer = found; previous != nil {
		e.abandonPeer(previous, errSuperseded)
	}
	var err error
	if isKnown && previous.url != "" {
		found.url, found.credential = previous.url, previous.credential
	} else {
		found.url, found.credential, err = e.readAnnouncement(ctx, state)
	}
	if err == nil {
		err = found.sendProbe()
	}
	if err != nil {
		if e.abandonPeer(found, err); found.url != "" && found.url != e.config.URL {
			ctx, e.stopProbes = context.WithCancel(ctx)
			e.goroutines.Go(func() { e.watchUnreachablePeer(ctx, found) })
		}
		return
	}
	e.config.Logger.Info("gateway is a standby", "payer", found.url, "generation", generation)
	e.supersededTime = time.Time{}
	e.replacePayer(nil, found)
	e.goroutines.Go(func() { e.watchPeer(found) })
	e.goroutines.Go(func() { e.watchProgress(found) })
}

func (s *Submitter) readAnnouncement(ctx context.Context, state *reconcile.State) (url, credential string, err error) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	sequence := protocol.Sequence(state.Payer.ClaimSequence)
	page, err := s.config.Reader.NewKeyReader(protocol.KeyID(state.Payer.PayingKey), state.Sequence).ReadPage(ctx, sequence, sequence)
	if err != nil {
		return "", "", fmt.Errorf("read the claim in block %d: %w", sequence, err)
	}
	var claim payment.Instruction
	for _, entry := range page.Entries {
		result, err := payment.DecodeResult(entry.Result)
		if errors.Join(err, claim.Decode(entry.Instruction)) == nil &&
			claim.Kind == payment.KindClaim && result.Reason == payment.ReasonNone && claim.Generation+1 == state.Payer.Generation {
			url, err = s.secrets.openAnnouncement(claim.Announcement)
			return url, s.secrets.authenticate(claim.Announcement), err
		}
	}
	return "", "", fmt.Errorf("block %d holds no claim of generation %d", sequence, state.Payer.Generation)
}

// watchPeer returns once watched has been abandoned.
func (s *Submitter) watchPeer(watched *peer) {
	for wait.Sleep(watched.lifetime, probeInterval) == nil {
		_, isCaughtUp := s.GetOutbox()
		watched.isCaughtUp.Store(isCaughtUp)
		if err := watched.sendProbe(); err != nil && watched.lifetime.Err() == nil {
			s.replacePeer(watched, err)
		}
	}
}

// replacePeer abandons failed, and makes Run claim the paying session.
func (s *Submitter) replacePeer(failed *peer, cause error) {
	s.abandonPeer(failed, cause)
	// The peer may still get calls that it can only forward, as with a full disk.
	s.requestPayer()
	s.config.Logger.Warn("gateway lost the paying gateway", "payer", failed.url, "error", cause)
}

// abandonPeer ends the calls that are forwarded to abandoned. They then wait for the next payer.
func (s *Submitter) abandonPeer(abandoned *peer, cause error) {
	abandoned.sinceFailure.start()
	abandoned.end(cause)
	s.replacePayer(abandoned, nil)
	abandoned.transport.CloseIdleConnections()
}
