package submitter

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const testConnectionLimit = 8

// newForwardingPair returns a term whose dispatcher does not run, and a peer that reaches it. Each
// forwarded submission waits for release before the term sees it, and then signals served.
func newForwardingPair(t *testing.T, release <-chan struct{}, served chan<- struct{}) (*term, *peer) {
	opened, err := outgoingindex.Open(t.Context(), t.TempDir(), outgoingindex.Identity{}, 1000, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	paying := &Submitter{term: newTerm(t.Context(), "credential", opened, newReadMonitor())}
	close(paying.term.ready)
	var callCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isProbe := callCount.Add(1) == 1; !isProbe {
			<-release
			defer func() { served <- struct{}{} }()
		}
		paying.ServeForwarded(writer, request, func() error { return nil })
	}))
	t.Cleanup(server.Close)
	remote := newPeer(t.Context(), 1, nil, testConnectionLimit)
	remote.url, remote.credential = server.URL, "credential"
	require.NoError(t, remote.sendProbe())
	return paying.term, remote
}

func TestCallThatArrivesAfterItsTimeoutIsNotAccepted(t *testing.T) {
	release, served := make(chan struct{}), make(chan struct{}, 1)
	own, remote := newForwardingPair(t, release, served)
	data, err := payment.AppendTransfer(nil, payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = remote.submitInstructions(ctx, decodeInstructions([][]byte{data}))
	require.ErrorContains(t, err, "has not answered")
	close(release)
	<-served
	require.Equal(t, own.queue.getUnresolvedCount(), 0)
}

func TestForwardedCallNeedsTheCredentialOfTheTerm(t *testing.T) {
	release := make(chan struct{})
	close(release)
	_, remote := newForwardingPair(t, release, make(chan struct{}, 2))
	for _, remote.credential = range []string{"", "credential of another term"} {
		require.ErrorContains(t, remote.sendProbe(), "does not hold that paying session")
	}
}

func TestPeerMustHoldTheGatewayKey(t *testing.T) {
	secrets := newPeerSecrets(func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) })
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	remote := newPeer(t.Context(), 1, secrets.tlsConfig, testConnectionLimit)
	remote.url = server.URL
	require.ErrorContains(t, remote.sendProbe(), "does not hold this member's gateway key")
}

func TestProbesPassWhileForwardedCallsHoldEveryConnection(t *testing.T) {
	release := make(chan struct{})
	close(release)
	own, remote := newForwardingPair(t, release, make(chan struct{}, 100))
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for _, waiting := range newInstructions(t, "p", 5*testConnectionLimit) {
		callers.Go(func() { _, _ = remote.submitInstructions(t.Context(), []*instruction{waiting}) })
	}
	require.WaitUntil(t, time.Minute, "the calls arrive", func() bool { return own.queue.getUnresolvedCount() >= testConnectionLimit-1 })
	require.NoError(t, remote.sendProbe())
	require.Equal(t, own.queue.getUnresolvedCount(), testConnectionLimit-1)
}

func TestRelayWithoutTheKeyCanNeitherAlterNorReplayAnAnswer(t *testing.T) {
	paying := &Submitter{term: newTerm(t.Context(), "secret-of-the-term", nil, newReadMonitor())}
	var earlier *httptest.ResponseRecorder
	for _, fault := range []string{"none", "body", "status", "replay", "call"} {
		relay := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.Contains(fmt.Sprint(request.Header), paying.term.credential) {
				t.Error("the call reveals the credential")
			}
			if fault == "call" {
				request.Body = io.NopCloser(bytes.NewReader(protocol.Encode(&forwardedCall{deadline: 1, isAuthenticated: true})))
			}
			answer := httptest.NewRecorder()
			paying.ServeForwarded(answer, request, func() error { return nil })
			switch fault {
			case "none":
				earlier = answer
			case "body":
				answer.Body.Bytes()[7]++
			case "status":
				answer.Code = http.StatusTooManyRequests
			case "replay":
				answer = earlier
			}
			maps.Copy(writer.Header(), answer.Header())
			writer.WriteHeader(answer.Code)
			_, _ = writer.Write(answer.Body.Bytes())
		}))
		remote := newPeer(t.Context(), 1, nil, testConnectionLimit)
		remote.url, remote.credential = relay.URL, paying.term.credential
		err := remote.sendProbe()
		switch relay.Close(); fault {
		case "none":
			require.NoError(t, err)
		case "call":
			require.ErrorContains(t, err, "does not have the digest")
		default:
			require.ErrorContains(t, err, "not authenticated")
		}
	}
}

func TestPayerAnswersAStandbyOfProtocolVersion3(t *testing.T) {
	paying := &Submitter{term: newTerm(t.Context(), "credential", nil, newReadMonitor())}
	const probeSize, answerSize = 13, 12
	request, answer := httptest.NewRequest(http.MethodPost, ForwardPath, bytes.NewReader(make([]byte, probeSize))), httptest.NewRecorder()
	request.Header.Set("Viewsync-Peer-Credential", "credential")
	paying.ServeForwarded(answer, request, func() error { return nil })
	require.Equal(t, answer.Code, http.StatusOK)
	require.Equal(t, answer.Body.Len(), answerSize)
}
