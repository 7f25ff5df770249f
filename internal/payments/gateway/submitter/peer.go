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
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/gateway/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	maxConcurrentLookups = 256
	forwardRetryDelay    = 50 * time.Millisecond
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
	// isCaughtUp is what the next probe says of this gateway.
	isCaughtUp atomic.Bool
	// termStart is a time of this machine that is not before the start of the peer's term.
	termStart atomic.Pointer[time.Time]
	// hasBatchLookup means that the peer's answers have batchLookupHeader.
	hasBatchLookup atomic.Bool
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
	ctx, cancel := context.WithTimeout(p.lifetime, probeTimeout)
	defer cancel()
	_, err := p.sendCall(ctx, &forwardedCall{kind: callProbe})
	return err
}

func (p *peer) submitInstructions(ctx context.Context, instructions []*instruction) ([]Outcome, error) {
	call := &forwardedCall{kind: callSubmit, deadline: math.MaxInt64, items: make([][]byte, len(instructions))}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.deadline = deadline.Sub(*p.termStart.Load())
	}
	for index, current := range instructions {
		call.items[index] = current.data
	}
	return p.forwardCall(ctx, call)
}

func (p *peer) findPayments(ctx context.Context, identifiers []Identifier) ([]Outcome, error) {
	kind, items, itemsPerCall := callFindID, make([][]byte, len(identifiers)), 1
	for index, identifier := range identifiers {
		if items[index] = []byte(identifier.Text); identifier.IsUETR {
			kind = callFindUETR
		}
	}
	if p.hasBatchLookup.Load() {
		itemsPerCall = len(items)
	}
	outcomes := make([]Outcome, len(items))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for first := 0; first < len(items); first += itemsPerCall {
		group.Go(func() error {
			answers, err := p.forwardCall(ctx, &forwardedCall{kind: kind, items: items[first : first+itemsPerCall]})
			copy(outcomes[first:], answers)
			return err
		})
	}
	return outcomes, group.Wait()
}

// forwardCall repeats call until it is answered. Only a probe decides that the peer has failed.
func (p *peer) forwardCall(ctx context.Context, call *forwardedCall) ([]Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	for isFirstAttempt := true; ; isFirstAttempt = false {
		outcomes, err := p.sendCall(ctx, call)
		switch {
		case err == nil || isFirstAttempt && errors.Is(err, ErrOverloaded):
			return outcomes, err
		case wait.Sleep(ctx, forwardRetryDelay) == nil:
		case p.lifetime.Err() != nil:
			return nil, errPayerEnded
		default:
			return nil, fmt.Errorf("the paying gateway at %s has not answered: %s", p.url, err.Error())
		}
	}
}

func (p *peer) sendCall(ctx context.Context, call *forwardedCall) ([]Outcome, error) {
	if call.kind != callProbe {
		if p.callSlots.Acquire(ctx, 1) != nil {
			return nil, errors.New("earlier calls hold every connection to it")
		}
		defer p.callSlots.Release(1)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.url+ForwardPath, bytes.NewReader(protocol.Encode(call)))
	if err != nil {
		return nil, err
	}
	request.Header.Set(credentialHeader, p.credential)
	if call.kind == callProbe && p.isCaughtUp.Load() {
		request.Header.Set(caughtUpHeader, "true")
	}
	// The transport then repeats a call whose idle connection the peer had closed.
	if call.kind != callSubmit {
		request.Header["Idempotency-Key"] = nil
	}
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxForwardedSize))
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusTooManyRequests:
		return nil, fmt.Errorf("%w, or the paying gateway is at its connection limit", ErrOverloaded)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200s", response.Status, bytes.TrimSpace(body))
	}
	var answer forwardedAnswer
	if err := protocol.Decode(body, &answer); err != nil {
		return nil, err
	}
	if len(answer.outcomes) != len(call.items) {
		return nil, fmt.Errorf("the answer has %d outcomes, expected %d", len(answer.outcomes), len(call.items))
	}
	p.termStart.Store(new(time.Now().Add(-answer.termAge)))
	p.hasBatchLookup.Store(response.Header.Get(batchLookupHeader) != "")
	return answer.outcomes, nil
}
