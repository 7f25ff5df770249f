package election

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
)

const (
	// scopesHeader holds Request.Scopes.
	scopesHeader   = peerHeaderPrefix + "Scopes"
	scopeSeparator = ","
	// tokenNameHeader holds Request.TokenName.
	tokenNameHeader = peerHeaderPrefix + "Token-Name"
	// limitsHeader holds Request.Limits.
	limitsHeader = peerHeaderPrefix + "Limits"
	// isolationHeader holds Request.Isolation.
	isolationHeader = peerHeaderPrefix + "Isolation"
	// timeoutHeader holds Request.Timeout in microseconds.
	timeoutHeader = peerHeaderPrefix + "Timeout"
	// revocationsHeader holds the digest of the revocations against which the standby has checked the caller.
	revocationsHeader = peerHeaderPrefix + "Revocations"
	// credentialHeader identifies a request from a standby before v0.4.0.
	credentialHeader = peerHeaderPrefix + "Credential"

	// The API uses neither status. The standby sends the request again, and does not relay them.
	statusTermEnded         = http.StatusMisdirectedRequest
	statusRevocationsDiffer = http.StatusPreconditionRequired
)

var errAlteredBody = fmt.Errorf("the body does not have the digest in %s", digestHeader)

// IsFromStandby reports whether request claims to come from another gateway.
func IsFromStandby(request *http.Request) bool {
	return request.Header[authenticatorHeader] != nil || request.URL.Path == ProbePath
}

// StandbyRequest is a request from a holder of the member's gateway key to this gateway's current term. It is never
// forwarded again.
type StandbyRequest struct {
	elector *Elector
	term    *ownTerm
	writer  http.ResponseWriter
	request *http.Request
	// deferral is nil unless the response may be deferred.
	deferral *deferral
}

// AuthenticateStandby returns nil, after writing a refusal, unless request has the code of this gateway's current term.
func (e *Elector) AuthenticateStandby(writer http.ResponseWriter, request *http.Request) *StandbyRequest {
	e.mutex.Lock()
	own := e.term
	e.mutex.Unlock()
	if own != nil && hasCode(request.Header, computeRequestCode(own.credential, request)) {
		return &StandbyRequest{elector: e, term: own, writer: writer, request: request}
	}
	message := "this gateway does not hold that paying session"
	if request.Header[credentialHeader] != nil {
		message = "this gateway serves no standby before release v0.4.0; upgrade the standby"
	}
	writer.Header().Set("Connection", "close")
	http.Error(writer, message, statusTermEnded)
	return nil
}

// GetTerm returns the term that must serve the request.
func (r *StandbyRequest) GetTerm() *dispatch.Term { return r.term.Term }

// HasScope reports whether Request.Scopes has scope.
func (r *StandbyRequest) HasScope(scope string) bool {
	return slices.Contains(strings.Split(r.request.Header.Get(scopesHeader), scopeSeparator), scope)
}

// GetTokenName returns Request.TokenName.
func (r *StandbyRequest) GetTokenName() string { return r.request.Header.Get(tokenNameHeader) }

// GetLimits returns Request.Limits.
func (r *StandbyRequest) GetLimits() string { return r.request.Header.Get(limitsHeader) }

// GetIsolation returns Request.Isolation.
func (r *StandbyRequest) GetIsolation() dispatch.Isolation {
	isolation, _ := strconv.ParseUint(r.request.Header.Get(isolationHeader), 10, 8) // A standby of v0.5.0 sends none.
	return dispatch.Isolation(isolation)
}

// GetTimeout returns Request.Timeout.
func (r *StandbyRequest) GetTimeout() time.Duration {
	microseconds, _ := strconv.ParseInt(r.request.Header.Get(timeoutHeader), 10, 64) // Peer.Forward has written it.
	return time.Duration(microseconds) * time.Microsecond
}

// VerifyBody must succeed before the request's body is used.
func (r *StandbyRequest) VerifyBody(body []byte) error {
	if hashBody(body) != r.request.Header.Get(digestHeader) {
		return errAlteredBody
	}
	return nil
}

func (r *StandbyRequest) readVerifiedBody() ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.request.Body, maxForwardedSize))
	if err != nil {
		return nil, err
	}
	return body, r.VerifyBody(body)
}

// CheckCaller returns ErrRevocationsDiffer if the caller's token may have been revoked at this gateway.
func (r *StandbyRequest) CheckCaller(context.Context) error {
	digest, _ := hex.DecodeString(r.request.Header.Get(revocationsHeader)) // A malformed digest equals none.
	return r.elector.checkRevocationDigest(digest)
}

// RequestRepeat writes a response that makes the standby send the request again, if that can cure failure.
func (r *StandbyRequest) RequestRepeat(failure error) (isWritten bool) {
	needsCallerCheck := errors.Is(failure, ErrRevocationsDiffer)
	isStopping := r.term.GetLifetime().Err() != nil || r.request.Context().Err() != nil
	switch {
	case needsCallerCheck && !dispatch.IsOutcomeUnknown(failure):
		r.WriteResponse(&Response{Status: statusRevocationsDiffer})
	case needsCallerCheck, isStopping, errors.Is(failure, errAlteredBody):
		r.WriteResponse(&Response{Status: statusTermEnded, Body: []byte(failure.Error())})
	default:
		return false
	}
	return true
}

// WriteResponse authenticates and sends response.
func (r *StandbyRequest) WriteResponse(response *Response) {
	if r.deferral != nil && r.deferral.isDeferred {
		r.term.deferred.addResponse(r.deferral.ticket, response)
		return
	}
	maps.Copy(r.writer.Header(), response.Header)
	r.writer.Header().Set(authenticatorHeader, computeResponseCode(r.term.credential, r.request, response))
	r.writer.WriteHeader(response.Status)
	_, _ = r.writer.Write(response.Body) // It fails only if the standby has gone.
}
