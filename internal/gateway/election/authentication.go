package election

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// A request and its response each carry a code that is keyed with the credential of the term. The credential itself is not
// sent, since without TLS any program may listen on the payer's address.
// AuthenticatorHeader makes IsFromStandby true.
const AuthenticatorHeader = authenticatorHeader

const (
	peerHeaderPrefix    = "Viewsync-Peer-"
	nonceHeader         = peerHeaderPrefix + "Nonce"
	digestHeader        = peerHeaderPrefix + "Digest"
	authenticatorHeader = peerHeaderPrefix + "Authenticator"
)

func hashBody(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// isAuthenticatedHeader reports whether the codes cover the header with name. No other header is forwarded.
func isAuthenticatedHeader(name string) bool {
	switch name {
	case "Location", "Retry-After":
		return true
	case authenticatorHeader:
		return false
	}
	return strings.HasPrefix(name, "Viewsync-")
}

func appendHeaders(message []byte, header http.Header) []byte {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		if isAuthenticatedHeader(name) {
			message = fmt.Appendf(message, " %q %q", name, header[name])
		}
	}
	return message
}

// selectAPIHeaders returns the authenticated headers that belong to the API, and not to the exchange between gateways.
func selectAPIHeaders(header http.Header) http.Header {
	selected := http.Header{}
	for name, values := range header {
		if isAuthenticatedHeader(name) && !strings.HasPrefix(name, peerHeaderPrefix) {
			selected[name] = values
		}
	}
	return selected
}

// computeRequestCode covers the body through its digest, so that the payer reads no body of an unknown sender. The
// code of a request for ProbePath is that of v0.4.0.
func computeRequestCode(credential string, request *http.Request) string {
	header := request.Header
	if request.URL.Path == ProbePath {
		return computeCode([]byte(credential), fmt.Appendf(nil, "call %q %q %q", header.Get(nonceHeader), header.Get(digestHeader), header.Get(caughtUpHeader)))
	}
	message := fmt.Appendf(nil, "request %q %q", request.Method, request.URL.RequestURI())
	return computeCode([]byte(credential), appendHeaders(message, header))
}

// computeResponseCode binds response to request. A response from ProbePath has no authenticated header, as in v0.4.0.
func computeResponseCode(credential string, request *http.Request, response *Response) string {
	message := fmt.Appendf(nil, "answer %q %d %s", request.Header.Get(authenticatorHeader), response.Status, hashBody(response.Body))
	return computeCode([]byte(credential), appendHeaders(message, response.Header))
}

func authenticateRequest(credential string, request *http.Request, body []byte) {
	request.Header.Set(nonceHeader, rand.Text())
	request.Header.Set(digestHeader, hashBody(body))
	request.Header.Set(authenticatorHeader, computeRequestCode(credential, request))
}

func hasCode(header http.Header, expected string) bool {
	return hmac.Equal([]byte(header.Get(authenticatorHeader)), []byte(expected))
}
