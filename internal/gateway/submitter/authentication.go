package submitter

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/http"
)

// A call and its answer each carry a code that is keyed with the credential of the term. The credential itself is not
// sent, since without TLS any program may listen on the payer's address.
const (
	nonceHeader         = "Viewsync-Peer-Nonce"
	digestHeader        = "Viewsync-Peer-Digest"
	authenticatorHeader = "Viewsync-Peer-Authenticator"
	// credentialHeader replaces the others in the calls of a gateway that knows no protocol version after 3.
	credentialHeader = "Viewsync-Peer-Credential"
)

// getTermID returns the public name of the term with credential.
func getTermID(credential string) uint64 {
	digest := sha256.Sum256([]byte(credential))
	return binary.BigEndian.Uint64(digest[:])
}

func hashBody(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// computeCallCode covers the body through its digest, so that the payer reads no body of an unknown caller.
func computeCallCode(credential string, call http.Header) string {
	return computeCode([]byte(credential), fmt.Appendf(nil, "call %q %q %q", call.Get(nonceHeader), call.Get(digestHeader), call.Get(caughtUpHeader)))
}

func computeAnswerCode(credential string, call http.Header, status int, body []byte) string {
	return computeCode([]byte(credential), fmt.Appendf(nil, "answer %q %d %s", call.Get(authenticatorHeader), status, hashBody(body)))
}

func authenticateCall(credential string, call http.Header, body []byte) {
	call.Set(nonceHeader, rand.Text())
	call.Set(digestHeader, hashBody(body))
	call.Set(authenticatorHeader, computeCallCode(credential, call))
}

func hasSecret(header http.Header, name, expected string) bool {
	return hmac.Equal([]byte(header.Get(name)), []byte(expected))
}
