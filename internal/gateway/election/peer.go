package election

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
)

// maxForwardedSize bounds a body between gateways.
const maxForwardedSize = 32 << 20

// ErrNotDelivered marks an error of Peer.Forward after which the request has had no effect.
var ErrNotDelivered = errors.New("the request was not delivered")

// Peer is the paying session of another gateway of the member.
type Peer struct {
	announcement
	generation uint64
	transport  *http.Transport
	// requestSlots leaves one connection of transport to probes, and one to the poll for deferred responses.
	requestSlots *semaphore.Weighted
	deferred     deferredWaits
	// lifetime ends, and sinceFailure starts, when this gateway abandons the peer.
	lifetime     context.Context
	end          context.CancelCauseFunc
	sinceFailure wait.Stopwatch
	// hasRecovered means that a probe has succeeded since the failure.
	hasRecovered atomic.Bool
	// isCaughtUp is what the next probe says of this gateway.
	isCaughtUp atomic.Bool
	// responseWait runs from a forwarded request until any such request has a response.
	responseWait wait.Stopwatch
	// reportedWait is dispatch.Term.GetLongestWait of the peer at the latest probe.
	reportedWait atomic.Int64
	// revocations may be nil. revocationDigest is that of the peer's set. Only probes use it, and none overlap.
	revocations      RevocationSet
	revocationDigest []byte
	// probeTime is the start of the latest probe whose revocations have been merged. It is set before the peer becomes the payer.
	probeTime atomic.Pointer[time.Time]
}

// Request is a request of the API whose caller this gateway has authenticated.
type Request struct {
	Method string
	// Target is the escaped path and the query.
	Target string
	// Header may be that of the caller. Only the headers of the API are sent, and so never the bearer token.
	Header http.Header
	Body   []byte
	// Timeout replaces the timeout_ms in Target, of which the standby may have used a part.
	Timeout time.Duration
	// Scopes are those of the caller. The payer may not have the caller's token file.
	Scopes []string
	// TokenName is that of the caller's token.
	TokenName string
	// Limits encodes those of the caller's token, and is empty if it has none.
	Limits string
	// Isolation applies to the rows of a batch. A gateway of v0.5.0 ignores it.
	Isolation dispatch.Isolation
	// CheckCaller, unless it is nil, checks the caller's token against the revocations that the payer will compare with its own.
	CheckCaller func(context.Context) error
	// OnDeferral, unless it is nil, is called when the request begins to wait for a payee.
	OnDeferral func()
}

// Response is the payer's response. It is complete, because nothing of it may be relayed before its code is verified.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

func newPeer(ctx context.Context, generation uint64, tlsConfig *tls.Config, connectionLimit int) *Peer {
	p := &Peer{generation: generation, requestSlots: semaphore.NewWeighted(int64(connectionLimit - 1)), transport: &http.Transport{
		TLSClientConfig: tlsConfig.Clone(), MaxConnsPerHost: connectionLimit + 1, MaxIdleConnsPerHost: connectionLimit + 1,
		IdleConnTimeout: api.IdleConnectionTimeout, DisableCompression: true,
	}}
	p.deferred = deferredWaits{standbyID: rand.Uint64(), receivers: map[uint64]chan *Response{}}
	p.lifetime, p.end = context.WithCancelCause(ctx)
	return p
}

// GetLifetime returns a context that ends when this gateway abandons the peer.
func (p *Peer) GetLifetime() context.Context { return p.lifetime }

// getLongestWait returns the age of the oldest wait of the peer, or of this gateway for the peer, or 0.
func (p *Peer) getLongestWait() time.Duration {
	return max(time.Duration(p.reportedWait.Load()), p.responseWait.GetElapsed())
}

// Forward sends request to the peer once. After an error it may be sent again, to whichever gateway then pays. Only
// watchPeer and watchProgress decide that the peer has failed.
func (p *Peer) Forward(ctx context.Context, request *Request) (*Response, error) {
	header := selectAPIHeaders(request.Header)
	header.Set(scopesHeader, strings.Join(request.Scopes, scopeSeparator))
	header.Set(tokenNameHeader, request.TokenName)
	header.Set(limitsHeader, request.Limits)
	header.Set(isolationHeader, strconv.Itoa(int(request.Isolation)))
	header.Set(timeoutHeader, strconv.FormatInt(request.Timeout.Microseconds(), 10))
	// The digest is read first, so the check covers every revocation in it.
	header.Set(revocationsHeader, hex.EncodeToString(newRevocationUpdate(p.revocations, nil).digest))
	if request.CheckCaller != nil {
		if err := request.CheckCaller(ctx); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	response, err := p.waitForResponse(ctx, request, header)
	if err != nil {
		return nil, fmt.Errorf("the paying gateway at %s has not answered: %w", p.url, err)
	}
	response.Header = selectAPIHeaders(response.Header)
	return response, nil
}

// waitForResponse returns only a response of the API.
func (p *Peer) waitForResponse(ctx context.Context, request *Request, header http.Header) (*Response, error) {
	number, receiver := p.deferred.addReceiver(header)
	defer p.deferred.removeReceiver(number)
	response, err := p.sendForwarded(ctx, request, header)
	if err == nil && response.Status == statusDeferred {
		p.responseWait.Stop()
		if request.OnDeferral != nil {
			request.OnDeferral()
		}
		response, err = p.waitForDeferred(ctx, number, receiver)
	}
	switch {
	case err != nil:
		return nil, err
	case response.Status == statusRevocationsDiffer:
		return nil, fmt.Errorf("%w: %w", ErrNotDelivered, ErrRevocationsDiffer)
	case response.Status == statusTermEnded:
		return nil, fmt.Errorf("%.200s", response.Body)
	}
	p.responseWait.Stop()
	return response, nil
}

func (p *Peer) sendForwarded(ctx context.Context, request *Request, header http.Header) (*Response, error) {
	p.responseWait.Start()
	if p.requestSlots.Acquire(ctx, 1) != nil {
		return nil, fmt.Errorf("%w: earlier requests hold every connection", ErrNotDelivered)
	}
	defer p.requestSlots.Release(1)
	response, err := p.sendRequest(ctx, request.Method, request.Target, header, request.Body)
	if networkError, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && networkError.Op == "dial" {
		return nil, fmt.Errorf("%w: %w", ErrNotDelivered, err)
	}
	return response, err
}

// sendRequest returns only a response that the peer's term has authenticated. It follows no redirect.
func (p *Peer) sendRequest(ctx context.Context, method, target string, header http.Header, body []byte) (*Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, p.url+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	authenticateRequest(p.credential, request, body)
	received, err := p.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer received.Body.Close()
	response := &Response{Status: received.StatusCode, Header: received.Header}
	response.Body, err = io.ReadAll(io.LimitReader(received.Body, maxForwardedSize))
	if err != nil {
		return nil, err
	}
	if !hasCode(response.Header, computeResponseCode(p.credential, request, response)) {
		return nil, fmt.Errorf("the response is not authenticated by the paying session: %d %.200q", response.Status, bytes.TrimSpace(response.Body))
	}
	return response, nil
}
