package submitter

import (
	"context"
	"errors"
	"sync"
	"time"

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
func (s *Submitter) watchProgress(watched *peer) {
	for wait.Sleep(watched.lifetime, probeInterval) == nil {
		if watched.getLongestWait() <= stallThreshold {
			continue
		}
		if _, isCaughtUp := s.GetOutbox(); !isCaughtUp {
			ctx, cancel := context.WithTimeout(watched.lifetime, problemDelay)
			watched.confirmProgress(ctx)
			cancel()
			continue
		}
		timeout := minProgressTimeout
		s.updateState(func() {
			if time.Since(s.stallTakeoverTime) < progressTimeoutLifetime {
				timeout = min(2*s.progressTimeout, maxProgressTimeout)
			}
		})
		if s.isStalledAlone(watched, timeout) {
			s.updateState(func() { s.stallTakeoverTime, s.progressTimeout = time.Now(), timeout })
			s.replacePeer(watched, errPayerStalled)
		}
	}
}

// confirmProgress sends a call whose answer ends answerWait, since the call that began that wait may have ended.
func (p *peer) confirmProgress(ctx context.Context) {
	_, _ = p.findPayments(ctx, []Identifier{{}}, fenceNone) // After a failure, the wait continues.
}

// isStalledAlone reports whether one wait of watched outlasts an ordered read of this gateway by timeout. A cluster
// that orders nothing delays that read too, and so causes no takeover.
func (s *Submitter) isStalledAlone(watched *peer, timeout time.Duration) bool {
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	ctx, cancel := context.WithCancel(watched.lifetime)
	defer cancel()
	confirmation.Go(func() { watched.confirmProgress(ctx) })
	startTime := time.Now()
	if _, err := s.config.Client.Submit(ctx, payment.AppendReadPayer(nil)); err != nil {
		return false
	}
	// A slow cluster delays the payer's requests as it has delayed the read.
	if wait.Sleep(ctx, max(timeout, min(time.Since(startTime), problemDelay))) != nil {
		return false
	}
	_, isCaughtUp := s.GetOutbox()
	return isCaughtUp && watched.getLongestWait() > time.Since(startTime)
}
