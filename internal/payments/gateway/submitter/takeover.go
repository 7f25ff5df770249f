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
		if _, isCaughtUp := s.GetOutbox(); !isCaughtUp || watched.getLongestWait() <= stallThreshold {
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

// isStalledAlone reports whether one wait of watched outlasts an ordered read of this gateway by timeout. A cluster
// that orders nothing delays that read too, and so causes no takeover.
func (s *Submitter) isStalledAlone(watched *peer, timeout time.Duration) bool {
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	ctx, cancel := context.WithCancel(watched.lifetime)
	defer cancel()
	// The call that began the wait may have ended. A working payer ends the wait by answering this one.
	confirmation.Go(func() { _, _ = watched.findPayments(ctx, []Identifier{{}}, false) })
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
