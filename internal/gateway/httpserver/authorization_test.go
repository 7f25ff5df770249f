package httpserver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/require"
)

// authenticateReader returns the caller with a new token. Without FollowFiles, only a check reloads the token files.
func authenticateReader(t *testing.T) (_ *access.Authenticator, _ *access.Caller, revokeToken func()) {
	store := access.Store{Directory: &config.Directory{Path: t.TempDir()}}
	secret, err := store.CreateToken("reader", []access.Scope{access.ScopeReadAll})
	require.NoError(t, err)
	_, err = store.CreateToken("remaining", []access.Scope{access.ScopeMonitor})
	require.NoError(t, err)
	authenticator, err := access.NewAuthenticator(store, health.NewRegistry(slog.New(slog.DiscardHandler)))
	require.NoError(t, err)
	caller, err := authenticator.AuthenticateSecret(t.Context(), secret)
	require.NoError(t, err)
	return authenticator, caller, func() { require.NoError(t, store.RevokeToken("reader")) }
}

func TestRevocationEndsTheAnswerOfARead(t *testing.T) {
	_, accepted, revokeToken := authenticateReader(t)
	accessLog := access.NewLog(access.OpenLogFile(filepath.Join(t.TempDir(), "access.log"), 1), health.NewRegistry(slog.New(slog.DiscardHandler)))
	content := make([]byte, 1<<20)
	recordAnswer := func(method string, write func(http.ResponseWriter)) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		write(&loggedWriter{ResponseWriter: recorder, log: accessLog, responses: &unsentResponses{maxSize: responseBudget}, request: httptest.NewRequest(method, "/", nil), ctx: t.Context(), caller: accepted})
		return recorder
	}
	writeWhole := func(writer http.ResponseWriter) { writeContent(writer, http.StatusOK, "text/plain", content) }
	require.Equal(t, recordAnswer(http.MethodGet, writeWhole).Body.Len(), len(content))
	revokeToken()
	require.WaitUntil(t, time.Minute, "the token is refused", func() bool { return accepted.CheckToken(t.Context()) != nil })
	require.Equal(t, recordAnswer(http.MethodGet, writeWhole).Code, http.StatusUnauthorized)
	require.Equal(t, recordAnswer(http.MethodPost, writeWhole).Body.Len(), len(content))
	recordAnswer(http.MethodGet, func(writer http.ResponseWriter) {
		_, err := writer.Write(content)
		require.ErrorContains(t, err, "revoked")
	})
}

func TestGetWithAChunkedBodyIsRefused(t *testing.T) {
	_, err := parseParameters(httptest.NewRequest(http.MethodGet, "/", io.NopCloser(strings.NewReader("{}"))), nil)
	require.ErrorContains(t, err, "has a body")
}

func TestLastCheckOfAReadWaitsForTheTokenFiles(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	limited := listener.Limit(socket, func() int { return 2 })
	for _, isRevoked := range []bool{false, true} {
		authenticator, accepted, revokeToken := authenticateReader(t)
		receiver, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = receiver.Close() })
		connection, err := limited.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		go func() { _, _ = connection.Write(make([]byte, 16<<20)) }()
		ctx := listener.AddToContext(context.WithValue(t.Context(), callerKey{}, accepted), connection)
		if isRevoked {
			revokeToken()
		}
		require.WaitUntil(t, 20*time.Second, "the loaded tokens are stale and data is unsent", func() bool {
			return authenticator.CheckLoadAge() != nil && listener.HasUnsentData(listener.GetTCPConnection(ctx))
		})
		resetOnRevocation(ctx)()
		require.Equal(t, errors.Is(connection.SetDeadline(time.Time{}), net.ErrClosed), isRevoked)
	}
}
