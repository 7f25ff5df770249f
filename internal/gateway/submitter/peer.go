package submitter

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
)

const (
	// The monotonic clocks of two machines differ in rate by less than 1/clockDriftDivisor.
	clockDriftDivisor = 1000
	forwardRetryDelay = 50 * time.Millisecond
)

// peer is the paying session of another gateway of the member.
type peer struct {
	generation      uint64
	url, credential string
	transport       *http.Transport
	// callSlots leaves one connection of transport to probes.
	callSlots *semaphore.Weighted
	// lifetime ends, and sinceFailure starts, when this gateway abandons the peer.
	lifetime     context.Context
	end          context.CancelCauseFunc
	sinceFailure stopwatch
	// hasRecovered means that a probe has succeeded since the failure.
	hasRecovered atomic.Bool
	// isCaughtUp is what the next probe says of this gateway.
	isCaughtUp atomic.Bool
	// answerWait runs from a forwarded call, other than a probe, until any such call has been answered.
	answerWait stopwatch
	// revocations may be nil. revocationDigest is that of the peer's set. Only probes use it, and none overlap.
	revocations      RevocationSet
	revocationDigest []byte
	// probeTime is the start of the latest probe whose revocations have been merged. It is set before the peer becomes the payer.
	probeTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// termStart is a time of this machine that is not before the start of the peer's term.
	termStart time.Time
	// termAge and longestWait are from the peer's newest answer.
	termAge, longestWait time.Duration
}

func newPeer(ctx context.Context, generation uint64, tlsConfig *tls.Config, connectionLimit int) *peer {
	p := &peer{generation: generation, callSlots: semaphore.NewWeighted(int64(connectionLimit - 1)), transport: &http.Transport{
		TLSClientConfig: tlsConfig.Clone(), MaxConnsPerHost: connectionLimit, MaxIdleConnsPerHost: connectionLimit,
		IdleConnTimeout: api.IdleConnectionTimeout, DisableCompression: true,
	}}
	p.lifetime, p.end = context.WithCancelCause(ctx)
	return p
}

func (p *peer) sendProbe() error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(p.lifetime, probeTimeout)
	defer cancel()
	answer, err := p.sendCall(ctx, &forwardedCall{kind: callProbe, revocations: newRevocationUpdate(p.revocations, p.revocationDigest)})
	if err == nil {
		answer.revocations.mergeInto(p.revocations)
		p.revocationDigest = answer.revocations.digest
		p.probeTime.Store(&startTime)
	}
	return err
}

// recordAnswer keeps the earliest estimate of termStart, which is that of the fastest answer, unless the answer to a
// call at sendTime disproves it.
func (p *peer) recordAnswer(answer *forwardedAnswer, sendTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if answer.termAge > p.termAge {
		p.termStart = p.termStart.Add((answer.termAge - p.termAge) / clockDriftDivisor)
		p.termAge, p.longestWait = answer.termAge, answer.longestWait
	}
	if estimate := wallclock.GetMonotonicTime().Add(-answer.termAge); estimate.Before(p.termStart) || p.termStart.Before(sendTime.Add(-answer.termAge)) {
		p.termStart = estimate
	}
}

// getTermAge returns an age that the peer's term has reached by instant, and the latest age that the peer has reported.
func (p *peer) getTermAge(instant time.Time) (estimated, reported time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return instant.Sub(p.termStart), p.termAge
}

// getToken returns a token for a call that began at instant. The peer has reported its age or a later one, so every
// fence from now on refuses it, whatever the clocks do.
func (p *peer) getToken(instant time.Time) FencingToken {
	estimated, reported := p.getTermAge(instant)
	return FencingToken{termID: getTermID(p.credential), termAge: min(estimated, reported)}
}

// getLongestWait returns the age of the oldest wait of the peer, or of this gateway for the peer, or 0.
func (p *peer) getLongestWait() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.longestWait, p.answerWait.getElapsed())
}

func (p *peer) submitInstructions(ctx context.Context, instructions []*instruction) (outcomes []Outcome, err error) {
	origin := getOrigin(ctx)
	call := &forwardedCall{kind: callSubmit, deadline: math.MaxInt64, items: make([][]byte, len(instructions)), businessDay: origin.BusinessDay}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.deadline, _ = p.getTermAge(wallclock.GetMonotonicTime().Add(time.Until(deadline)))
	}
	for index, current := range instructions {
		call.items[index] = current.data
	}
	// The age that the peer last reported may precede a fence that the call's arrival follows. The refusal reports a later one.
	for isFirstAttempt := true; ; isFirstAttempt = false {
		if call.token, err = origin.selectToken(p.getToken(origin.arrivalTime)); err != nil {
			return nil, err
		}
		outcomes, err = p.forwardCall(ctx, call)
		if fenced, isFenced := errors.AsType[*FencedError](err); !isFenced || fenced.MayHaveExecuted || origin.Token != nil || !isFirstAttempt {
			return outcomes, err
		}
	}
}

// findPayments applies fenceAbsent to a UETR, whatever scope is.
func (p *peer) findPayments(ctx context.Context, identifiers []Identifier, scope fenceScope) ([]Outcome, error) {
	call := &forwardedCall{kind: callFindUnfencedID, items: make([][]byte, len(identifiers))}
	switch {
	case identifiers[0].IsUETR:
		call.kind = callFindUETR
	case scope == fenceAbsent:
		call.kind = callFindID
	case scope == fenceAbsentOrDated:
		call.kind = callFindRefusedID
	}
	for index, identifier := range identifiers {
		call.items[index] = []byte(identifier.Text)
	}
	return p.forwardCall(ctx, call)
}

// forwardCall repeats call until it is answered. Only watchPeer and watchProgress decide that the peer has failed.
func (p *peer) forwardCall(ctx context.Context, call *forwardedCall) ([]Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	for mayHaveExecuted := false; ; {
		answer, err := p.sendCall(ctx, call)
		switch _, isFenced := errors.AsType[*FencedError](err); {
		case err == nil || !mayHaveExecuted && (isFenced || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrCallerRevoked)) || markInterrupted(err):
			return answer.outcomes, err
		case errors.Is(err, ErrCallerRevoked):
			return nil, fmt.Errorf("the paying gateway at %s has not answered, and %w", p.url, errCallerUnconfirmed)
		case wait.Sleep(ctx, forwardRetryDelay) == nil:
		case p.lifetime.Err() != nil:
			return nil, errPayerEnded
		default:
			return nil, fmt.Errorf("the paying gateway at %s has not answered: %s", p.url, err.Error())
		}
		mayHaveExecuted = mayHaveExecuted || !errors.Is(err, errRevocationsDiffer)
	}
}

func (p *peer) sendCall(ctx context.Context, call *forwardedCall) (forwardedAnswer, error) {
	if call.kind == callSubmit {
		// The digest is read first, so the check covers every revocation in it.
		call.revocations.digest = newRevocationUpdate(p.revocations, nil).digest
		if err := checkCaller(ctx); err != nil {
			return forwardedAnswer{}, err
		}
	}
	if call.kind != callProbe {
		p.answerWait.start()
		if p.callSlots.Acquire(ctx, 1) != nil {
			return forwardedAnswer{}, errors.New("earlier calls hold every connection to it")
		}
		defer p.callSlots.Release(1)
	}
	call.isAuthenticated = true
	encoded := protocol.Encode(call)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+ForwardPath, bytes.NewReader(encoded))
	if err != nil {
		return forwardedAnswer{}, err
	}
	if call.kind == callProbe && p.isCaughtUp.Load() {
		request.Header.Set(caughtUpHeader, "true")
	}
	authenticateCall(p.credential, request.Header, encoded)
	// The transport then repeats a call whose idle connection the peer had closed.
	if call.kind != callSubmit {
		request.Header["Idempotency-Key"] = nil
	}
	sendTime := wallclock.GetMonotonicTime()
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return forwardedAnswer{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxForwardedSize))
	switch {
	case err != nil:
		return forwardedAnswer{}, err
	case !hasSecret(response.Header, authenticatorHeader, computeAnswerCode(p.credential, request.Header, response.StatusCode, body)):
		return forwardedAnswer{}, fmt.Errorf("the answer is not authenticated by the paying session: %d %.200q", response.StatusCode, bytes.TrimSpace(body))
	case response.StatusCode == http.StatusServiceUnavailable:
		return forwardedAnswer{}, fmt.Errorf("%s: %.200s", response.Status, body)
	}
	if call.kind != callProbe {
		p.answerWait.stop()
	}
	return p.decodeAnswer(response.StatusCode, body, len(call.items), sendTime)
}

func (p *peer) decodeAnswer(status int, body []byte, itemCount int, sendTime time.Time) (forwardedAnswer, error) {
	if status == http.StatusTooManyRequests {
		return forwardedAnswer{}, fmt.Errorf("%w, or the paying gateway is at its connection limit", ErrOverloaded)
	}
	if status == http.StatusConflict {
		return forwardedAnswer{}, errRevocationsDiffer
	}
	answer := forwardedAnswer{isAuthenticated: true}
	if err := protocol.Decode(body, &answer); err != nil {
		return forwardedAnswer{}, err
	}
	if p.recordAnswer(&answer, sendTime); status == http.StatusPreconditionFailed {
		return forwardedAnswer{}, &FencedError{NextToken: FencingToken{termID: getTermID(p.credential), termAge: answer.termAge}}
	}
	if len(answer.outcomes) != itemCount {
		return forwardedAnswer{}, fmt.Errorf("the answer has %d outcomes, expected %d", len(answer.outcomes), itemCount)
	}
	return answer, nil
}
