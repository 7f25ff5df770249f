package election

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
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
func (c *candidate) findPeer(ctx context.Context, state *reconcile.State) {
	defer c.endDiscovery()
	generation := state.Payer.Generation
	previous := c.peer
	isKnown := previous != nil && previous.generation == generation
	if generation == 0 || isKnown && !previous.sinceFailure.HasExceeded(failureLifetime) && !previous.hasRecovered.Load() {
		return
	}
	c.stopProbes()
	found := newPeer(ctx, generation, c.secrets.tlsConfig, listener.GetLimits(c.config.Client.GetEpochs()).ForwardConnections)
	found.revocations = c.config.Revocations
	c.peer = found
	if previous != nil {
		c.abandonPeer(previous, dispatch.ErrSuperseded)
	}
	var err error
	if isKnown && previous.url != "" {
		found.announcement = previous.announcement
	} else {
		found.announcement, err = c.secrets.readAnnouncement(ctx, c.config.Reader, &state.Payer, state.Sequence)
	}
	if err == nil {
		err = found.sendProbe()
	}
	if err != nil {
		c.abandonPeer(found, err)
		if found.url != "" && found.url != c.config.URL {
			ctx, c.stopProbes = context.WithCancel(ctx)
			c.goroutines.Go(func() { c.watchUnreachablePeer(ctx, found) })
		}
		return
	}
	c.config.Logger.Info("gateway is a standby", "payer", found.url, "generation", generation)
	c.supersededTime = time.Time{}
	c.replacePayer(nil, found)
	c.goroutines.Go(func() { c.watchPeer(found) })
	c.goroutines.Go(func() { c.watchProgress(found) })
}

// readAnnouncement takes the result of payment.AppendReadPayer, which executed in block readSequence.
func (p *peerSecrets) readAnnouncement(ctx context.Context, reader *query.Reader, state *payment.Result, readSequence protocol.Sequence) (announcement, error) {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	sequence := protocol.Sequence(state.ClaimSequence)
	page, err := reader.NewKeyReader(protocol.KeyID(state.PayingKey), readSequence).ReadPage(ctx, sequence, sequence)
	if err != nil {
		return announcement{}, fmt.Errorf("read the claim in block %d: %w", sequence, err)
	}
	var claim payment.Instruction
	for _, entry := range page.Entries {
		result, err := payment.DecodeResult(entry.Result)
		if errors.Join(err, claim.Decode(entry.Instruction)) == nil &&
			claim.Kind == payment.KindClaim && result.Reason == payment.ReasonNone && claim.Generation+1 == state.Generation {
			return p.openAnnouncement(claim.Announcement)
		}
	}
	return announcement{}, fmt.Errorf("block %d holds no claim of generation %d", sequence, state.Generation)
}

// watchPeer returns once watched has been abandoned.
func (e *Elector) watchPeer(watched *Peer) {
	for wait.Sleep(watched.lifetime, probeInterval) == nil {
		_, isCaughtUp := e.GetOutbox()
		watched.isCaughtUp.Store(isCaughtUp)
		if err := watched.sendProbe(); err != nil && watched.lifetime.Err() == nil {
			e.replacePeer(watched, err)
		}
	}
}

// replacePeer abandons failed, and makes Run claim the paying session.
func (e *Elector) replacePeer(failed *Peer, cause error) {
	e.abandonPeer(failed, cause)
	// The peer may still get requests that it can only forward, as with a full disk.
	e.requestPayer()
	e.config.Logger.Warn("gateway lost the paying gateway", "payer", failed.url, "error", cause)
}

// abandonPeer ends the requests that are forwarded to abandoned. They then wait for the next payer.
func (e *Elector) abandonPeer(abandoned *Peer, cause error) {
	abandoned.sinceFailure.Start()
	abandoned.end(cause)
	e.replacePayer(abandoned, nil)
	abandoned.transport.CloseIdleConnections()
}
