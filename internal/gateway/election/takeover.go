package election

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

// The time that a stalled payer has to make progress after this gateway's own ordered read. It doubles with each
// takeover within progressTimeoutLifetime of the last, so that two equally slow gateways do not keep interrupting each other.
const (
	minProgressTimeout      = time.Second
	maxProgressTimeout      = 16 * time.Second
	progressTimeoutLifetime = 2 * maxProgressTimeout
)

var errPayerStalled = errors.New("the paying gateway makes no progress, although the cluster orders this gateway's requests")

// watchProgress takes over from a payer that answers probes but cannot pay while this gateway can. It returns once
// watched has been abandoned.
func (e *Elector) watchProgress(watched *Peer) {
	for wait.Sleep(watched.lifetime, probeInterval) == nil {
		if !watched.recordsRefusals || watched.getLongestWait() <= dispatch.StallThreshold {
			continue
		}
		if _, isCaughtUp := e.GetOutbox(); !isCaughtUp {
			ctx, cancel := context.WithTimeout(watched.lifetime, problemDelay)
			watched.confirmProgress(ctx)
			cancel()
			continue
		}
		timeout := minProgressTimeout
		e.updateState(func() {
			if time.Since(e.stallTakeoverTime) < progressTimeoutLifetime {
				timeout = min(2*e.progressTimeout, maxProgressTimeout)
			}
		})
		if e.isStalledAlone(watched, timeout) {
			e.updateState(func() { e.stallTakeoverTime, e.progressTimeout = time.Now(), timeout })
			e.replacePeer(watched, errPayerStalled)
		}
	}
}

// confirmProgress sends a request whose response ends responseWait, since the request that began that wait may have ended.
func (p *Peer) confirmProgress(ctx context.Context) {
	// After a failure, the wait continues.
	_, _ = p.Forward(ctx, &Request{Method: http.MethodGet, Target: "/readyz", Timeout: 2 * progressTimeoutLifetime})
}

// isStalledAlone reports whether one wait of watched outlasts an ordered read of this gateway by timeout. A cluster
// that orders nothing delays that read too, and so causes no takeover.
func (e *Elector) isStalledAlone(watched *Peer, timeout time.Duration) bool {
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	ctx, cancel := context.WithCancel(watched.lifetime)
	defer cancel()
	confirmation.Go(func() { watched.confirmProgress(ctx) })
	startTime := time.Now()
	if _, err := e.config.Client.Submit(ctx, payment.AppendReadPayer(nil)); err != nil {
		return false
	}
	// A slow cluster delays the payer's requests as it has delayed the read.
	if wait.Sleep(ctx, max(timeout, min(time.Since(startTime), problemDelay))) != nil {
		return false
	}
	_, isCaughtUp := e.GetOutbox()
	return isCaughtUp && watched.getLongestWait() > time.Since(startTime)
}
