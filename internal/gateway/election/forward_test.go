package election

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/dispatch"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

const (
	testConnectionLimit = 8
	testCredential      = "secret-of-the-term"
)

// newPayerHandler serves probes, and echoes each forwarded request after onForwarded, which may be nil.
func newPayerHandler(t *testing.T, onForwarded func(*http.Request)) http.HandlerFunc {
	term := dispatch.NewTerm(t.Context(), dispatch.Config{Reads: dispatch.NewReadMonitor(nil)})
	paying := &Elector{term: &ownTerm{Term: term, credential: testCredential}}
	return func(writer http.ResponseWriter, request *http.Request) {
		standby := paying.AuthenticateStandby(writer, request)
		if standby == nil {
			return
		}
		if request.URL.Path == ProbePath {
			standby.ServeProbe(true)
			return
		}
		body, _ := io.ReadAll(request.Body)
		if err := standby.VerifyBody(body); err != nil {
			standby.RequestRepeat(err)
			return
		}
		if onForwarded != nil {
			onForwarded(request)
		}
		standby.WriteResponse(&Response{Status: http.StatusTemporaryRedirect, Header: http.Header{"Location": {"/v1/payments?fence=5"}}, Body: body})
	}
}

func connectPeer(t *testing.T, handler http.HandlerFunc) *Peer {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	remote := newPeer(t.Context(), 1, nil, testConnectionLimit)
	remote.announcement = announcement{url: server.URL, credential: testCredential, recordsRefusals: true}
	return remote
}

func startPayer(t *testing.T, onForwarded func(*http.Request)) *Peer {
	remote := connectPeer(t, newPayerHandler(t, onForwarded))
	require.NoError(t, remote.sendProbe())
	return remote
}

func newPaymentRequest() *Request {
	return &Request{
		Method: http.MethodPost, Target: "/v1/payments?fence=1", Body: []byte("payment"), Scopes: []string{"pay"},
		Header: http.Header{"Authorization": {"Bearer secret-of-the-caller"}, api.FenceHeader: {"0.1"}},
	}
}

func TestRequestsNeedTheCredentialOfTheTerm(t *testing.T) {
	remote := startPayer(t, nil)
	for _, remote.credential = range []string{"", "credential of another term"} {
		require.ErrorContains(t, remote.sendProbe(), "does not hold that paying session")
		_, err := remote.Forward(t.Context(), newPaymentRequest())
		require.ErrorContains(t, err, "does not hold that paying session")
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

func TestProbesPassWhileForwardedRequestsHoldEveryConnection(t *testing.T) {
	var waitingCount atomic.Int32
	remote := startPayer(t, func(request *http.Request) {
		waitingCount.Add(1)
		<-request.Context().Done()
	})
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	for range 5 * testConnectionLimit {
		callers.Go(func() { _, _ = remote.Forward(t.Context(), newPaymentRequest()) })
	}
	require.WaitUntil(t, time.Minute, "the requests arrive", func() bool { return waitingCount.Load() >= testConnectionLimit-1 })
	require.NoError(t, remote.sendProbe())
	require.Equal(t, waitingCount.Load(), testConnectionLimit-1)
}

// newFaultyRelay passes requests to payer, and applies *fault to each.
func newFaultyRelay(t *testing.T, payer http.Handler, fault *atomic.Value) http.HandlerFunc {
	var earlier atomic.Pointer[httptest.ResponseRecorder]
	return func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(fmt.Sprint(request.Header), "secret") {
			t.Errorf("the header %v reveals a secret", request.Header)
		}
		switch fault.Load() {
		case "request body":
			request.Body = io.NopCloser(bytes.NewReader([]byte("altered")))
		case "request header":
			request.Header.Set(caughtUpHeader, "true")
		case "request scopes":
			request.Header.Set(scopesHeader, "liquidity")
		case "request query":
			request.URL.RawQuery = "fence=9"
		}
		response := httptest.NewRecorder()
		payer.ServeHTTP(response, request)
		switch fault.Load() {
		case "none":
			earlier.Store(response)
		case "response body":
			response.Body.Bytes()[0]++
		case "response status":
			response.Code = http.StatusTooManyRequests
		case "response header":
			response.Header().Set("Location", "/other")
		case "replay":
			response = earlier.Load()
		}
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes())
	}
}

func TestRelayWithoutTheKeyCanNeitherAlterNorReplayAMessage(t *testing.T) {
	var fault atomic.Value
	remote := connectPeer(t, newFaultyRelay(t, newPayerHandler(t, nil), &fault))
	fault.Store("none")
	require.NoError(t, remote.sendProbe())
	response, err := remote.Forward(t.Context(), newPaymentRequest())
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintf("%d %v %s", response.Status, response.Header, response.Body), "307 map[Location:[/v1/payments?fence=5]] payment")
	for _, name := range []string{"request body", "request header", "request scopes", "request query", "response body", "response status", "response header", "replay"} {
		fault.Store(name)
		expected := "not authenticated"
		if name == "request body" {
			expected = "does not have the digest"
		}
		_, err := remote.Forward(t.Context(), newPaymentRequest())
		require.ErrorContains(t, err, expected)
		if name != "request scopes" && name != "request query" {
			require.ErrorContains(t, remote.sendProbe(), expected)
		}
	}
}

func TestStandbyBeforeRelease040IsRefusedByName(t *testing.T) {
	const probeSize = 13
	request, response := httptest.NewRequest(http.MethodPost, ProbePath, bytes.NewReader(make([]byte, probeSize))), httptest.NewRecorder()
	request.Header.Set("Viewsync-Peer-Credential", testCredential)
	newPayerHandler(t, nil).ServeHTTP(response, request)
	require.Equal(t, response.Code, http.StatusMisdirectedRequest)
	require.Equal(t, strings.Contains(response.Body.String(), "before release v0.4.0"), true)
}

func TestStandbyOfRelease040ReachesTheAnnouncedPayer(t *testing.T) {
	remote, floor := startPayer(t, nil), dispatch.Floor{Sequence: 12, Cutoff: 34}
	text := formatAnnouncement(remote.url, floor)
	parsed, err := parseAnnouncement(text)
	require.NoError(t, err)
	require.Equal(t, parsed, announcement{url: remote.url, recordsRefusals: true, floor: floor})
	parsed, err = parseAnnouncement(remote.url)
	require.NoError(t, err)
	require.Equal(t, parsed, announcement{url: remote.url})
	// That release takes the whole text for the URL.
	remote.url = text
	require.NoError(t, remote.sendProbe())
}

func TestOnlyAnIssuedTokenOfAStandbyOfRelease040NamesABlock(t *testing.T) {
	termID := getTermID(testCredential)
	for _, test := range []struct {
		call     remoteCall
		expected dispatch.FencingToken
	}{
		{remoteCall{termAge: 7}, dispatch.FencingToken{IsPresent: true, Sequence: 7}},
		{remoteCall{termID: termID, termAge: encodeAge(7)}, dispatch.FencingToken{IsPresent: true, Sequence: 7}},
		{remoteCall{termID: termID + 1, termAge: encodeAge(7)}, dispatch.ForeignToken},
		{remoteCall{termID: termID, termAge: encodeAge(7) + time.Millisecond}, dispatch.FencingToken{}},
		{remoteCall{termID: termID, termAge: 7 * encodedAgeUnit}, dispatch.FencingToken{}},
		{remoteCall{termID: termID}, dispatch.FencingToken{}},
	} {
		require.Equal(t, test.call.decodeToken(testCredential), test.expected)
	}
}
