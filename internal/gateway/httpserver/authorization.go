package httpserver

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/support/wait"
)

type callerKey struct{}

// getCaller returns the caller of the endpoint that received ctx.
func getCaller(ctx context.Context) *access.Caller { return ctx.Value(callerKey{}).(*access.Caller) }

// canReadAll reports whether the caller may see what concerns only other members.
func canReadAll(ctx context.Context) bool { return getCaller(ctx).HasScope(access.ScopeReadAll) }

// isParty reports whether the gateway's member sent or received ordered.
func (s *Server) isParty(ordered *api.OrderedPayment) bool {
	return ordered.Member == s.Member || ordered.CreditorMember != nil && *ordered.CreditorMember == s.Member
}

// authorizeCall returns writer.ctx with its caller, if the token has a scope of current.
func (s *Server) authorizeCall(writer *loggedWriter, request *http.Request, current *route) (context.Context, error) {
	var caller *access.Caller
	if scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		var err error
		if caller, err = s.Authenticator.AuthenticateSecret(writer.ctx, secret); err != nil {
			if refusal, isKnown := errors.AsType[*access.TokenError](err); isKnown {
				writer.presentedTokenName = refusal.TokenName
			}
			return nil, refuseCaller(writer, err)
		}
	}
	if caller == nil {
		return nil, refuseToken(writer, `the token is missing, revoked or unknown to this gateway; send the header "Authorization: Bearer TOKEN" `+
			`with the content of gateway.token, or a token from "viewsync tokens create" whose file is in this gateway's directory`)
	}
	writer.presentedTokenName = caller.TokenName
	if err := caller.BindCertificate(request.TLS, s.getClientAuthorities()); err != nil {
		return nil, refuseCaller(writer, err)
	}
	writer.tokenName, writer.caller = caller.TokenName, caller
	if err := admitConnection(writer, request); err != nil && !s.admitOverflowCall(current, request) {
		return nil, err
	}
	if !caller.HasScope(current.scope) && !caller.HasScope(current.alternativeScope) {
		return nil, newError(http.StatusForbidden, api.CodeInsufficientScope, fmt.Sprintf("token %s lacks the scope %s", caller.TokenName, current.scope))
	}
	return context.WithValue(writer.ctx, callerKey{}, caller), nil
}

// getClientAuthorities returns nil without gateway.client_ca.
func (s *Server) getClientAuthorities() *access.ClientAuthorities {
	if s.certificates == nil {
		return nil
	}
	return s.certificates.clientAuthorities
}

func refuseToken(writer http.ResponseWriter, message string) error {
	writer.Header().Set("WWW-Authenticate", "Bearer")
	writer.Header().Set("Connection", "close")
	return newError(http.StatusUnauthorized, api.CodeUnauthorized, message+"; "+earlierRequestNotice)
}

// refuseCaller answers a failed check of a token with 401, or with 503 if the token may be valid.
func refuseCaller(writer http.ResponseWriter, err error) error {
	if errors.Is(err, access.ErrTokensUnread) {
		writer.Header().Set("Connection", "close")
		return err
	}
	return refuseToken(writer, err.Error())
}

// recheckToken refuses the call of writer if its token has ended since authorizeCall accepted it.
func recheckToken(writer http.ResponseWriter) error {
	if logged, isLogged := writer.(*loggedWriter); isLogged && logged.caller != nil {
		if err := logged.caller.CheckToken(logged.ctx); err != nil {
			return refuseCaller(writer, err)
		}
	}
	return nil
}

// confirmToken is recheckToken after a starting or resumed gateway has learned of the revocations at the others.
func (s *Server) confirmToken(ctx context.Context, writer http.ResponseWriter) error {
	if err := s.Elector.WaitForRevocations(ctx); err != nil {
		return err
	}
	return recheckToken(writer)
}

// resetOnRevocation resets the connection of a read whose token has ended, if its socket holds unsent data. A caller
// that has stopped reading could otherwise collect megabytes later. stop makes the last check.
func resetOnRevocation(ctx context.Context) (stop func()) {
	const checkInterval = 250 * time.Millisecond
	connection, caller := listener.GetTCPConnection(ctx), getCaller(ctx)
	// ctx ends with timeout_ms, which does not bound a download.
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for isRunning := connection != nil; isRunning; {
			isRunning = wait.Sleep(lifetime, checkInterval) == nil
			// The last check follows the end of lifetime, and may have to wait for a reload too.
			if listener.HasUnsentData(connection) && caller.CheckToken(context.WithoutCancel(ctx)) != nil {
				// Both calls fail only if the connection is closed.
				_ = connection.SetLinger(0)
				_ = connection.Close()
			}
		}
	})
	return func() {
		cancel()
		watcher.Wait()
	}
}

// isReadAnswer reports whether an answer with status delivers what a token has read. The answer to a call
// that may have had an effect is sent whatever has become of its token.
func isReadAnswer(writer http.ResponseWriter, status int) bool {
	logged, isLogged := writer.(*loggedWriter)
	return isLogged && logged.request.Method == http.MethodGet && status == http.StatusOK
}

// loggedWriter logs a call when its answer begins, so that a stream is in the log while it is open.
type loggedWriter struct {
	http.ResponseWriter
	log       *access.Log
	responses *unsentResponses
	request   *http.Request
	start     time.Time
	tokenName string
	// presentedTokenName is also set for a token that is known but refused.
	presentedTokenName string
	// ctx bounds the checks of the token. It has the call's timeout until the answer begins.
	ctx context.Context
	// caller is nil until the token has been accepted.
	caller *access.Caller
	// status is 0 until the answer begins.
	status int
}

func (w *loggedWriter) logCall(status int) {
	if w.status == 0 {
		w.status = status
		setCommonHeaders(w.Header(), status)
		w.ctx = w.request.Context()
		w.log.RecordCall(w.start, w.tokenName, w.request, status)
	}
}

func (w *loggedWriter) WriteHeader(status int) {
	w.logCall(status)
	w.ResponseWriter.WriteHeader(status)
}

// Write charges a large response of a stated size to responses. Those of unknown size have slots, and are written in parts.
func (w *loggedWriter) Write(data []byte) (int, error) {
	w.logCall(http.StatusOK)
	if len(data) <= maxUnchargedResponseSize || w.Header().Get("Content-Length") == "" {
		return w.writeParts(data)
	}
	if connection := listener.GetTCPConnection(w.request.Context()); connection != nil {
		listener.LimitUnsentSize(connection, maxKernelUnsentSize)
		defer listener.LimitUnsentSize(connection, 0)
	}
	return w.responses.writeBody(w, data, func() (int, error) { return w.writeParts(data) })
}

// writeParts checks the token between the parts of a large read, because the caller decides how long that takes.
func (w *loggedWriter) writeParts(data []byte) (writtenSize int, err error) {
	const partSize = 32 << 10
	if !isReadAnswer(w, w.status) {
		return w.ResponseWriter.Write(data)
	}
	for part := range slices.Chunk(data, partSize) {
		size, err := w.ResponseWriter.Write(part)
		if writtenSize += size; err == nil && writtenSize < len(data) {
			err = recheckToken(w)
		}
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// Unwrap is for http.ResponseController.
func (w *loggedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
